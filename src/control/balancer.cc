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
    std::ranges::sort(nodes_, {},
                      [this](NodeId node) { return std::pair(placer_.GetHolderLoad(node), node); });
    for (auto source = nodes_.rbegin(); source != nodes_.rend(); ++source) {
      const HolderMove move = SelectMove(*source);
      if (move.shard == nullptr || placer_.HasMoveLimit(move.target)) continue;
      placer_.MoveReplica(*move.shard, *source, move.target);
      return true;
    }
    return false;
  }

 private:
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
        if (load > max_load || load >= best_load || !placer_.CanMoveHolder(*shard, source, target))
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

}  // namespace hivefs
