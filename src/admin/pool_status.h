#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/hosts.h"
#include "admin/missing_copies.h"
#include "admin/move_forecast.h"
#include "admin/pool_capacity.h"
#include "audit/snapshot_survey.h"
#include "control/node_requests.h"
#include "node_status/pool_space.h"
#include "protocol/control.h"
#include "protocol/metadata_admin.h"
#include "protocol/project.h"

namespace hivefs {

// In order of severity.
enum class PoolHealth : uint8_t {
  kOk,
  kDegraded,     // Redundancy is reduced, or some writes or GC cannot proceed.
  kUnavailable,  // Some shard serves no request.
};

std::string_view GetHealthName(PoolHealth health);

struct PoolWarning {
  std::string code;
  PoolHealth health = PoolHealth::kOk;  // The best health that the condition allows.
  std::string message;
  std::string action;
};

using PoolWarnings = std::vector<PoolWarning>;

// Sums over the nodes that answered.
struct PoolTotals {
  uint64_t chunk_count = 0;
  uint64_t distinct_bytes = 0;
  uint64_t condemned_bytes = 0;
  uint64_t unconverted_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t container_bytes = 0;
  StorageSpace raw_space;
  StorageSpace space;  // See ComputePoolSpace.
  uint64_t repair_count = 0;
  uint64_t unrepairable_count = 0;
  MissingCopies missing_copies;
  uint64_t uploaded_bytes = 0;
  uint64_t read_bytes = 0;
};

struct PoolStatus {
  PoolHealth health = PoolHealth::kOk;
  std::vector<PoolWarning> warnings;
  ShardMap map;
  NodeReports reports;
  std::map<NodeId, std::string> node_errors;  // Of the nodes without a report.
  std::vector<ShardId> leaderless_shards;
  PoolTotals totals;
  std::optional<Duration> remaining_repair_time;
  PoolCapacity capacity;
  MoveForecast moves;
  // These are empty or partial while the pool is unavailable.
  std::optional<ControlStatus> control;
  MetadataStatistics metadata;
  std::optional<std::vector<HostSummary>> hosts;  // Also needs an administrator's credential.
  std::string host_error;                         // Why `hosts` is absent despite that.
  std::optional<SnapshotSurvey> snapshots;        // Also needs an administrator's credential.
  std::vector<ProjectReport> projects;            // Also needs an administrator's credential.
};

// Asks every node directly, so it answers within seconds also when no shard has a leader.
Task<PoolStatus> CollectPoolStatus(ShardRouter& router);
// Fills in only the fields from `map` to `remaining_repair_time`, which need no leader.
Task<PoolStatus> CollectNodeReports(ShardRouter& router);

// Returns once every shard has a leader.
Task<Status> WaitUntilAvailable(ShardRouter& router, TimePoint deadline);

}  // namespace hivefs
