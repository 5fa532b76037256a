#include "audit/container_search.h"

#include <set>

#include "protocol/chunk_admin.h"
#include "rpc/fan_out.h"

namespace hivefs::audit {
namespace {

constexpr Duration kStatisticsTimeout = 5s;
// A member of an erasure-coded shard can decode a chunk only after the others have found theirs.
constexpr int kSearchRoundCount = 2;

Task<Result<bool>> HasUnsearchedContainers(RpcEndpoint& endpoint, NodeInfo node) {
  const ChunkNodeStatistics statistics = HIVEFS_CO_TRY(co_await CallNode(
      endpoint, node, GetChunkNodeStatisticsRequest{}, GetTime() + kStatisticsTimeout));
  co_return statistics.has_unverified_containers.has_value();
}

// Returns whether the node had containers to search. Release 0.4.0 reports none, and so receives no
// SearchContainersRequest.
Task<Result<bool>> SearchNode(RpcEndpoint& endpoint, NodeInfo node) {
  if (!HIVEFS_CO_TRY(co_await HasUnsearchedContainers(endpoint, node))) co_return false;
  HIVEFS_CO_TRY(co_await CallNode(endpoint, node, SearchContainersRequest{}, kNoDeadline));
  co_return true;
}

template <auto kCall>
Task<std::vector<Result<bool>>> CallEachNode(RpcEndpoint& endpoint, const ShardMap& map) {
  std::vector<Task<Result<bool>>> calls;
  calls.reserve(map.nodes.size());
  for (const NodeInfo& node : map.nodes) calls.push_back(kCall(endpoint, node));
  return AwaitAll(std::move(calls));
}

}  // namespace

Task<UnsearchedNodes> ListUnsearchedNodes(ShardRouter& router) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  const auto replies = co_await CallEachNode<HasUnsearchedContainers>(router.GetEndpoint(), *map);
  UnsearchedNodes nodes;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].ok() || *replies[index])
      nodes[map->nodes[index].id] = replies[index].status().message();
  }
  co_return nodes;
}

Task<bool> SearchContainers(ShardRouter& router, UnsearchedNodes& nodes) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  bool has_searched = false;
  for (int round = 0; round < kSearchRoundCount; ++round) {
    const auto replies = co_await CallEachNode<SearchNode>(router.GetEndpoint(), *map);
    for (size_t index = 0; index < replies.size(); ++index) {
      const NodeId node = map->nodes[index].id;
      const Result<bool>& reply = replies[index];
      if (reply.ok()) {
        // Compaction may have searched the last container of a listed node during the audit.
        has_searched |= nodes.erase(node) != 0 || *reply;
      } else {
        nodes[node] = reply.status().WithContext("its containers are not searched").message();
      }
    }
  }
  co_return has_searched;
}

void MarkUnsearchedChunks(const ShardMap& map, const UnsearchedNodes& nodes,
                          AuditFindings& findings) {
  std::set<ChunkHash> unsearched_hashes;
  for (const ChunkHash& hash : findings.missing_hashes) {
    for (const auto& [node, error] : nodes) {
      if (!map.GetChunkShard(hash).HasReplicaOn(node)) continue;
      findings.AddUncheckedNode({node, error});
      unsearched_hashes.insert(hash);
    }
  }
  const auto is_unsearched = [&](const ChunkHash& hash) {
    return unsearched_hashes.contains(hash);
  };
  findings.missing_chunks -= std::erase_if(findings.missing_hashes, is_unsearched);
  findings.unchecked_chunks += unsearched_hashes.size();
  std::ranges::copy(unsearched_hashes, std::back_inserter(findings.unreachable_hashes));
  std::erase_if(findings.chunk_problems, [&](const ChunkProblem& problem) {
    return problem.is_data_lost && is_unsearched(problem.hash);
  });
}

}  // namespace hivefs::audit
