#pragma once

// Requests to chunk shards that continue after kShardSplit.

#include "protocol/shard_split.h"
#include "rpc/fan_out.h"

namespace hivefs {

// A node can answer kShardSplit before the caller's router has the map with that split.
inline constexpr Duration kSplitRetryDelay = 20ms;

// Repeats `operation`, which must read the router's map anew, while it fails with kShardSplit.
template <typename Operation>
std::invoke_result_t<Operation> RepeatAfterSplit(Operation operation) {
  while (true) {
    auto result = co_await operation();
    if (result.status().code() != ErrorCode::kShardSplit) co_return result;
    co_await SleepFor(kSplitRetryDelay);
  }
}

// Calls the leader of each of `shards`, or those of its descendants once it is split, and returns
// the replies by shard or the first error. `request` must be idempotent.
template <typename Request>
Task<Result<std::map<ShardId, typename Request::Reply>>> CallShardsOrDescendants(
    ShardRouter& router, std::vector<ShardInfo> shards, Request request) {
  std::map<ShardId, typename Request::Reply> replies;
  const auto call_shard = [&](ShardId shard) -> Task<Status> {
    auto reply = co_await router.Call(shard, request);
    if (reply.status().code() != ErrorCode::kShardSplit) {
      replies[shard] = HIVEFS_CO_TRY(std::move(reply));
      co_return Status();
    }
    co_await SleepFor(kSplitRetryDelay);
    const auto map = router.GetShardMap();
    const std::span<const ShardInfo> successors = FindOverlappingShards(*map, shard);
    if (successors.empty()) co_return reply.status();
    std::vector<ShardInfo> next_shards(successors.begin(), successors.end());
    replies.merge(
        HIVEFS_CO_TRY(co_await CallShardsOrDescendants(router, std::move(next_shards), request)));
    co_return Status();
  };
  std::vector<Task<Status>> calls;
  calls.reserve(shards.size());
  for (const ShardInfo& shard : shards) calls.push_back(call_shard(shard.id));
  for (const Status& outcome : co_await AwaitAll(std::move(calls))) HIVEFS_CO_TRY(outcome);
  co_return replies;
}

}  // namespace hivefs
