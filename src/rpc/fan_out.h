#pragma once

// One request to many shards or nodes at once.

#include <map>
#include <vector>

#include "async/wait.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Calls the leader of each of `shards`, and returns the results in their order.
template <typename Request>
auto CallShards(ShardRouter& router, const std::vector<ShardInfo>& shards, const Request& request,
                TimePoint deadline = kNoDeadline) {
  std::vector<Task<Result<typename Request::Reply>>> calls;
  calls.reserve(shards.size());
  for (const ShardInfo& shard : shards) calls.push_back(router.Call(shard.id, request, deadline));
  return AwaitAll(std::move(calls));
}

// Returns the values of `results`, or the first error.
template <typename Value>
Result<std::vector<Value>> CollectValues(std::vector<Result<Value>> results) {
  std::vector<Value> values;
  values.reserve(results.size());
  for (Result<Value>& result : results) values.push_back(HIVEFS_TRY(std::move(result)));
  return values;
}

// Calls the process of `node` once.
template <typename Request>
Task<Result<typename Request::Reply>> CallNode(RpcEndpoint& endpoint, NodeInfo node,
                                               Request request, TimePoint deadline) {
  auto reply = co_await AwaitUntil(deadline, endpoint.Call(node.address, ShardId{}, request));
  if (reply) co_return *std::move(reply);
  co_return MakeError(ErrorCode::kTimeout, "{} at {} did not answer {} in time", node.name,
                      node.address, Request::kMethod.name);
}

inline std::string DescribeOtherNode(const ShardMap& map, const NodeInfo& expected, NodeId actual) {
  return fmt::format("its address {} leads to another node, {}", expected.address,
                     map.GetNodeName(actual));
}

// Fails as a call to a node that is down, unless `actual` is the node whose address was called.
inline Status CheckAnsweringNode(const NodeInfo& expected, NodeId actual) {
  if (actual == expected.id) return {};
  return MakeError(ErrorCode::kUnavailable, "the address {} of {} leads to node {}",
                   expected.address, expected.name, actual);
}

// Calls each of `nodes` once, and returns the results in their order.
template <typename Request>
auto CallNodes(RpcEndpoint& endpoint, const std::vector<NodeInfo>& nodes, const Request& request,
               TimePoint deadline = kNoDeadline) {
  std::vector<Task<Result<typename Request::Reply>>> calls;
  calls.reserve(nodes.size());
  for (const NodeInfo& node : nodes) calls.push_back(CallNode(endpoint, node, request, deadline));
  return AwaitAll(std::move(calls));
}

// Asks all nodes, and returns whether `router` has adopted the map of one.
inline Task<bool> FetchNewestShardMap(ShardRouter& router, Duration timeout) {
  const auto map = router.GetShardMap();
  std::vector<Result<ShardMap>> replies = co_await CallNodes(
      router.GetEndpoint(), map->nodes, GetShardMapRequest{}, GetTime() + timeout);
  const uint64_t previous_version = router.GetShardMap()->version;
  for (Result<ShardMap>& reply : replies) {
    if (reply.ok()) router.UpdateShardMap(*std::move(reply));
  }
  co_return router.GetShardMap()->version != previous_version;
}

}  // namespace hivefs
