#include "control/balancer.h"

#include <algorithm>

#include "control/capacity_tracker.h"

namespace hivefs {
namespace {

struct HolderMove {
  ShardInfo* shard = nullptr;
  NodeId target;
};

class Balancer {
 public:
  Balancer(const ShardMap& map, std::span<ShardInfo> shards, Placer& placer)
      : placer_(placer), nodes_(placer.candidates().begin(), placer.candidates().end()) {
    for (ShardInfo& shard : shards) {
      for (const NodeId node : GetHolderNodes(map, shard)) held_shards_[node].push_back(&shard);
    }
  }

  // A source whose best target has reached its limit waits for the next plan, because a worse
  // target would have to pass the shard on.
  bool StartNextMove() {
    SortNodes();
    for (auto source = nodes_.rbegin(); source != nodes_.rend(); ++source) {
      const HolderMove move = SelectMove(*source);
      if (move.shard == nullptr || placer_.HasMoveLimit(move.target)) continue;
      placer_.MoveReplica(*move.shard, *source, move.target);
      return true;
    }
    return false;
  }

  const ShardInfo* SelectShardToDivide(double tolerance) {
    SortNodes();
    if (std::ranges::any_of(nodes_,
                            [this](NodeId node) { return SelectMove(node).shard != nullptr; }))
      return nullptr;
    const NodeId source = nodes_.back();
    const double source_load = placer_.GetHolderLoad(source);
    std::vector<ShardInfo*>& shards = held_shards_[source];
    std::ranges::sort(shards, {}, [](const ShardInfo* shard) {
      return std::pair(shard->range_end - shard->range_begin, shard->id);
    });
    for (const NodeId target : nodes_) {
      const double target_load = placer_.GetHolderLoad(target);
      if (target_load >= source_load * (1 - tolerance)) break;
      for (const ShardInfo* shard : shards) {
        if (!placer_.CanSucceedHolder(*shard, source, target)) continue;
        // A shard this small would have moved if `target` had the space that its load implies.
        const double added_load =
            placer_.GetHolderLoad(target, shard->range_end - shard->range_begin) - target_load;
        if (added_load < source_load * tolerance / 4) break;
        return shard;
      }
    }
    return nullptr;
  }

 private:
  void SortNodes() {
    std::ranges::sort(nodes_, {},
                      [this](NodeId node) { return std::pair(placer_.GetHolderLoad(node), node); });
  }

  // Returns the move that leaves the lowest load on its target, or none.
  HolderMove SelectMove(NodeId source) {
    HolderMove best_move;
    const double source_load = placer_.GetHolderLoad(source);
    double best_load = source_load;
    for (ShardInfo* shard : held_shards_[source]) {
      if (!shard->leaving_nodes.empty()) continue;
      const int64_t prefix_count = shard->range_end - shard->range_begin;
      // Capacities are only known within kCapacityTolerance, so a smaller gain would not justify
      // a copy of the shard. Among small shards, half of one is enough.
      const double max_load =
          std::max(source_load * (1 - kCapacityTolerance),
                   (source_load + placer_.GetHolderLoad(source, -prefix_count)) / 2);
      for (const NodeId target : nodes_) {
        if (placer_.GetHolderLoad(target) >= best_load) break;
        const double load = placer_.GetHolderLoad(target, prefix_count);
        if (load > max_load || load >= best_load || placer_.IsSlowTarget(target) ||
            !placer_.CanSucceedHolder(*shard, source, target) ||
            !placer_.HasSpaceToBalance(*shard, source, target))
          continue;
        best_load = load;
        best_move = {shard, target};
      }
    }
    return best_move;
  }

  Placer& placer_;
  std::vector<NodeId> nodes_;  // By ascending load.
  // As of the start of the plan. A shard that has moved since then has a leaving node.
  std::map<NodeId, std::vector<ShardInfo*>> held_shards_;
};

}  // namespace

bool BalanceHolders(const ShardMap& map, std::span<ShardInfo> shards, Placer& placer) {
  Balancer balancer(map, shards, placer);
  bool has_started_move = false;
  while (balancer.StartNextMove()) has_started_move = true;
  return has_started_move;
}

const ShardInfo* SelectShardToDivide(const ShardMap& map, std::span<ShardInfo> shards,
                                     Placer& placer, double tolerance) {
  return Balancer(map, shards, placer).SelectShardToDivide(tolerance);
}

}  // namespace hivefs
