#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "async/interrupt.h"
#include "protocol/shard_map.h"
#include "rpc/endpoint.h"

namespace hivefs {

// Caches the shard map and sends requests to shard leaders. Usable from any loop.
class ShardRouter {
 public:
  // The map of a restored control group can lack splits for which nodes have cloned replicas. So a
  // node passes `keeps_splits`, which adds the splits of the cached map to each newer one.
  static std::unique_ptr<ShardRouter> Create(RpcEndpoint& endpoint, ShardMap initial_map,
                                             bool keeps_splits = false);
  // Fetches the map from any of `addresses`. An error names each address and its failure.
  // A majority of `addresses` must answer, because a revoked node hides its revocation. With
  // `minority_error`, one answer suffices, and the error for a missing majority is stored there.
  // The router keeps a control connection to every node, and follows the map also while it is idle.
  static Task<Result<std::unique_ptr<ShardRouter>>> Connect(RpcEndpoint& endpoint,
                                                            std::vector<std::string> addresses,
                                                            TimePoint deadline,
                                                            Status* minority_error = nullptr);
  virtual ~ShardRouter() = default;

  virtual RpcEndpoint& GetEndpoint() = 0;
  virtual std::shared_ptr<const ShardMap> GetShardMap() = 0;
  // True if GetShardMap would return `map`. It takes no lock, so loops do not contend.
  virtual bool IsCurrentMap(const ShardMap* map) { return GetShardMap().get() == map; }
  // Has no effect unless `map` is newer than the cached one.
  virtual void UpdateShardMap(ShardMap map) = 0;
  // Completes once the map's version exceeds `version`. Only the latest waiter is notified.
  virtual Future<Unit> WaitForMapAfter(uint64_t version) = 0;
  // When a call was last repeated because it had not reached a leader. Unless `shard` is 0, the
  // calls of other shards count only up to the last failure of one of its nodes.
  virtual TimePoint GetLastRetryTime(ShardId shard) = 0;
  // When a node last answered that it is the elected leader of `shard`, but does not serve yet.
  virtual TimePoint GetElectedLeaderReplyTime(ShardId shard) = 0;

  // Each retry sends the result of `encode_retry` instead of `request`, unless that is empty.
  virtual Task<Result<Buffer>> CallRaw(ShardId shard, Method method, BufferList request,
                                       TimePoint deadline, InterruptFlag interrupt,
                                       std::function<BufferList()> encode_retry) = 0;

  // Calls the leader of `shard`. It follows redirects, refreshes the map, and retries on
  // kNotLeader, kUnavailable and kOutcomeUnknown, so `request` must be idempotent. At `deadline` it
  // fails with kTimeout and names the last error. `request` is encoded before this returns.
  // It fails with kShardSplit, and an unknown outcome, once the map lacks `shard`.
  //
  // `interrupt` can cancel the call only while no node may have executed the request. After an
  // error reply it can cancel the caller again, so such a reply must mean that the request has no
  // effect.
  template <typename Request>
  Task<Result<typename Request::Reply>> Call(ShardId shard, const Request& request,
                                             TimePoint deadline = kNoDeadline,
                                             InterruptFlag interrupt = nullptr) {
    return RpcEndpoint::DecodeReply<typename Request::Reply>(
        CallRaw(shard, Request::kMethod, EncodeToBuffers(request), deadline, std::move(interrupt),
                nullptr));
  }

  // Like Call, for a request that changes over time: `get_request` runs before each attempt.
  template <typename Function, typename Request = std::decay_t<std::invoke_result_t<Function>>>
  Task<Result<typename Request::Reply>> CallWithUpdates(ShardId shard, Function get_request,
                                                        TimePoint deadline) {
    const auto encode = [get_request] { return EncodeToBuffers(get_request()); };
    return RpcEndpoint::DecodeReply<typename Request::Reply>(
        CallRaw(shard, Request::kMethod, encode(), deadline, nullptr, encode));
  }
};

}  // namespace hivefs
