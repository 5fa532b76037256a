#include "rpc/shard_router.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "async/notifier.h"
#include "async/wait.h"
#include "base/mutex.h"
#include "protocol/chunk_layout.h"
#include "rpc/shard_map_cache.h"

namespace hivefs {
namespace {

// For this long after a failed call, a node is tried only if another node names it as the leader.
constexpr Duration kFailureRetention = 2s;
// Any replica will do for some calls, so they avoid a failed node for longer.
constexpr Duration kReplicaFailureRetention = 20s;
// Such a call then asks a second replica too.
constexpr Duration kReplicaHedgeDelay = 150ms;
constexpr int kImmediateRetryCount = 2;
constexpr Duration kSlowNodePollInterval = 250ms;
constexpr Duration kSlowNodeTimeout = 500ms;  // Enough for the transfer of a leadership.

// Stays short for as long as an election takes, and then grows to limit the load of an outage.
Duration ComputeRetryDelay(Duration failure_duration) {
  const Duration limit = failure_duration < 5s ? 48ms : 400ms;
  const Duration half = std::clamp<Duration>(failure_duration, 4ms, limit) / 2;
  return half + Duration(GenerateRandom() % half.count());
}

class CachingShardRouter final : public ShardRouter {
 public:
  CachingShardRouter(RpcEndpoint& endpoint, ShardMap map,
                     std::vector<std::string> configured_addresses, bool keeps_splits)
      : endpoint_(endpoint),
        map_cache_(endpoint, std::move(map), std::move(configured_addresses), keeps_splits) {}

  RpcEndpoint& GetEndpoint() override { return endpoint_; }
  std::shared_ptr<const ShardMap> GetShardMap() override { return map_cache_.GetMap(); }
  bool IsCurrentMap(const ShardMap* map) override { return map_cache_.IsCurrentMap(map); }
  void UpdateShardMap(ShardMap map) override { map_cache_.UpdateMap(std::move(map)); }
  Future<Unit> WaitForMapAfter(uint64_t version) override {
    return map_cache_.WaitForMapAfter(version);
  }

  TimePoint GetLastRetryTime(ShardId shard) override {
    const auto map = GetShardMap();
    const ShardInfo* info = map->FindShard(shard);
    const MutexLock lock(mutex_);
    if (!shard || info == nullptr) return last_retry_time_;
    TimePoint retry_time = routes_[shard].retry_time;
    for (const NodeId node : info->nodes) {
      if (const auto failure = failure_times_.find(node); failure != failure_times_.end())
        retry_time = std::max(retry_time, std::min(failure->second, last_retry_time_));
    }
    return retry_time;
  }

  TimePoint GetElectedLeaderReplyTime(ShardId shard) override {
    const MutexLock lock(mutex_);
    return routes_[shard].elected_leader_reply_time;
  }

  Task<Result<Buffer>> CallRaw(ShardId shard, Method method, BufferList request, TimePoint deadline,
                               InterruptFlag interrupt,
                               std::function<BufferList()> encode_retry) override {
    Status last_error(ErrorCode::kTimeout, "no reply");
    Task<Result<Buffer>> call = method.is_any_replica
                                    ? CallAnyReplica(shard, method, std::move(request), &last_error)
                                    : CallLeader(shard, method, std::move(request), &last_error,
                                                 std::move(interrupt), std::move(encode_retry));
    if (deadline == kNoDeadline) co_return co_await call;
    if (auto reply = co_await AwaitUntil(deadline, std::move(call))) co_return *std::move(reply);
    co_return MakeError(ErrorCode::kTimeout, "{} on shard {} timed out: {}", method.name, shard,
                        last_error.message());
  }

 private:
  struct Route {
    NodeId node;                    // The presumed leader, if any.
    size_t next_replica_index = 0;  // Where the search for a leader continues.
    uint64_t map_version = 0;       // Of the last selection.
    // The last node that answered a call after another had failed, and the number of such calls.
    std::pair<NodeId, uint64_t> found_leader;
    TimePoint elected_leader_reply_time = TimePoint::min();
    TimePoint retry_time = TimePoint::min();
  };
  struct Target {
    NodeId node;
    std::string address;
  };

  Task<Result<Buffer>> CallLeader(ShardId shard, Method method, BufferList request,
                                  Status* last_error, InterruptFlag interrupt,
                                  std::function<BufferList()> encode_retry) {
    bool may_be_executed = false;
    TimePoint first_failure_time;
    absl::flat_hash_set<NodeId> refusing_nodes;
    Duration slow_node_timeout = kSlowNodeTimeout;
    for (int64_t failure_count = 0;; ++failure_count) {
      bool is_redirected = false;
      if (Result<Target> target = SelectTarget(shard); target.ok()) {
        if (!may_be_executed) HIVEFS_CO_TRY(BeginCommit(interrupt));
        if (failure_count > 0 && encode_retry) request = encode_retry();
        Task<Result<Buffer>> call =
            endpoint_.CallRaw(std::move(target->address), shard, method, request);
        Result<Buffer> reply = co_await (
            method.retries_on_slow_node
                ? AbandonOnSlowNode(std::move(call), shard, target->node, slow_node_timeout)
                : std::move(call));
        if (reply.ok() && failure_count > 0 && !method.is_any_replica)
          RecordFoundLeader(shard, target->node);
        if (reply.ok()) co_return reply;
        // One node may have an expired credential, a wrong clock or another version. Its refusal is
        // final when it is selected again: as the named leader, or because all replicas failed.
        const bool tries_other_nodes =
            IsConnectionRefusal(reply.status()) &&
            (refusing_nodes.insert(target->node).second || MayElectSuccessor(shard, target->node));
        const bool is_final = !IsRetryableCallError(reply.status()) && !tries_other_nodes;
        may_be_executed = may_be_executed || reply.status().code() == ErrorCode::kOutcomeUnknown;
        if (is_final || !may_be_executed) EndCommit(interrupt);
        if (is_final) co_return reply;
        // Two nodes may name each other, so only every second redirect is followed at once.
        const bool was_redirected =
            last_error->code() == ErrorCode::kNotLeader && last_error->detail() != 0;
        *last_error = reply.status();
        is_redirected = RecordFailure(shard, target->node, *last_error) && !was_redirected;
      } else if (target.status().code() == ErrorCode::kShardSplit) {
        co_return target.status();
      } else {
        *last_error = target.status();
      }
      if (failure_count == 0) first_failure_time = GetTime();
      if (failure_count < kImmediateRetryCount || is_redirected) continue;
      RecordRetry(shard);
      map_cache_.RequestRefresh();
      co_await SleepFor(ComputeRetryDelay(GetTime() - first_failure_time));
    }
  }

  // The other replicas refuse a revoked leader too, but name it until their election timeout. True
  // if the map revokes credentials of `node`, and another replica of `shard` may still answer.
  bool MayElectSuccessor(ShardId shard, NodeId node) {
    const auto map = GetShardMap();
    const ShardInfo* info = map->FindShard(shard);
    const Identity identity{Role::kNode, map->GetNodeName(node)};
    if (info == nullptr || !map->revocation_times.contains(identity.GetRevocationKey()))
      return false;
    const MutexLock lock(mutex_);
    for (const NodeId other : info->nodes) {
      if (other != node && !HasFailedRecently(other)) return true;
    }
    return false;
  }

  // Asks random replicas, and a further one whenever the last has failed or is late. A replica that
  // cannot answer leaves the call to CallLeader, as does the lack of other replicas.
  Task<Result<Buffer>> CallAnyReplica(ShardId shard, Method method, BufferList request,
                                      Status* last_error) {
    std::optional<Result<Buffer>> outcome;
    bool needs_leader = false;
    Notifier call_ended;
    TaskScope calls;
    const auto call_replica = [&](Target target) -> Task<> {
      Result<Buffer> reply = co_await endpoint_.CallRaw(target.address, shard, method, request);
      if (!IsRetryableCallError(reply.status()) && !IsConnectionRefusal(reply.status())) {
        outcome = std::move(reply);
      } else if (reply.status().code() == ErrorCode::kNotLeader) {
        needs_leader = true;
      }
      call_ended.NotifyAll();
    };
    for (const Target& target : ShuffleReplicas(shard)) {
      const Future<> ended = call_ended.Wait();
      calls.Spawn(call_replica(target));
      co_await AwaitFor(kReplicaHedgeDelay, ended);
      if (outcome || needs_leader) break;
      const MutexLock lock(mutex_);
      avoided_replicas_[target.node] = GetTime() + kReplicaFailureRetention;
      if (calls.size() > 1) break;
    }
    if (!outcome) {
      calls.Spawn([&]() -> Task<> {
        outcome = co_await CallLeader(shard, method, request, last_error, nullptr, nullptr);
        call_ended.NotifyAll();
      });
    }
    while (!outcome) co_await call_ended.Wait();
    co_return *std::move(outcome);
  }

  // Returns the replicas of `shard` in a random order, with those that have failed recently last.
  std::vector<Target> ShuffleReplicas(ShardId shard) {
    const auto map = GetShardMap();
    const ShardInfo* info = map->FindShard(shard);
    if (info == nullptr) return {};
    std::array<std::vector<Target>, 2> targets;  // The second are avoided.
    const MutexLock lock(mutex_);
    for (const NodeId id : info->nodes) {
      const NodeInfo* node = map->FindNode(id);
      if (node == nullptr || IsMarkedNode(*node)) continue;
      std::vector<Target>& list = targets[GetTime() < avoided_replicas_[id] ? 1 : 0];
      list.push_back({id, node->address});
      std::swap(list.back(), list[GenerateRandom() % list.size()]);
    }
    std::ranges::move(targets[1], std::back_inserter(targets[0]));
    return std::move(targets[0]);
  }

  // Fails once `node` has been marked as slow for `timeout`, which then doubles, because the node
  // may be unable to transfer its leadership. Fails sooner if another call finds its successor.
  Task<Result<Buffer>> AbandonOnSlowNode(Task<Result<Buffer>> call, ShardId shard, NodeId node,
                                         Duration& timeout) {
    const auto is_replaceable = [&] {
      const auto map = GetShardMap();
      const ShardInfo* info = map->FindShard(shard);
      return map->HasNodeFlag(node, &NodeInfo::is_slow) && info != nullptr &&
             info->nodes.size() > 1;
    };
    const auto has_successor = [&, initial_count = GetFoundLeader(shard).second] {
      const auto [leader, count] = GetFoundLeader(shard);
      return count != initial_count && leader != node;
    };
    const Promise<Result<Buffer>> outcome;
    TaskScope scope;
    scope.Spawn([&]() -> Task<> { outcome.SetValue(co_await call); });
    scope.Spawn([&]() -> Task<> {
      co_await SleepFor(kSlowNodePollInterval);
      while (!is_replaceable()) co_await SleepFor(kSlowNodePollInterval);
      for (const TimePoint deadline = GetTime() + timeout;
           GetTime() < deadline && !has_successor();)
        co_await SleepFor(kSlowNodePollInterval);
      timeout *= 2;
      outcome.SetValue(MakeError(ErrorCode::kOutcomeUnknown, "node {} is slow", node));
    });
    co_return co_await outcome.GetFuture();
  }

  void RecordRetry(ShardId shard) {
    const MutexLock lock(mutex_);
    last_retry_time_ = routes_[shard].retry_time = GetTime();
  }

  void RecordFoundLeader(ShardId shard, NodeId node) {
    const MutexLock lock(mutex_);
    auto& [leader, count] = routes_[shard].found_leader;
    leader = node;
    ++count;
  }

  std::pair<NodeId, uint64_t> GetFoundLeader(ShardId shard) {
    const MutexLock lock(mutex_);
    return routes_[shard].found_leader;
  }

  Result<Target> SelectTarget(ShardId shard) {
    const auto map = GetShardMap();
    const ShardInfo* info = map->FindShard(shard);
    if (info == nullptr) {
      return MakeError(ErrorCode::kShardSplit, "version {} of the shard map has no shard {}",
                       map->version, shard);
    }
    const MutexLock lock(mutex_);
    Route& route = routes_[shard];
    const NodeInfo* node = map->FindNode(route.node);
    // A stopping node has probably transferred its leadership. A redirect can still name it.
    const bool is_new_map = std::exchange(route.map_version, map->version) != map->version;
    if (node == nullptr || (is_new_map && node->is_stopping)) {
      route.node = SelectNextNode(*map, info->nodes, route.next_replica_index);
      node = map->FindNode(route.node);
    }
    if (node != nullptr) return Target{node->id, node->address};
    return MakeError(ErrorCode::kUnavailable,
                     "version {} of the shard map has no node for shard {}", map->version, shard);
  }

  // Advances `index` past the next node that is not stopping and has not failed recently, or by one
  // if there is none.
  NodeId SelectNextNode(const ShardMap& map, const std::vector<NodeId>& nodes, size_t& index) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (nodes.empty()) return {};
    for (size_t count = 0; count < nodes.size(); ++count) {
      const NodeId node = nodes[index++ % nodes.size()];
      if (!HasFailedRecently(node) && !map.HasNodeFlag(node, &NodeInfo::is_stopping)) return node;
    }
    return nodes[index++ % nodes.size()];
  }

  bool HasFailedRecently(NodeId node) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto entry = failure_times_.find(node);
    return entry != failure_times_.end() && GetTime() < entry->second + kFailureRetention;
  }

  // Returns true if `error` names a leader that is presumably reachable.
  bool RecordFailure(ShardId shard, NodeId node, const Status& error) {
    const auto map = GetShardMap();
    const MutexLock lock(mutex_);
    NodeId leader;
    if (error.code() == ErrorCode::kNotLeader) {
      failure_times_.erase(node);
      leader = {static_cast<uint32_t>(error.detail())};
    } else {
      failure_times_[node] = GetTime();
    }
    Route& route = routes_[shard];
    // A concurrent call may already have found a better node.
    if (route.node == node || !route.node) route.node = leader;
    if (leader == node) route.elected_leader_reply_time = GetTime();
    if (!leader || leader == node) return false;
    const ShardInfo* info = map->FindShard(shard);
    if (info == nullptr || std::ranges::count(info->nodes, leader) == 0)
      map_cache_.RequestRefresh(node);
    return map->FindNode(leader) != nullptr && !HasFailedRecently(leader);
  }

  RpcEndpoint& endpoint_;
  Mutex mutex_;
  TimePoint last_retry_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  absl::flat_hash_map<ShardId, Route> routes_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<NodeId, TimePoint> failure_times_ ABSL_GUARDED_BY(mutex_);
  std::map<NodeId, TimePoint> avoided_replicas_ ABSL_GUARDED_BY(mutex_);  // Until that time.
  ShardMapCache map_cache_;
};

}  // namespace

std::unique_ptr<ShardRouter> ShardRouter::Create(RpcEndpoint& endpoint, ShardMap initial_map,
                                                 bool keeps_splits) {
  return std::make_unique<CachingShardRouter>(endpoint, std::move(initial_map),
                                              std::vector<std::string>(), keeps_splits);
}

Task<Result<std::unique_ptr<ShardRouter>>> ShardRouter::Connect(RpcEndpoint& endpoint,
                                                                std::vector<std::string> addresses,
                                                                TimePoint deadline,
                                                                Status* minority_error) {
  if (addresses.empty())
    co_return Status(ErrorCode::kInvalidArgument, "no node address is configured");
  ShardMap map =
      HIVEFS_CO_TRY(co_await FetchShardMap(endpoint, addresses, deadline, minority_error));
  co_return std::make_unique<CachingShardRouter>(endpoint, std::move(map), std::move(addresses),
                                                 /*keeps_splits=*/false);
}

}  // namespace hivefs
