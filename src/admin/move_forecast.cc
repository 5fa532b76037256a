#include "admin/move_forecast.h"

#include <algorithm>

#include "config/quantity.h"
#include "control/racks.h"

namespace hivefs {
namespace {

Duration DivideByRate(uint64_t byte_count, uint64_t bytes_per_second) {
  return std::chrono::seconds(1 + (byte_count / bytes_per_second));
}

uint64_t CountRackBoundShards(const ShardMap& map) {
  return CountRackDependentShards(map) + CountShardsWithTooFewRacks(map);
}

// The removal waits for the nodes that are down and for leaders, so these count as available.
PlacementConditions AssumeAllNodesAreUp(const ShardMap& map, const NodeReports& reports) {
  PlacementConditions conditions = GetReportedConditions(map, reports);
  for (const NodeInfo& node : map.nodes) conditions.live_nodes.insert(node.id);
  for (const ShardInfo* shard : map.ListShards()) conditions.available_shards.insert(shard->id);
  return conditions;
}

}  // namespace

MoveForecast ForecastMoves(const ShardMap& map, const NodeReports& reports) {
  if (CountMovingShards(map) == 0) return {};
  const PlacementConditions conditions = GetReportedConditions(map, reports);
  const ShardMap final_map = PredictPlacement(map, conditions);
  std::map<NodeId, uint64_t> missing_bytes;
  for (const ShardInfo& shard : final_map.chunk_shards) {
    for (const NodeId node : GetHolderNodes(final_map, shard)) {
      if (reports.contains(node) && !HasCompleteReplica(final_map, shard, reports.at(node)))
        missing_bytes[node] += conditions.space.GetMissingBytes(node, shard.id);
    }
  }
  MoveForecast forecast;
  uint64_t total_rate = 0;
  Duration longest_time{};
  for (const auto& [node, byte_count] : missing_bytes) {
    forecast.remaining_bytes += byte_count;
    const uint64_t rate = reports.at(node).repair_bytes_per_second;
    total_rate += rate;
    if (rate != 0) longest_time = std::max(longest_time, DivideByRate(byte_count, rate));
  }
  if (total_rate != 0)
    forecast.remaining_time =
        std::max(longest_time, DivideByRate(forecast.remaining_bytes, total_rate));
  return forecast;
}

std::string DescribeForecast(const MoveForecast& forecast) {
  if (forecast.remaining_bytes == 0) return {};
  std::string text = fmt::format("; {} left to copy", FormatSize(forecast.remaining_bytes));
  if (forecast.remaining_time)
    text += ", which needs about " + FormatDuration(*forecast.remaining_time);
  return text;
}

Status CheckNodeRemoval(const ShardMap& map, const NodeReports& reports, NodeId node,
                        bool accepts_fewer_racks) {
  if (!reports.contains(node) || map.FindNode(node)->is_removing) return {};
  ShardMap next_map = map;
  std::ranges::find(next_map.nodes, node, &NodeInfo::id)->is_removing = true;
  if (!CheckRemainingNodeCount(next_map, node).ok()) return {};  // The control leader refuses that.
  const PlacementConditions conditions = AssumeAllNodesAreUp(map, reports);
  next_map = PredictPlacement(std::move(next_map), conditions);

  uint64_t shard_count = 0;
  uint64_t byte_count = 0;
  for (const ShardInfo* shard : next_map.ListShards()) {
    if (!shard->HasReplicaOn(node)) continue;
    ++shard_count;
    byte_count += conditions.space.GetShardBytes(shard->id);
  }
  const std::string name = map.GetNodeName(node);
  if (shard_count != 0) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the other nodes lack the space for {} replicas of {}, with {} of chunks; "
                     "first delete files and run `hivefs gc --wait`, or run `hivefs node add`",
                     shard_count, name, FormatSize(byte_count));
  }
  if (accepts_fewer_racks || CountRackBoundShards(next_map) == 0) return {};
  // A pool with too few racks has no tolerance to lose. One that lacks only space may regain it.
  const ShardMap present_map = PredictPlacement(map, conditions);
  if (CountShardsWithTooFewRacks(present_map) != 0) return {};
  if (CountShardsWithTooFewRacks(next_map) == 0 &&
      CountRackDependentShards(next_map) <= CountRackDependentShards(present_map)) {
    return {};
  }
  return MakeError(
      ErrorCode::kFailedPrecondition,
      "without {}, {} shards would stop with the loss of one rack; first run `hivefs "
      "node add` with a node of its rack or of a new one, or pass --accept-fewer-racks",
      name, CountRackBoundShards(next_map));
}

}  // namespace hivefs
