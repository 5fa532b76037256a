#pragma once

#include <string>

#include "base/codec.h"
#include "protocol/method.h"

namespace hivefs {

// The state of one mount, for `host list`, `top` and the mount's metrics.
struct HostStatus {
  // Written on the host and not yet committed. Both are 0 when the host is safe to switch off.
  uint64_t backlog_bytes = 0;
  uint64_t backlog_record_count = 0;
  uint64_t backlog_age_ms = 0;  // Of the oldest uncommitted record.
  uint64_t journal_used_bytes = 0;
  uint64_t journal_capacity_bytes = 0;
  // Totals since the mount started.
  uint64_t written_bytes = 0;  // By applications.
  uint64_t read_bytes = 0;     // By applications.
  uint64_t uploaded_bytes = 0;
  uint64_t downloaded_bytes = 0;
  uint64_t operation_count = 0;
  bool is_read_only = false;
  std::string write_error;           // Why every write fails, or empty.
  bool has_unreported_loss = false;  // Changes are lost, and no operator has acknowledged that.
  Extension<uint64_t> stop_timeout_ms;
  Extension<std::string> journal_read_error;  // While the journal's disk fails to read a chunk.
  Extension<PoolId> pool;
  Extension<bool> is_snapshot_mount;
};

// From a node to a mounted host (ShardId 0).
struct GetHostStatusRequest {
  static constexpr Method kMethod{"host.GetStatus"};
  using Reply = HostStatus;
};

}  // namespace hivefs
