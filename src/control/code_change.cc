#include "control/code_change.h"

#include <spdlog/spdlog.h>

#include "control/placer.h"
#include "protocol/chunk_layout.h"
#include "raft/types.h"

namespace hivefs {
namespace {

// Any node may get a position. One with an outdated map may be about to delete its earlier replica
// of that shard.
Status CheckPoolIsStable(const ShardMap& map, const NodeReports& reports) {
  for (const NodeInfo& node : map.nodes) {
    const auto report = reports.find(node.id);
    if (report == reports.end() || report->second.map_version != map.version) {
      return MakeError(ErrorCode::kConflict, "{} {}", node.name,
                       report == reports.end() ? "does not answer; start or remove it"
                                               : "has not applied the shard map");
    }
  }
  for (const ShardInfo& shard : map.chunk_shards) {
    const NodeReport* leader = FindLeaderReport(reports, shard.id);
    if (leader == nullptr || !shard.leaving_nodes.empty() ||
        !HasMembership(*leader->FindReplica(shard.id), shard.nodes)) {
      return MakeError(ErrorCode::kConflict, "shard {} {}", shard.id,
                       leader == nullptr ? "has no leader" : "is moving");
    }
  }
  return {};
}

// Returns the voters of the replicated `shard` that stay: its holders, and then those that leave
// at most `parity_count` members in their rack.
std::vector<NodeId> SelectFirstPositions(const ShardMap& map, const ShardInfo& shard,
                                         ErasureCode code) {
  std::vector<NodeId> positions = GetHolderNodes(map, shard);
  for (const NodeId node : shard.nodes) {
    const std::string& rack = map.FindNode(node)->rack;
    const auto is_in_rack = [&](NodeId member) {
      return !rack.empty() && map.FindNode(member)->rack == rack;
    };
    if (!ContainsNode(positions, node) &&
        std::cmp_less(std::ranges::count_if(positions, is_in_rack), code.parity_count)) {
      positions.push_back(node);
    }
  }
  positions.resize(std::min<size_t>(positions.size(), code.GetFragmentCount()));
  return positions;
}

// Evens out the loads with the members that have no chunks yet. The balancer would otherwise move
// replicas during the conversion, and copy their whole chunks.
void BalanceNewMembers(const ShardMap& replicated_map, ShardMap& map, Placer& placer) {
  for (bool has_moved = placer.is_weighted(); std::exchange(has_moved, false);) {
    for (ShardInfo& shard : map.chunk_shards) {
      const ShardInfo& replicated_shard = *replicated_map.FindShard(shard.id);
      for (size_t position = map.replica_count; position < shard.nodes.size(); ++position) {
        for (const NodeId target : placer.candidates()) {
          const NodeId source = GetPositions(map, shard.id)[position];
          if (placer.GetHolderLoad(target, shard.range_end - shard.range_begin) >=
                  placer.GetHolderLoad(source) ||
              !placer.CanSucceedHolder(shard, source, target)) {
            continue;
          }
          placer.MoveReplica(shard, source, target);
          if (!replicated_shard.HasReplicaOn(source)) std::erase(shard.leaving_nodes, source);
          has_moved = true;
        }
      }
    }
  }
}

}  // namespace

Status SetErasureCode(ErasureCode code, const NodeReports& reports, ShardMap& map) {
  if (map.erasure_code) {
    if (*map.erasure_code == code) return {};
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the pool has the erasure code {}, which cannot be changed to {}",
                     FormatErasureCode(*map.erasure_code), FormatErasureCode(code));
  }
  HIVEFS_TRY(CheckNodeLevel(map, kLevel1, "erasure coding"));
  std::vector<NodeInfo> nodes = map.nodes;
  std::erase_if(nodes, [](const NodeInfo& node) { return node.is_removing; });
  HIVEFS_TRY(CheckErasureCode(code, nodes));
  HIVEFS_TRY(CheckPoolIsStable(map, reports));

  const ShardMap replicated_map = map;
  for (ShardInfo& shard : map.chunk_shards) {
    const std::vector<NodeId> positions = SelectFirstPositions(map, shard, code);
    for (const NodeId node : std::exchange(shard.nodes, {}))
      (ContainsNode(positions, node) ? shard.nodes : shard.leaving_nodes).push_back(node);
    shard.positions = positions;
  }
  map.erasure_code = code;
  std::set<NodeId> candidates;
  for (const NodeInfo& node : nodes) candidates.insert(node.id);
  // A new member fetches no stored chunk, so neither its free space nor a move limit applies.
  Placer placer(map, map.chunk_shards, candidates,
                {.low_first_disk_nodes = GetReportedConditions(map, reports).low_first_disk_nodes,
                 .max_move_count_per_node = UINT32_MAX});
  placer.ResizeGroups();
  BalanceNewMembers(replicated_map, map, placer);
  for (const ShardInfo& shard : map.chunk_shards) {
    if (shard.nodes.size() == code.GetFragmentCount()) continue;
    return MakeError(ErrorCode::kNoSpace,
                     "shard {} needs {} nodes in enough racks, but the first disks of some nodes "
                     "are full; see `hivefs status`",
                     shard.id, code.GetFragmentCount());
  }
  spdlog::info("converting the pool to the erasure code {}", FormatErasureCode(code));
  return {};
}

}  // namespace hivefs
