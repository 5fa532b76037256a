#include "protocol/chunk_admin.h"

#include <algorithm>

#include "protocol/shard_split.h"
#include "protocol/voter_roles.h"

namespace hivefs {

std::vector<NodeId> GetHolderNodes(const ShardMap& map, const ShardInfo& shard) {
  if (shard.positions) return shard.nodes;
  // Rendezvous hashing: replacing one node changes at most one holder, and a split changes none.
  const auto get_score = [&shard](NodeId node) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    uint64_t score = (uint64_t{GetOriginalShard(shard.id).value} << 32) | node.value;
    for (int round = 0; round < 3; ++round) score = (score ^ (score >> 29)) * kMultiplier;
    return score;
  };
  const std::span<const NodeId> base_voters = GetBaseVoters(map, shard);
  std::vector<NodeId> holders(base_voters.begin(), base_voters.end());
  while (holders.size() > map.replica_count) {
    holders.erase(std::ranges::min_element(holders, {}, get_score));
  }
  return holders;
}

}  // namespace hivefs
