#include "control/leader_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxNewLeaderLagEntries = 64;
// With fewer chunk shards for each node, one move overloads its target.
constexpr size_t kMinShardsPerNode = 4;
// A node is congested if its wait reaches this duration, and this multiple of the median.
constexpr Duration kMinCongestedWait = 100ms;
constexpr int kCongestedWaitFactor = 3;
constexpr double kSteadyWaitRatio = 0.8;
constexpr double kLongestWaitRatio = 0.7;
// A target leads at most this fraction more chunk shards than the mean, or one more.
constexpr size_t kTargetExcessDivisor = 5;
// In one round a node sheds this fraction of its chunk leaderships, rounded up.
constexpr size_t kShedDivisor = 4;
// A node gets no chunk leadership for this long after its congestion.
constexpr Duration kCongestionRetention = 5s;
// For this long after any congestion, a node regains only one chunk leadership in each round.
constexpr Duration kGradualReturnPeriod = 30s;

// A leader that lacks chunks would make hosts upload duplicates.
bool LacksChunks(const NodeReport& report, ShardId shard) {
  const ChunkShardStatistics* statistics = report.FindChunkShard(shard);
  return statistics != nullptr && statistics->repair_count > statistics->unrepairable_count;
}

// Returns nullptr unless `node` could take over from `leader`.
const RaftFollowerStatus* FindCurrentFollower(NodeId node, const RaftReplicaStatus& leader) {
  const auto follower = std::ranges::find(leader.followers, node, &RaftFollowerStatus::node);
  const bool is_current = follower != leader.followers.end() && follower->is_responsive &&
                          !follower->is_excluded && !follower->is_receiving_snapshot &&
                          follower->lag_entries <= kMaxNewLeaderLagEntries;
  return is_current ? &*follower : nullptr;
}

size_t CountChunkLeaderships(const NodeReport& report) {
  return std::ranges::count(report.chunks.shards, true, &ChunkShardStatistics::is_leader);
}

}  // namespace

std::vector<LeaderMove> PlanMovesFromSlowNodes(const ShardMap& map, const NodeReports& reports,
                                               const std::set<NodeId>& suspected_nodes) {
  std::vector<LeaderMove> moves;
  std::map<NodeId, uint64_t> moved_counts;
  for (const ShardInfo* shard : map.ListShards()) {
    const NodeReport* leader_report = FindLeaderReport(reports, shard->id);
    if (leader_report == nullptr || !map.HasNodeFlag(leader_report->node, &NodeInfo::is_slow))
      continue;
    const RaftReplicaStatus& leader = *leader_report->FindReplica(shard->id);
    // The votes of unwritable nodes wait behind any pending upload, so an election needs the
    // others.
    const size_t unwritable_count = std::ranges::count_if(
        leader.voters, [&](NodeId node) { return IsUnwritable(reports, node); });
    if (2 * unwritable_count >= leader.voters.size()) continue;
    std::vector<std::tuple<bool, bool, uint64_t, NodeId>> costs;
    for (const NodeId node : leader.voters) {
      const auto report = reports.find(node);
      if (report == reports.end() || map.HasNodeFlag(node, &NodeInfo::is_slow) ||
          FindCurrentFollower(node, leader) == nullptr) {
        continue;
      }
      const bool is_index_only = std::ranges::count(GetIndexOnlyVoters(map, shard->id), node) != 0;
      costs.emplace_back(suspected_nodes.contains(node),
                         is_index_only || LacksChunks(report->second, shard->id),
                         report->second.CountLeaderships() + moved_counts[node], node);
    }
    if (costs.empty()) continue;
    const NodeId target = std::get<NodeId>(std::ranges::min(costs));
    ++moved_counts[target];
    moves.push_back({leader_report->node, {shard->id, target}});
  }
  return moves;
}

std::vector<LeaderMove> LeaderBalancer::PlanRound(const ShardMap& map, const NodeReports& reports,
                                                  TimePoint now,
                                                  const std::set<NodeId>& suspected_nodes) {
  std::vector<LeaderMove> moves = PlanMovesFromSlowNodes(map, reports, suspected_nodes);
  if (map.chunk_shards.size() >= kMinShardsPerNode * map.nodes.size())
    UpdateLoads(map, reports, now);
  for (const auto& [node, load] : loads_) {
    if (load.must_shed) ShedLeaderships(map, reports, node, now, moves);
  }
  ReturnLeaderships(map, reports, now, suspected_nodes, moves);
  return moves;
}

void LeaderBalancer::UpdateLoads(const ShardMap& map, const NodeReports& reports, TimePoint now) {
  std::map<NodeId, Duration> waits;
  std::vector<Duration> sorted_waits;
  for (const auto& [node, report] : reports) {
    if (map.HasNodeFlag(node, &NodeInfo::is_slow)) continue;
    sorted_waits.push_back(waits[node] = report.chunks.upload_wait_ms.value_or(0) * 1ms);
  }
  std::erase_if(loads_, [&](const auto& load) { return !waits.contains(load.first); });
  if (waits.empty()) return;
  std::ranges::sort(sorted_waits);
  const Duration min_congested_wait =
      std::max(kMinCongestedWait, kCongestedWaitFactor * sorted_waits[(waits.size() - 1) / 2]);
  for (const auto& [node, wait] : waits) {
    NodeLoad& load = loads_[node];
    const bool is_congested = wait >= min_congested_wait;
    // A queue outlasts its cause, so a node whose queue already shrinks has shed enough. Shorter
    // queues often come from the node with the longest, which is a follower of their shards.
    load.must_shed = is_congested && load.is_congested && wait >= kSteadyWaitRatio * load.wait &&
                     wait >= kLongestWaitRatio * sorted_waits.back();
    load.wait = wait;
    load.leadership_count = CountChunkLeaderships(reports.at(node));
    load.is_congested = is_congested;
    if (is_congested) congestion_time_ = load.congestion_time = now;
  }
}

bool LeaderBalancer::HasSpareCapacity(NodeId node, TimePoint now) const {
  const auto load = loads_.find(node);
  return load == loads_.end() || now >= load->second.congestion_time + kCongestionRetention;
}

std::vector<MoveLeaderRequest> LeaderBalancer::ListShedCandidates(const ShardMap& map,
                                                                  const NodeReports& reports,
                                                                  NodeId node,
                                                                  TimePoint now) const {
  std::vector<MoveLeaderRequest> candidates;
  for (const RaftReplicaStatus& replica : reports.at(node).replicas) {
    const ShardInfo* shard = map.FindShard(replica.shard);
    if (replica.role != RaftRole::kLeader || shard == nullptr || !map.IsChunkShard(shard->id))
      continue;
    for (const NodeId target : GetBaseVoters(map, *shard)) {
      const auto load = loads_.find(target);
      const RaftFollowerStatus* follower = FindCurrentFollower(target, replica);
      if (load != loads_.end() && follower != nullptr && !follower->is_recovering &&
          shard->leaving_nodes.empty() && HasSpareCapacity(target, now) &&
          kCongestedWaitFactor * load->second.wait <= loads_.at(node).wait &&
          !LacksChunks(reports.at(target), shard->id)) {
        candidates.push_back({shard->id, target});
      }
    }
  }
  return candidates;
}

void LeaderBalancer::ShedLeaderships(const ShardMap& map, const NodeReports& reports, NodeId node,
                                     TimePoint now, std::vector<LeaderMove>& moves) {
  // Among equal nodes a queue forms by chance, and a larger share would only move it to the target.
  const size_t mean_count = map.chunk_shards.size() / loads_.size();
  const size_t max_target_count =
      mean_count + std::max<size_t>(1, mean_count / kTargetExcessDivisor);
  const size_t leadership_count = loads_.at(node).leadership_count;
  std::vector<MoveLeaderRequest> candidates = ListShedCandidates(map, reports, node, now);
  size_t move_count = 0;
  for (; !candidates.empty() && kShedDivisor * move_count < leadership_count; ++move_count) {
    const MoveLeaderRequest move = std::ranges::min(candidates, {}, [this](const auto& candidate) {
      const NodeLoad& load = loads_.at(candidate.target);
      return std::pair(load.leadership_count, load.wait);
    });
    size_t& target_count = loads_.at(move.target).leadership_count;
    if (target_count >= max_target_count) break;
    ++target_count;
    moves.push_back({node, move});
    std::erase_if(candidates, [&](const auto& candidate) { return candidate.shard == move.shard; });
  }
  if (move_count == 0) return;
  spdlog::info("uploads wait {} ms for {}, which gives up {} of its {} chunk leaderships",
               loads_.at(node).wait / 1ms, map.GetNodeName(node), move_count, leadership_count);
}

void LeaderBalancer::ReturnLeaderships(const ShardMap& map, const NodeReports& reports,
                                       TimePoint now, const std::set<NodeId>& suspected_nodes,
                                       std::vector<LeaderMove>& moves) {
  const std::set<ShardId> previous_shards = std::exchange(transferable_shards_, {});
  std::set<NodeId> chunk_targets;
  for (const ShardInfo* shard : map.ListShards()) {
    const NodeReport* leader_report = FindLeaderReport(reports, shard->id);
    const NodeId target = shard->nodes.front();
    const auto preferred = reports.find(target);
    if (leader_report == nullptr || preferred == reports.end() || !shard->leaving_nodes.empty() ||
        map.HasNodeFlag(target, &NodeInfo::is_slow) || suspected_nodes.contains(target) ||
        LacksChunks(preferred->second, shard->id)) {
      continue;
    }
    // A recovering node cannot reach some voter, so it might lose the election in every round.
    const RaftFollowerStatus* follower =
        FindCurrentFollower(target, *leader_report->FindReplica(shard->id));
    if (follower == nullptr || follower->is_recovering) continue;
    const bool must_wait =
        !previous_shards.contains(shard->id) ||
        (map.IsChunkShard(shard->id) && now < congestion_time_ + kGradualReturnPeriod &&
         (!HasSpareCapacity(target, now) || !chunk_targets.insert(target).second));
    if (must_wait) {
      transferable_shards_.insert(shard->id);
    } else {
      moves.push_back({leader_report->node, {shard->id, target}});
    }
  }
}

}  // namespace hivefs
