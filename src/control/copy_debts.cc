#include "control/copy_debts.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "protocol/upload_cost.h"

namespace hivefs {
namespace {

// The limits of a debt, as the time in which the node's shards gain that much at the peak rate. A
// node that is a little slower than the others is bypassed only for the length of a stall.
constexpr Duration kDebtLimit = 6s;
// A node that is marked, or that misses this fraction of its chunks, would slow the pool a lot. Its
// limit lasts until its replicas move, with the default dead_node_timeout.
constexpr Duration kSlowNodeDebtLimit = 40s;
constexpr double kSlowNodeMissedFraction = 0.35;
// Other nodes store the debt meanwhile, so it must fit the larger of these fractions of the fullest
// node's free space, and of the debtor's capacity.
constexpr double kMaxDebtFreeSpaceFraction = 0.25;
constexpr double kMaxDebtCapacityFraction = 0.05;
constexpr double kDiskBytesPerOwedChunk = 256;  // Its queue row, and the substitute's location.
constexpr double kMinDebtLimit = 16 * kMiB;
// A node is behind from this debt on, and until it has repaid half of it.
constexpr Duration kBehindDebt = kDebtLimit / 2;
constexpr Duration kNegligibleDebt = 500ms;  // The reports of one round are not simultaneous.

constexpr Duration kRateWindow = 2s;
constexpr Duration kPeakWindow = 5min;
// The admitted rate changes by the factor e in this time at most, so that hosts can shrink their
// backlogs. It starts to fall this long before a debt would reach its limit.
constexpr Duration kRateChangeTime = 3s;
constexpr Duration kMaxRateChangeStep = 1500ms;
// However large a debt is, uploads get these fractions of the node's rate and of the peak rate.
constexpr double kMinStoredRateFraction = 0.25;
constexpr double kMinPeakRateFraction = 1.0 / 256;
// A node that sends no report, or stores nothing, for this long has failed, and slows no writer.
constexpr Duration kReportTimeout = 10s;
constexpr Duration kProgressTimeout = 5s;
// An unmarked node that stores this fraction of the new chunks for this long has recovered.
constexpr double kKeptUpFraction = 0.9;
constexpr Duration kRecoveryDuration = 10s;
constexpr Duration kWarningInterval = 10s;

double ToSeconds(Duration duration) { return duration / 1.0s; }

double ComputeCost(double byte_count, double chunk_count) {
  return byte_count + (chunk_count * kChunkCostBytes);
}

double UpdateMeanRate(double rate, double cost, Duration duration) {
  if (duration <= 0s) return rate;
  return std::lerp(cost / ToSeconds(duration), rate,
                   std::exp(-ToSeconds(duration) / ToSeconds(kRateWindow)));
}

// The whole copies of a coded shard stand in for the fragments that its marked members lack.
int64_t CountStoredChunks(const ChunkShardStatistics* replica) {
  if (replica == nullptr) return 0;
  return static_cast<int64_t>(replica->unconverted_count
                                  ? replica->chunk_count - replica->repair_count -
                                        *replica->unconverted_count
                                  : replica->held_count);
}

}  // namespace

void CopyDebts::RecordRound(const ShardMap& map, const NodeReports& reports,
                            const PrefixLimits& long_slow_nodes, TimePoint now) {
  round_duration_ = now - std::exchange(round_time_, now).value_or(now);
  upload_rate_ =
      UpdateMeanRate(upload_rate_, UpdateShards(map, reports) / kHashPrefixCount, round_duration_);
  // While uploads are limited, their rate says nothing about the demand.
  if (!admitted_rate_) peak_rate_ *= std::exp(-ToSeconds(round_duration_) / ToSeconds(kPeakWindow));
  peak_rate_ = std::max(peak_rate_, upload_rate_);

  min_available_bytes_ = UINT64_MAX;
  for (const auto& [node, report] : reports)
    min_available_bytes_ = std::min(min_available_bytes_, report.chunks.available_bytes);

  std::map<NodeId, std::vector<const ShardInfo*>> held_shards;
  for (const ShardInfo& shard : map.chunk_shards) {
    for (const NodeId node : GetHolderNodes(map, shard)) held_shards[node].push_back(&shard);
  }
  std::erase_if(nodes_, [&](const auto& node) { return !held_shards.contains(node.first); });
  std::optional<double> target_rate;
  NodeId limiting_node;
  for (const auto& [node, shards] : held_shards) {
    const auto report = reports.find(node);
    nodes_[node].is_overloaded = false;
    if (report == reports.end()) continue;
    const RoundTotals totals =
        UpdateReplicas(map, report->second, shards, long_slow_nodes.contains(node));
    if (const auto rate =
            UpdateNode(report->second, totals, map.HasNodeFlag(node, &NodeInfo::is_slow))) {
      target_rate = std::min(*rate, target_rate.value_or(*rate));
      if (target_rate == rate) limiting_node = node;
    }
  }
  UpdateAdmittedRate(target_rate);
  if (admitted_rate_.value_or(HUGE_VAL) < peak_rate_ && now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn(
        "uploads are limited to {:.0f}% of their peak rate, because {} lacks many new chunks",
        100 * *admitted_rate_ / peak_rate_, map.GetNodeName(limiting_node));
  }
}

double CopyDebts::UpdateShards(const ShardMap& map, const NodeReports& reports) {
  absl::flat_hash_map<ShardId, const ChunkShardStatistics*> newest_replicas;
  for (const auto& [node, report] : reports) {
    for (const ChunkShardStatistics& replica : report.chunks.shards) {
      const ChunkShardStatistics*& newest = newest_replicas[replica.shard];
      if (newest == nullptr || replica.applied_index > newest->applied_index) newest = &replica;
    }
  }
  const auto previous_shards = std::exchange(shards_, {});
  double new_cost = 0;
  for (const ShardInfo& shard : map.chunk_shards) {
    const ChunkShardStatistics* newest = newest_replicas[shard.id];
    if (newest == nullptr || newest->is_estimate) continue;
    ShardGrowth& growth = shards_[shard.id];
    growth = {.chunk_count = static_cast<int64_t>(newest->chunk_count),
              .distinct_bytes = static_cast<int64_t>(newest->distinct_bytes),
              .mean_chunk_bytes = static_cast<double>(newest->distinct_bytes) /
                                  static_cast<double>(std::max<uint64_t>(newest->chunk_count, 1))};
    const auto previous = previous_shards.find(shard.id);
    if (previous == previous_shards.end()) continue;
    const auto new_count = static_cast<double>(growth.chunk_count - previous->second.chunk_count);
    const auto new_bytes =
        static_cast<double>(growth.distinct_bytes - previous->second.distinct_bytes);
    growth.mean_chunk_bytes = previous->second.mean_chunk_bytes;
    if (new_count <= 0 || new_bytes <= 0) continue;
    growth.new_count = new_count;
    growth.mean_chunk_bytes = new_bytes / new_count;
    new_cost += ComputeCost(new_bytes, new_count);
  }
  return new_cost;
}

CopyDebts::RoundTotals CopyDebts::UpdateReplicas(const ShardMap& map, const NodeReport& report,
                                                 std::span<const ShardInfo* const> held_shards,
                                                 bool is_long_slow) {
  NodeDebt& node = nodes_[report.node];
  // A very slow node misses polls, so it owes a part of what it misses during a longer silence.
  const TimePoint min_start_time = *round_time_ - std::max(kReportTimeout, round_duration_);
  const bool has_previous_report = node.report_time >= min_start_time || node.was_marked;
  const Duration duration =
      has_previous_report ? *round_time_ - std::max(node.report_time, min_start_time) : 0s;
  // A batch of a coded shard waits for every member that has no mark.
  const bool can_incur_debt =
      has_previous_report &&
      (!map.erasure_code || map.HasNodeFlag(report.node, &NodeInfo::is_slow));
  const auto previous_replicas = std::exchange(node.replicas, {});
  RoundTotals totals;
  for (const ShardInfo* shard : held_shards) {
    const double prefix_count = shard->range_end - shard->range_begin;
    totals.prefix_count += prefix_count;
    const auto growth = shards_.find(shard->id);
    if (growth == shards_.end()) continue;
    const double chunk_bytes = growth->second.mean_chunk_bytes;
    const int64_t stored_count = CountStoredChunks(report.FindChunkShard(shard->id));
    const int64_t missing_count = std::max<int64_t>(growth->second.chunk_count - stored_count, 0);
    ReplicaDebt debt;
    double added_count = is_long_slow ? static_cast<double>(missing_count) : 0;
    if (const auto previous = previous_replicas.find(shard->id);
        previous != previous_replicas.end()) {
      debt = previous->second;
      // GC can hide new chunks in the shard's count. A larger increase is a loss of old copies.
      const double max_count =
          std::max(growth->second.new_count,
                   peak_rate_ * prefix_count * ToSeconds(duration) / ComputeCost(chunk_bytes, 1));
      added_count = std::min(static_cast<double>(missing_count - debt.missing_count),
                             can_incur_debt ? max_count : 0);
      const auto gained_count = static_cast<double>(stored_count - debt.stored_count);
      const double stored_chunk_bytes =
          debt.chunk_count >= 1 ? debt.byte_count / debt.chunk_count : chunk_bytes;
      totals.stored_cost += std::max(gained_count, 0.0) * ComputeCost(stored_chunk_bytes, 1);
    }
    const double debt_count = std::max(debt.chunk_count + added_count, 0.0);
    if (added_count < 0 && debt.chunk_count > 0) debt.byte_count *= debt_count / debt.chunk_count;
    debt = {stored_count, missing_count, debt_count,
            debt.byte_count + (std::max(added_count, 0.0) * chunk_bytes)};
    totals.debt_count += debt.chunk_count;
    totals.debt_bytes += debt.byte_count;
    node.replicas[shard->id] = debt;
  }
  node.stored_rate =
      UpdateMeanRate(node.stored_rate, totals.stored_cost / totals.prefix_count, duration);
  node.assigned_cost += upload_rate_ * totals.prefix_count * ToSeconds(duration);
  node.prefix_count = totals.prefix_count;
  node.report_time = *round_time_;
  return totals;
}

std::optional<double> CopyDebts::UpdateNode(const NodeReport& report, const RoundTotals& totals,
                                            bool is_marked) {
  const TimePoint now = *round_time_;
  NodeDebt& node = nodes_[report.node];
  const double debt = ComputeCost(totals.debt_bytes, totals.debt_count);
  const double space_limit =
      std::max(kMaxDebtFreeSpaceFraction * static_cast<double>(min_available_bytes_),
               kMaxDebtCapacityFraction * static_cast<double>(report.chunks.capacity_bytes)) *
      debt / (totals.debt_bytes + (totals.debt_count * kDiskBytesPerOwedChunk) + 1);
  const auto get_limit = [&](Duration duration) {
    return std::max(std::min(peak_rate_ * totals.prefix_count * ToSeconds(duration), space_limit),
                    kMinDebtLimit);
  };
  const double behind_debt = std::min(get_limit(kBehindDebt), get_limit(kDebtLimit) / 2);
  if (debt > behind_debt && !node.behind_time) node.behind_time = now;
  if (debt < behind_debt / 2) node.behind_time.reset();
  if (debt < behind_debt * kNegligibleDebt.count() / kBehindDebt.count()) node.assigned_cost = debt;
  node.was_marked = is_marked || (node.was_marked && node.behind_time);
  if (node.stored_rate < kKeptUpFraction * upload_rate_) node.growth_time = now;
  const bool has_recovered = !is_marked && now >= node.growth_time + kRecoveryDuration;
  node.is_overloaded = !has_recovered && upload_rate_ > kKeptUpFraction * node.stored_rate;

  const bool is_slow = node.was_marked || debt > kSlowNodeMissedFraction * node.assigned_cost;
  const double limit = get_limit(is_slow ? kSlowNodeDebtLimit : kDebtLimit);
  // A marked member of a coded shard receives fragments only from half of its limit on.
  if (totals.stored_cost > 0 || debt < limit / 2) node.progress_time = now;
  if (debt < limit / 2) return std::nullopt;
  if (has_recovered || now >= node.progress_time + kProgressTimeout) return peak_rate_;
  if (debt > limit) return node.stored_rate * std::max(limit / debt, kMinStoredRateFraction);
  return node.stored_rate + ((limit - debt) / totals.prefix_count / ToSeconds(kRateChangeTime));
}

void CopyDebts::UpdateAdmittedRate(std::optional<double> target_rate) {
  const double previous_rate = std::min(admitted_rate_.value_or(peak_rate_), peak_rate_);
  admitted_rate_.reset();
  if (!target_rate) return;
  const double factor = std::exp(ToSeconds(std::min(round_duration_, kMaxRateChangeStep)) /
                                 ToSeconds(kRateChangeTime));
  const double rate =
      std::max(std::clamp(*target_rate, previous_rate / factor, previous_rate * factor),
               peak_rate_ * kMinPeakRateFraction);
  admitted_rate_ = rate < peak_rate_ ? rate : HUGE_VAL;
}

Extension<uint64_t> CopyDebts::GetUploadRate(const ShardMap& map, const NodeReport& report) const {
  if (!admitted_rate_) return std::nullopt;
  if (std::isinf(*admitted_rate_)) return UINT64_MAX;
  uint32_t prefix_count = 0;
  for (const ChunkShardStatistics& replica : report.chunks.shards) {
    const ShardInfo* shard = replica.is_leader ? map.FindShard(replica.shard) : nullptr;
    if (shard != nullptr) prefix_count += shard->range_end - shard->range_begin;
  }
  // The node may gain its first leadership before the next round.
  if (prefix_count == 0) prefix_count = kHashPrefixCount / map.nodes.size();
  return static_cast<uint64_t>(*admitted_rate_ * prefix_count) + 1;
}

std::optional<Duration> CopyDebts::GetBehindDuration(NodeId node) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || !entry->second.behind_time) return std::nullopt;
  return *round_time_ - *entry->second.behind_time;
}

std::optional<double> CopyDebts::GetSustainablePrefixCount(NodeId node) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || !entry->second.is_overloaded) return std::nullopt;
  return entry->second.prefix_count * entry->second.stored_rate / peak_rate_;
}

}  // namespace hivefs
