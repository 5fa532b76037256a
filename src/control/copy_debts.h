#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "control/node_requests.h"

namespace hivefs {

// Bounds each node's debt: the new chunks that the pool has accepted while the node was reachable,
// and that it has not stored yet (journal/decisions/2300-bounded-copy-debt.md). Performs no I/O.
//
// A holder lacks the chunks of its shard's newest index that it has no copy of, whether they are
// in its repair queue, in its unapplied log or in a snapshot that it awaits. Only the growth of
// that number is debt, so an empty disk, a new replica and an outage slow no writer. Debts and
// rates are in the unit of GetUploadCost, which bounds the number of chunks as well as their bytes.
class CopyDebts {
 public:
  // Call it after each poll. A node in `long_slow_nodes` owes all chunks of a new replica.
  void RecordRound(const ShardMap& map, const NodeReports& reports,
                   const PrefixLimits& long_slow_nodes, TimePoint now);

  // The value of SyncNodeRequest::upload_cost_per_second for the node of `report`.
  Extension<uint64_t> GetUploadRate(const ShardMap& map, const NodeReport& report) const;
  // For how long the debt of `node` has exceeded that of a brief stall, or nullopt if it does not.
  std::optional<Duration> GetBehindDuration(NodeId node) const;
  // If `node` is not catching up: the number of hash prefixes that it could store at the pool's
  // recent peak rate.
  std::optional<double> GetSustainablePrefixCount(NodeId node) const;

 private:
  // What a shard has gained in the last round.
  struct ShardGrowth {
    int64_t chunk_count = 0;
    int64_t distinct_bytes = 0;
    double new_count = 0;
    double mean_chunk_bytes = 0;  // Of the most recent new chunks.
  };

  struct ReplicaDebt {
    int64_t stored_count = 0;
    int64_t missing_count = 0;
    double chunk_count = 0;
    double byte_count = 0;
  };

  // The totals of one node's replicas in one round.
  struct RoundTotals {
    double prefix_count = 0;
    double debt_count = 0;
    double debt_bytes = 0;
    double stored_cost = 0;
  };

  struct NodeDebt {
    absl::flat_hash_map<ShardId, ReplicaDebt> replicas;
    TimePoint report_time = TimePoint::min();
    double stored_rate = 0;  // For each hash prefix that it holds.
    double prefix_count = 0;
    double assigned_cost = 0;  // Of the new chunks of its shards, since it last had no debt.
    bool was_marked = false;   // Since it fell behind.
    bool is_overloaded = false;
    std::optional<TimePoint> behind_time;
    TimePoint growth_time = TimePoint::min();
    TimePoint progress_time;
  };

  // Returns the cost of the new chunks of all shards.
  double UpdateShards(const ShardMap& map, const NodeReports& reports);
  RoundTotals UpdateReplicas(const ShardMap& map, const NodeReport& report,
                             std::span<const ShardInfo* const> held_shards, bool is_long_slow);
  // Returns the rate for each hash prefix that keeps the debt within its limit, or nullopt if the
  // debt is under half of that.
  std::optional<double> UpdateNode(const NodeReport& report, const RoundTotals& totals,
                                   bool is_marked);
  void UpdateAdmittedRate(std::optional<double> target_rate);

  absl::flat_hash_map<ShardId, ShardGrowth> shards_;
  std::map<NodeId, NodeDebt> nodes_;
  std::optional<TimePoint> round_time_;
  Duration round_duration_{};
  TimePoint next_warning_time_;
  uint64_t min_available_bytes_ = 0;
  // These rates are for each hash prefix.
  double upload_rate_ = 0;
  double peak_rate_ = 0;
  std::optional<double> admitted_rate_;
};

}  // namespace hivefs
