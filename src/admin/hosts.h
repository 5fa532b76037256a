#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/control_host_status.h"
#include "rpc/shard_router.h"

namespace hivefs {

// What the pool knows about one journal of a host, over all metadata shards.
struct HostSummary {
  std::string name;
  JournalId journal;
  bool is_evicted = false;
  std::optional<HostStatus> status;  // Present if the mount answers.
  bool has_late_status = false;      // Its connection works, but an answer took too long.
  uint64_t prepare_count = 0;
  uint64_t retained_file_count = 0;
  uint64_t owned_inode_count = 0;
  std::vector<std::string> owned_paths;
  bool awaits_salvage = false;
  bool is_active_on_a_shard = false;  // Together with `is_evicted`: the eviction is incomplete.

  bool IsConnected() const { return status || has_late_status; }
  // "connected", "offline" or "evicted".
  std::string_view GetStateName() const;
  // An offline host can have written only to inodes that it owns, or owned at its eviction.
  bool MayHoldUncommittedData() const;
};

// Lists the registered journals by host name, with up to `max_path_count` owned paths.
Task<Result<std::vector<HostSummary>>> ListHosts(ShardRouter& router, uint32_t max_path_count,
                                                 TimePoint deadline);

// These repeat safely after a failure. See EvictJournalRequest and ForgetJournalRequest.
Task<Status> EvictJournalOnAllShards(ShardRouter& router, JournalId journal, TimePoint deadline);
Task<Status> ForgetJournalOnAllShards(ShardRouter& router, JournalId journal, TimePoint deadline);

std::string FormatJournalId(JournalId journal);

}  // namespace hivefs
