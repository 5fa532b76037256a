#include "control/node_requests.h"

#include <algorithm>

#include "raft/types.h"

namespace hivefs {
namespace {

uint64_t GetChunkDataLossCount(const ShardMap& map, ShardId shard, const NodeReports& reports) {
  const NodeReport* leader = FindLeaderReport(reports, shard);
  if (leader == nullptr || !map.IsChunkShard(shard)) return 0;
  return leader->FindReplica(shard)->term / kRaftTermsPerDataLoss;
}

// True if `node` cannot scan containers that may hold the only copy of an unindexed chunk.
bool MayHoldUnindexedChunks(const ShardMap& map, ShardId shard, NodeId node,
                            const NodeReports& reports) {
  if (GetChunkDataLossCount(map, shard, reports) == 0) return false;
  const auto report = reports.find(node);
  if (report == reports.end()) return map.replica_count == 1;
  const ChunkShardStatistics* statistics = report->second.FindChunkShard(shard);
  if (statistics == nullptr || !statistics->loss_scan.has_unreadable_containers) return false;
  return map.replica_count == 1 || std::ranges::any_of(reports, [](const auto& entry) {
           return entry.second.accepted_loss != AcceptedLossState::kNone;
         });
}

// A clone copies the queued rows of GC and repair, which pauses the shard for 0.3 s a million.
constexpr uint64_t kMaxClonedRowCount = 2'000'000;

// False while the node of `report` may be cloning or counting a replica of `map`, or would need
// long to clone one.
bool IsReadyForSplit(const ShardMap& map, const NodeReport& report) {
  return report.map_version == map.version &&
         std::ranges::all_of(map.chunk_shards, [&](const ShardInfo& shard) {
           if (std::ranges::count(shard.nodes, report.node) == 0) return true;
           const ChunkShardStatistics* statistics = report.FindChunkShard(shard.id);
           return statistics != nullptr && !statistics->is_estimate &&
                  statistics->condemned_count + statistics->repair_count -
                          statistics->unrepairable_count <=
                      kMaxClonedRowCount;
         });
}

}  // namespace

const RaftReplicaStatus* NodeReport::FindReplica(ShardId shard) const {
  const auto replica = std::ranges::lower_bound(replicas, shard, {}, &RaftReplicaStatus::shard);
  return replica != replicas.end() && replica->shard == shard ? &*replica : nullptr;
}

const ChunkShardStatistics* NodeReport::FindChunkShard(ShardId shard) const {
  const auto statistics = std::ranges::find(chunks.shards, shard, &ChunkShardStatistics::shard);
  return statistics != chunks.shards.end() ? &*statistics : nullptr;
}

uint64_t NodeReport::SumChunkShards(uint64_t ChunkShardStatistics::* field) const {
  uint64_t sum = 0;
  for (const ChunkShardStatistics& statistics : chunks.shards) sum += statistics.*field;
  return sum;
}

uint64_t NodeReport::CountLeaderships() const {
  return std::ranges::count(replicas, RaftRole::kLeader, &RaftReplicaStatus::role);
}

bool IsUnwritable(const NodeReports& reports, NodeId node) {
  const auto report = reports.find(node);
  return report != reports.end() && !report->second.chunks.unwritable_directories.empty();
}

const NodeReport* FindLeaderReport(const NodeReports& reports, ShardId shard) {
  const NodeReport* leader_report = nullptr;
  uint64_t highest_term = 0;
  for (const auto& [node, report] : reports) {
    const RaftReplicaStatus* replica = report.FindReplica(shard);
    if (replica != nullptr && replica->role == RaftRole::kLeader && replica->term >= highest_term) {
      leader_report = &report;
      highest_term = replica->term;
    }
  }
  return leader_report;
}

bool HasCompleteReplica(const ShardMap& map, const ShardInfo& shard, const NodeReport& report) {
  if (!map.IsChunkShard(shard.id) ||
      std::ranges::count(GetHolderNodes(map, shard), report.node) == 0) {
    return true;
  }
  const ChunkShardStatistics* statistics = report.FindChunkShard(shard.id);
  return statistics != nullptr && statistics->is_complete;
}

NodeId FindNodeBlockingMove(const ShardMap& map, const ShardInfo& shard,
                            const NodeReports& reports) {
  const bool lacks_chunks = std::ranges::any_of(shard.nodes, [&](NodeId node) {
    const auto report = reports.find(node);
    if (report == reports.end()) return false;
    const ChunkShardStatistics* statistics = report->second.FindChunkShard(shard.id);
    return statistics != nullptr && statistics->unrepairable_count != 0;
  });
  for (const NodeId node : shard.leaving_nodes) {
    if (map.HasNodeFlag(node, &NodeInfo::accepts_data_loss)) continue;
    if (lacks_chunks || MayHoldUnindexedChunks(map, shard.id, node, reports)) return node;
  }
  return {};
}

bool AwaitsLossScan(const ShardMap& map, const ShardInfo& shard, const NodeReports& reports) {
  const uint64_t loss_count = GetChunkDataLossCount(map, shard.id, reports);
  return loss_count != 0 && std::ranges::any_of(shard.leaving_nodes, [&](NodeId node) {
           const auto report = reports.find(node);
           if (report == reports.end() || map.HasNodeFlag(node, &NodeInfo::accepts_data_loss))
             return false;
           const ChunkShardStatistics* statistics = report->second.FindChunkShard(shard.id);
           return statistics == nullptr || statistics->loss_scan.data_loss_count != loss_count;
         });
}

uint64_t CountGrowingShards(const ShardMap& map, const NodeReports& reports) {
  return std::ranges::count_if(map.ListShards(), [&](const ShardInfo* shard) {
    const NodeReport* leader = FindLeaderReport(reports, shard->id);
    return leader != nullptr && shard->leaving_nodes.empty() &&
           leader->FindReplica(shard->id)->voters.size() < shard->nodes.size();
  });
}

bool HasEstimatedStatistics(const NodeReports& reports) {
  return std::ranges::any_of(reports, [](const auto& entry) {
    return std::ranges::any_of(entry.second.chunks.shards, [](const ChunkShardStatistics& shard) {
      return shard.is_estimate.has_value();
    });
  });
}

SpaceBudget CreateSpaceBudget(const NodeReports& reports) {
  SpaceBudget space;
  for (const auto& [node, report] : reports) space.AddNode(node, report.chunks);
  return space;
}

PlacementConditions GetReportedConditions(const ShardMap& map, const NodeReports& reports) {
  PlacementConditions conditions{.has_growing_shards = CountGrowingShards(map, reports) != 0,
                                 .space = CreateSpaceBudget(reports),
                                 .allows_splits = true,
                                 .shard_split_bytes = UINT64_MAX};
  for (const auto& [node, report] : reports) {
    conditions.live_nodes.insert(node);
    if (map.HasNodeFlag(node, &NodeInfo::is_slow)) conditions.marked_nodes.insert(node);
    if (report.IsFirstDiskLow()) conditions.low_first_disk_nodes.insert(node);
    if (!IsReadyForSplit(map, report)) conditions.splitting_nodes.insert(node);
    if (report.accepted_loss != AcceptedLossState::kNone) conditions.allows_splits = false;
    for (const RaftReplicaStatus& replica : report.replicas) {
      if (replica.has_forked) conditions.allows_splits = false;
      if (!replica.awaited_nodes.empty()) conditions.recovering_shards.insert(replica.shard);
    }
  }
  for (const ShardInfo* shard : map.ListShards()) {
    if (FindLeaderReport(reports, shard->id) != nullptr)
      conditions.available_shards.insert(shard->id);
  }
  return conditions;
}

std::vector<NodeId> ListUnassignedVoters(const ShardMap& map, const RaftReplicaStatus& replica) {
  const ShardInfo* shard = map.FindShard(replica.shard);
  if (shard == nullptr) return {};
  std::vector<NodeId> voters = replica.voters;
  std::erase_if(voters, [&](NodeId node) {
    return shard->HasReplicaOn(node) || map.FindNode(node) == nullptr;
  });
  return voters;
}

bool HasMembership(const RaftReplicaStatus& replica, const std::vector<NodeId>& voters) {
  return replica.is_membership_final && replica.learners.empty() &&
         std::ranges::is_permutation(replica.voters, voters);
}

}  // namespace hivefs
