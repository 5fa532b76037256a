#include "control/placer.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <tuple>

#include "control/racks.h"
#include "node_status/node_space.h"
#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

// Five voters, at most two in a rack, survive the loss of a rack and restart without one node.
constexpr size_t kPreferredVoterCount = 5;
constexpr int64_t kMaxVotersPerRack = 2;

bool Contains(std::span<const NodeId> nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

size_t FindVoterIndex(const ShardInfo& shard, NodeId node) {
  return std::ranges::find(shard.nodes, node) - shard.nodes.begin();
}

NodeId GetVoter(const ShardInfo& shard, size_t index) {
  return index < shard.nodes.size() ? shard.nodes[index] : NodeId{};
}

// The number of voters that `shard` should have if only `nodes` can hold them.
size_t SelectVoterCount(const ShardMap& map, const ShardInfo& shard,
                        const std::set<NodeId>& nodes) {
  if (shard.positions) return map.erasure_code->GetFragmentCount();
  if (map.replica_count == 1 && map.IsChunkShard(shard.id)) return 1;
  const std::vector<size_t> rack_sizes = CountNodesPerRack(map, {nodes.begin(), nodes.end()});
  const auto survives_rack_loss = [&](size_t voter_count) {
    size_t placeable_count = 0;
    for (const size_t size : rack_sizes) placeable_count += std::min(size, (voter_count - 1) / 2);
    return placeable_count >= voter_count;
  };
  const size_t base_count = std::min(nodes.size(), GetMaxBaseVoterCount(map, shard));
  const size_t full_count = std::min(nodes.size(), kPreferredVoterCount);
  // Extra voters must not make a shard depend on one rack, as five would on racks of 3+1+1 nodes.
  const bool has_extra_voters =
      survives_rack_loss(full_count) ||
      (full_count == kPreferredVoterCount && !survives_rack_loss(base_count));
  return has_extra_voters ? full_count : base_count;
}

}  // namespace

Placer::Placer(const ShardMap& map, std::span<ShardInfo> shards, std::set<NodeId> candidates,
               const PlacementConditions& conditions)
    : map_(map),
      shards_(shards),
      candidates_(std::move(candidates)),
      excluded_targets_(conditions.low_first_disk_nodes),
      max_move_count_(conditions.max_move_count_per_node),
      voter_count_(SelectVoterCount(map, shards.front(), candidates_)),
      max_base_count_(GetMaxBaseVoterCount(map, shards.front())),
      max_base_count_per_rack_(shards.front().positions ? map.erasure_code->parity_count : 1),
      is_weighted_(map.IsChunkShard(shards.front().id)),
      space_(conditions.space) {
  if (map.IsChunkShard(shards.front().id)) {
    long_slow_nodes_ = conditions.long_slow_nodes;
    marked_nodes_ = conditions.marked_nodes;
  }
  std::map<std::string, NodeId> first_nodes;
  for (const NodeInfo& node : map.nodes) {
    racks_[node.id] =
        node.rack.empty() ? node.id : first_nodes.emplace(node.rack, node.id).first->second;
    // A capacity of 0 must not divide by zero.
    weights_[node.id].writable_bytes =
        static_cast<double>(GetWritableBytes(node.capacity_bytes.value_or(0)) + 1);
    if (!node.capacity_bytes && candidates_.contains(node.id)) is_weighted_ = false;
  }
  for (const ShardInfo& shard : shards_) CountReplicas(shard, 1);
}

void Placer::AssignReplicas() {
  for (const size_t count : {std::min(voter_count_, max_base_count_), voter_count_}) {
    for (ShardInfo& shard : shards_) AddVoters(shard, count);
    while (StartRebalanceMove()) {
      for (ShardInfo& shard : shards_) {
        if (!std::exchange(shard.leaving_nodes, {}).empty()) AddVoters(shard, count);
      }
      move_counts_.clear();
    }
  }
}

void Placer::ResizeGroups() {
  for (ShardInfo& shard : shards_) {
    while (shard.nodes.size() > voter_count_) RemoveExtraVoter(shard, shard.nodes.back());
    GrowGroup(shard);
  }
}

void Placer::RegrowGroup(ShardInfo& shard) {
  if (!IsBaseIndex(shard.nodes.size()) && shard.leaving_nodes.empty() && HasOnlyCandidates(shard))
    GrowGroup(shard);
}

void Placer::GrowGroup(ShardInfo& shard) {
  const size_t old_count = shard.nodes.size();
  // A second voter alone would tolerate no failure, and add one that stops the shard.
  if (old_count >= voter_count_ || voter_count_ == 2 || HasMoveLimit(SelectNode(shard, old_count)))
    return;
  // The source of a blocked move may become a voter again.
  std::vector<NodeId> leaving_nodes = std::exchange(shard.leaving_nodes, {});
  AddVoters(shard, voter_count_);
  if (std::erase_if(leaving_nodes, [&](NodeId node) { return Contains(shard.nodes, node); }) != 0)
    shard.substitute_node = {};
  shard.leaving_nodes = std::move(leaving_nodes);
  for (const NodeId node : shard.nodes | std::views::drop(old_count)) ++move_counts_[node];
}

void Placer::EvacuateReplica(ShardInfo& shard, NodeId source, bool is_source_dead, bool is_urgent) {
  const size_t index = FindVoterIndex(shard, source);
  NodeId target = SelectNode(shard, index);
  if (!target && is_urgent) target = SelectNode(shard, index, /*margin=*/0);
  if (target) {
    const bool is_only_move =
        std::ranges::all_of(shard.leaving_nodes, [&](NodeId node) { return node == target; });
    MoveReplica(shard, source, target);
    if (is_source_dead && IsBaseIndex(index) && is_only_move) shard.substitute_node = target;
  } else if (!IsBaseIndex(index)) {
    RemoveExtraVoter(shard, source);
    RemoveRackDependentVoters(shard);
  }
}

// A group that has lost one of five voters can have two of four in one rack. ResizeGroups would
// shrink it only once all chunks of the pool have moved.
void Placer::RemoveRackDependentVoters(ShardInfo& shard) {
  ShardInfo base = shard;
  base.nodes.resize(GetBaseVoters(map_, shard).size());
  if (SurvivesRackLoss(map_, shard) || !SurvivesRackLoss(map_, base)) return;
  while (shard.nodes.size() > base.nodes.size()) RemoveExtraVoter(shard, shard.nodes.back());
}

void Placer::UndoSubstitution(ShardInfo& shard) {
  if (!shard.substitute_node) return;
  const NodeId node = shard.leaving_nodes.front();
  if (candidates_.contains(node) && !long_slow_nodes_.contains(node))
    MoveReplica(shard, shard.substitute_node, node);
}

void Placer::RelieveOverfullHolder(ShardInfo& shard, bool is_repairing) {
  if (!HasOnlyCandidates(shard) || (!is_repairing && !shard.leaving_nodes.empty())) return;
  for (const NodeId source : GetHolderNodes(map_, shard)) {
    if (!space_.IsOverfull(source) || space_.IsRepairing(source, shard.id) != is_repairing)
      continue;
    const size_t index = FindVoterIndex(shard, source);
    const NodeId target = SelectNode(shard, index);
    if (!target || (!is_repairing && WorsensRacks(shard, index, target))) continue;
    MoveReplica(shard, source, target);
    return;
  }
}

NodeId Placer::RelieveSlowMember(ShardInfo& shard, NodeId source) {
  if (!Contains(shard.nodes, source) || !HasOnlyCandidates(shard)) return {};
  const size_t index = FindVoterIndex(shard, source);
  const NodeId target = SelectNode(shard, index);
  if (!target || IsSlowTarget(target) || WorsensRacks(shard, index, target)) return {};
  const bool is_only_move = shard.leaving_nodes.empty();
  MoveReplica(shard, source, target);
  if (IsBaseIndex(index) && is_only_move) shard.substitute_node = target;
  return target;
}

bool Placer::StartRebalanceMove(bool only_for_racks) {
  std::tuple<int64_t, int64_t, bool> best_gain{0, 1, true};
  std::tuple<ShardInfo*, NodeId, NodeId> best_move;
  const int64_t min_base_count = GetMinTargetCount(0);
  const int64_t min_extra_count = GetMinTargetCount(max_base_count_);
  for (ShardInfo& shard : shards_) {
    if (!shard.leaving_nodes.empty()) continue;
    for (size_t index = 0; index < shard.nodes.size(); ++index) {
      const NodeId source = shard.nodes[index];
      const int64_t rack_cost = GetRackCost(shard, index, source);
      const bool ignores_counts = only_for_racks || (is_weighted_ && IsBaseIndex(index));
      if (rack_cost == 0 && ignores_counts) continue;
      // SelectNode is slow in a large pool, so it is skipped if no target could be good enough.
      const int64_t min_count = IsBaseIndex(index) ? min_base_count : min_extra_count;
      const int64_t max_count_gain = ignores_counts ? 0 : GetVoterCount(source, index) - min_count;
      if (std::tuple(rack_cost, max_count_gain, true) <= best_gain) continue;
      const NodeId target = SelectNode(shard, index);
      if (!target || HasMoveLimit(target)) continue;
      const int64_t count_gain = ignores_counts || IsSlowTarget(target)
                                     ? 0
                                     : GetVoterCount(source, index) - GetVoterCount(target, index);
      // A target that is an extra voter would need a successor of its own.
      const std::tuple gain{rack_cost - GetRackCost(shard, index, target), count_gain,
                            !Contains(shard.nodes, target)};
      if (gain <= best_gain) continue;
      best_gain = gain;
      best_move = {&shard, source, target};
    }
  }
  const auto [shard, source, target] = best_move;
  if (shard != nullptr) MoveReplica(*shard, source, target);
  return shard != nullptr;
}

void Placer::BalanceLeaders() {
  for (bool has_changed = true; has_changed;) {
    has_changed = false;
    for (const NodeId node : candidates_) has_changed |= ShiftLeadership(node);
  }
}

double Placer::GetHolderLoad(NodeId node, int64_t added_prefix_count) const {
  const HolderWeight& weight = weights_.at(node);
  return static_cast<double>(weight.prefix_count + added_prefix_count) / weight.writable_bytes;
}

bool Placer::CanSucceedHolder(const ShardInfo& shard, NodeId source, NodeId target) const {
  const size_t index = FindVoterIndex(shard, source);
  if (Contains(GetBaseVoters(map_, shard), target) || excluded_targets_.contains(target) ||
      WorsensRacks(shard, index, target) ||
      (!Contains(shard.nodes, target) &&
       CountExcessVoters(shard, target, source) > CountExcessVoters(shard, source, source))) {
    return false;
  }
  // With two replicas, the third base voter may become the holder instead.
  ShardInfo moved = shard;
  moved.nodes[index] = target;
  return Contains(GetHolderNodes(map_, moved), target);
}

bool Placer::HasSpaceToBalance(const ShardInfo& shard, NodeId source, NodeId target) const {
  // Writers stop when `source` is full, so a margin beyond its free space would protect nothing.
  return space_.HasSpace(target, shard.id, std::min(kMoveMargin, space_.GetFreeFraction(source)));
}

void Placer::MoveReplica(ShardInfo& shard, NodeId source, NodeId target) {
  const size_t old_count = shard.nodes.size();
  if (IsBaseIndex(FindVoterIndex(shard, source))) shard.substitute_node = {};
  CountReplicas(shard, -1);
  std::erase(shard.nodes, target);
  std::ranges::replace(shard.nodes, source, target);
  if (shard.positions) std::ranges::replace(*shard.positions, source, target);
  CountReplicas(shard, 1);
  std::erase(shard.leaving_nodes, target);
  shard.leaving_nodes.push_back(source);
  ++move_counts_[target];
  AddVoters(shard, old_count);  // `target` may have been an extra voter.
  RemoveRackDependentVoters(shard);
}

bool Placer::HasOnlyCandidates(const ShardInfo& shard) const {
  return std::ranges::all_of(shard.nodes,
                             [this](NodeId node) { return candidates_.contains(node); });
}

// A rack should have at most max_base_count_per_rack_ base voters, and an extra voter should share
// its rack with one voter at most.
int64_t Placer::GetRackCost(const ShardInfo& shard, size_t index, NodeId node) const {
  const NodeId replaced = GetVoter(shard, index);
  if (!IsBaseIndex(index)) return CountExcessVoters(shard, node, replaced);
  const int64_t peer_count = CountRackPeers(GetBaseVoters(map_, shard), node, replaced);
  return std::max<int64_t>(peer_count + 1 - max_base_count_per_rack_, 0);
}

// With two replicas, a hash selects the holders among the three base voters. So of two placements
// with one GetRackCost, only one may have both copies in the same rack.
bool Placer::WouldHoldersShareRack(const ShardInfo& shard, size_t index, NodeId node) const {
  if (map_.replica_count != 2 || shard.positions || !IsBaseIndex(index)) return false;
  ShardInfo moved = shard;
  moved.nodes.resize(std::max(index + 1, shard.nodes.size()));
  moved.nodes[index] = node;
  return !HoldersSurviveRackLoss(map_, moved);
}

bool Placer::WorsensRacks(const ShardInfo& shard, size_t index, NodeId target) const {
  const auto get_cost = [&](NodeId node) {
    return std::pair(GetRackCost(shard, index, node), WouldHoldersShareRack(shard, index, node));
  };
  return get_cost(target) > get_cost(shard.nodes[index]);
}

// The members of `voters`, other than `excluded`, in the rack of `node`.
int64_t Placer::CountRackPeers(std::span<const NodeId> voters, NodeId node, NodeId excluded) const {
  const NodeId rack = racks_.at(node);
  return std::ranges::count_if(
      voters, [&](NodeId peer) { return peer != excluded && racks_.at(peer) == rack; });
}

// The voters beyond the limit in the rack of `node`, if it succeeded `replaced`.
int64_t Placer::CountExcessVoters(const ShardInfo& shard, NodeId node, NodeId replaced) const {
  const int64_t limit = std::max(kMaxVotersPerRack, max_base_count_per_rack_);
  return std::max<int64_t>(CountRackPeers(shard.nodes, node, replaced) + 1 - limit, 0);
}

int64_t Placer::GetVoterCount(NodeId node, size_t index) {
  return IsBaseIndex(index) ? base_voter_counts_[node] : extra_voter_counts_[node];
}

// The lowest GetVoterCount of a candidate that may receive another replica in this plan.
int64_t Placer::GetMinTargetCount(size_t index) {
  int64_t min_count = INT32_MAX;
  for (const NodeId node : candidates_) {
    if (!HasMoveLimit(node)) min_count = std::min(min_count, GetVoterCount(node, index));
  }
  return min_count;
}

void Placer::CountReplicas(const ShardInfo& shard, int64_t increment) {
  space_.CountShard(map_, shard, increment);
  const std::span<const NodeId> base_voters = GetBaseVoters(map_, shard);
  for (const NodeId node : shard.nodes | std::views::drop(base_voters.size()))
    extra_voter_counts_[node] += increment;
  for (const NodeId node : base_voters) {
    base_voter_counts_[node] += increment;
    for (const NodeId peer : base_voters) shared_shard_counts_[{node, peer}] += increment;
  }
  if (!is_weighted_) return;
  for (const NodeId node : GetHolderNodes(map_, shard))
    weights_[node].prefix_count += increment * (shard.range_end - shard.range_begin);
}

// Returns the best other node for `index`, or 0. An extra voter may become a base voter. Among
// equally loaded nodes it selects the one that shares the fewest shards with the other replicas,
// so that many nodes take part in a repair.
NodeId Placer::SelectNode(const ShardInfo& shard, size_t index, double margin) {
  const NodeId replaced = GetVoter(shard, index);
  const auto peers = IsBaseIndex(index) ? GetBaseVoters(map_, shard) : std::span(shard.nodes);
  std::vector<std::tuple<int64_t, bool, int64_t, bool, double, int64_t, NodeId>> costs;
  for (const NodeId node : candidates_) {
    if (Contains(peers, node) || excluded_targets_.contains(node) ||
        (IsBaseIndex(index) ? !space_.HasSpace(node, shard.id, margin)
                            : Contains(shard.leaving_nodes, node))) {
      continue;
    }
    // If an extra voter succeeds `replaced`, the rack of `replaced` has room for the next one.
    const NodeId rack_node = Contains(shard.nodes, node) ? replaced : node;
    int64_t shared_count = 0;
    for (const NodeId peer : peers) shared_count += shared_shard_counts_[{node, peer}];
    const double load = is_weighted_ && IsBaseIndex(index)
                            ? GetHolderLoad(node, shard.range_end - shard.range_begin)
                            : static_cast<double>(GetVoterCount(node, index));
    costs.emplace_back(GetRackCost(shard, index, node), WouldHoldersShareRack(shard, index, node),
                       CountExcessVoters(shard, rack_node, replaced), IsSlowTarget(node), load,
                       shared_count, node);
  }
  return costs.empty() ? NodeId{} : std::get<NodeId>(std::ranges::min(costs));
}

// Has no effect unless `shard` can reach `voter_count`, or if it would begin to depend on one rack
// because the nodes of the others have no space.
void Placer::AddVoters(ShardInfo& shard, size_t voter_count) {
  ShardInfo grown = shard;
  while (grown.nodes.size() < voter_count) {
    const NodeId node = SelectNode(grown, grown.nodes.size());
    if (!node) return;
    grown.nodes.push_back(node);
    if (grown.positions) grown.positions->push_back(node);
  }
  if (SurvivesRackLoss(map_, shard) && !SurvivesRackLoss(map_, grown)) return;
  CountReplicas(shard, -1);
  shard = std::move(grown);
  CountReplicas(shard, 1);
}

void Placer::RemoveExtraVoter(ShardInfo& shard, NodeId node) {
  --extra_voter_counts_[node];
  std::erase(shard.nodes, node);
  shard.leaving_nodes.push_back(node);
}

// Searches breadth-first for a chain of shards along which `source` can pass one leadership to a
// node that has at least two fewer. Returns whether it applied one.
bool Placer::ShiftLeadership(NodeId source) {
  std::map<NodeId, std::vector<ShardInfo*>> led_shards;
  for (ShardInfo& shard : shards_) led_shards[shard.nodes.front()].push_back(&shard);
  std::map<NodeId, ShardInfo*> incoming_shards{{source, nullptr}};
  std::deque<NodeId> queue{source};
  while (led_shards[queue.front()].size() + 2 > led_shards[source].size()) {
    for (ShardInfo* shard : led_shards[queue.front()]) {
      for (const NodeId node : GetBaseVoters(map_, *shard)) {
        if (candidates_.contains(node) && incoming_shards.emplace(node, shard).second)
          queue.push_back(node);
      }
    }
    queue.pop_front();
    if (queue.empty()) return false;
  }
  for (NodeId node = queue.front(); node != source;) {
    std::vector<NodeId>& nodes = incoming_shards[node]->nodes;
    const auto position = std::ranges::find(nodes, node);
    std::iter_swap(nodes.begin(), position);
    node = *position;
  }
  return true;
}

}  // namespace hivefs
