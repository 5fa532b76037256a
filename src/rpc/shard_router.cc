#include "rpc/shard_router.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "async/wait.h"

namespace hivefs {
namespace {

// For this long after a failed call, a node is tried only if another node names it as the leader.
constexpr Duration kFailureRetention = 2s;
constexpr Duration kMapRefreshInterval = 500ms;
constexpr Duration kMapFetchStagger = 100ms;
constexpr int kImmediateRetryCount = 2;

bool IsRetryable(const Status& status) {
  return status.code() == ErrorCode::kNotLeader || status.code() == ErrorCode::kUnavailable ||
         status.code() == ErrorCode::kOutcomeUnknown;
}

// Stays short for as long as an election takes, and then grows to limit the load of an outage.
Duration ComputeRetryDelay(Duration failure_duration) {
  const Duration limit = failure_duration < 5s ? 48ms : 400ms;
  const Duration half = std::clamp<Duration>(failure_duration, 4ms, limit) / 2;
  return half + Duration(GenerateRandom() % half.count());
}

class CachingShardRouter final : public ShardRouter {
 public:
  CachingShardRouter(RpcEndpoint& endpoint, ShardMap map)
      : endpoint_(endpoint), map_(std::make_shared<const ShardMap>(std::move(map))) {}

  RpcEndpoint& GetEndpoint() override { return endpoint_; }

  std::shared_ptr<const ShardMap> GetShardMap() override {
    const std::lock_guard lock(mutex_);
    return map_;
  }

  void UpdateShardMap(ShardMap map) override {
    const std::lock_guard lock(mutex_);
    if (map.version <= map_->version) return;
    const auto previous = std::exchange(map_, std::make_shared<const ShardMap>(std::move(map)));
    if (!keeps_nodes_connected_) return;
    for (const NodeInfo& node : previous->nodes) {
      if (std::ranges::count(map_->nodes, node.address, &NodeInfo::address) == 0) {
        endpoint_.StopKeepingConnected(node.address);
      }
    }
    for (const NodeInfo& node : map_->nodes) endpoint_.KeepConnected(node.address);
  }

  void KeepNodesConnected() override {
    const std::lock_guard lock(mutex_);
    if (std::exchange(keeps_nodes_connected_, true)) return;
    for (const NodeInfo& node : map_->nodes) endpoint_.KeepConnected(node.address);
  }

  Task<Result<Buffer>> CallRaw(ShardId shard, Method method, BufferList request,
                               TimePoint deadline) override {
    Status last_error(ErrorCode::kTimeout, "no reply");
    Task<Result<Buffer>> call = CallLeader(shard, method, std::move(request), &last_error);
    if (deadline == kNoDeadline) co_return co_await call;
    if (auto reply = co_await AwaitUntil(deadline, std::move(call))) co_return *std::move(reply);
    co_return MakeError(ErrorCode::kTimeout, "{} on shard {} timed out: {}", method.name, shard,
                        last_error.message());
  }

 private:
  struct Route {
    NodeId node;                    // The presumed leader, if any.
    size_t next_replica_index = 0;  // Where the search for a leader continues.
  };
  struct Target {
    NodeId node;
    std::string address;
  };

  Task<Result<Buffer>> CallLeader(ShardId shard, Method method, BufferList request,
                                  Status* last_error) {
    TimePoint first_failure_time;
    for (int64_t failure_count = 0;; ++failure_count) {
      bool is_redirected = false;
      if (Result<Target> target = SelectTarget(shard); target.ok()) {
        Result<Buffer> reply =
            co_await endpoint_.CallRaw(std::move(target->address), shard, method, request);
        if (!IsRetryable(reply.status())) co_return reply;
        // Two nodes may name each other, so only every second redirect is followed at once.
        const bool was_redirected =
            last_error->code() == ErrorCode::kNotLeader && last_error->detail() != 0;
        *last_error = reply.status();
        is_redirected = RecordFailure(shard, target->node, *last_error) && !was_redirected;
      } else {
        *last_error = target.status();
      }
      if (failure_count == 0) first_failure_time = GetTime();
      if (failure_count < kImmediateRetryCount || is_redirected) continue;
      ScheduleMapRefresh(NodeId{});
      co_await SleepFor(ComputeRetryDelay(GetTime() - first_failure_time));
    }
  }

  Result<Target> SelectTarget(ShardId shard) {
    const std::lock_guard lock(mutex_);
    Route& route = routes_[shard];
    const NodeInfo* node = map_->FindNode(route.node);
    if (node == nullptr) {
      const ShardInfo* info = map_->FindShard(shard);
      if (info != nullptr) route.node = SelectNextNode(info->nodes, route.next_replica_index);
      node = map_->FindNode(route.node);
    }
    if (node != nullptr) return Target{node->id, node->address};
    return MakeError(ErrorCode::kUnavailable,
                     "version {} of the shard map has no node for shard {}", map_->version, shard);
  }

  // Advances `index` past the next node that has not failed recently, or by one if all have.
  // Requires mutex_.
  NodeId SelectNextNode(const std::vector<NodeId>& nodes, size_t& index) const {
    if (nodes.empty()) return {};
    for (size_t count = 0; count < nodes.size(); ++count) {
      const NodeId node = nodes[index++ % nodes.size()];
      if (!HasFailedRecently(node)) return node;
    }
    return nodes[index++ % nodes.size()];
  }

  // Requires mutex_.
  bool HasFailedRecently(NodeId node) const {
    const auto entry = failure_times_.find(node);
    return entry != failure_times_.end() && GetTime() < entry->second + kFailureRetention;
  }

  // Returns true if `error` names a leader that is presumably reachable.
  bool RecordFailure(ShardId shard, NodeId node, const Status& error) {
    NodeId leader;
    {
      const std::lock_guard lock(mutex_);
      if (error.code() == ErrorCode::kNotLeader) {
        failure_times_.erase(node);
        leader = {static_cast<uint32_t>(error.detail())};
      } else {
        failure_times_[node] = GetTime();
      }
      Route& route = routes_[shard];
      // A concurrent call may already have found a better node.
      if (route.node == node || !route.node) route.node = leader;
      if (!leader || leader == node) return false;
      if (map_->FindNode(leader) != nullptr) return !HasFailedRecently(leader);
    }
    ScheduleMapRefresh(node);
    return false;
  }

  // Fetches the map from `source`, or from any node if that is 0, at a limited rate.
  void ScheduleMapRefresh(NodeId source) {
    const std::lock_guard lock(mutex_);
    if (GetTime() < next_refresh_time_) return;
    next_refresh_time_ = GetTime() + kMapRefreshInterval;
    if (!source) {
      std::vector<NodeId> nodes(map_->nodes.size());
      std::ranges::transform(map_->nodes, nodes.begin(), &NodeInfo::id);
      size_t index = static_cast<uint32_t>(GenerateRandom());
      source = SelectNextNode(nodes, index);
    }
    const NodeInfo* node = map_->FindNode(source);
    if (node == nullptr) return;
    std::ignore = tasks_.Submit([this, address = node->address]() -> Task<> {
      auto map = co_await AwaitFor(10s, endpoint_.Call(address, ShardId{}, GetShardMapRequest{}));
      if (map && map->ok()) UpdateShardMap(**std::move(map));
    });
  }

  RpcEndpoint& endpoint_;
  std::mutex mutex_;
  std::shared_ptr<const ShardMap> map_;
  absl::flat_hash_map<ShardId, Route> routes_;
  absl::flat_hash_map<NodeId, TimePoint> failure_times_;
  TimePoint next_refresh_time_ = TimePoint::min();
  bool keeps_nodes_connected_ = false;
  TaskScope tasks_;
};

// Asks all `addresses`, with staggered starts, until one answers or all have refused.
Task<Result<ShardMap>> FetchShardMap(RpcEndpoint& endpoint, std::vector<std::string> addresses,
                                     TimePoint deadline) {
  const size_t count = addresses.size();
  std::vector<std::string> errors(count);
  size_t refusal_count = 0;
  ErrorCode error_code = ErrorCode::kUnavailable;
  const Promise<std::optional<ShardMap>> outcome;
  const size_t rotation = GenerateRandom() % count;
  TaskScope tasks;
  for (size_t index = 0; index < count; ++index) {
    errors[index] = addresses[index] + ": no response";
    tasks.Spawn([&, index]() -> Task<> {
      co_await SleepFor(kMapFetchStagger * ((index + rotation) % count));
      while (true) {
        auto map = co_await endpoint.Call(addresses[index], ShardId{}, GetShardMapRequest{});
        if (map.ok()) co_return outcome.SetValue(*std::move(map));
        const bool names_address =
            map.status().message().find(addresses[index]) != std::string::npos;
        errors[index] =
            (names_address ? map.status() : map.status().WithContext(addresses[index])).message();
        if (!IsRetryable(map.status())) {
          error_code = map.status().code();
          if (++refusal_count == count) outcome.SetValue(std::nullopt);
          co_return;
        }
        co_await SleepFor(2 * kMapFetchStagger);
      }
    });
  }
  auto map = (co_await AwaitUntil(deadline, outcome.GetFuture())).value_or(std::nullopt);
  if (map) co_return *std::move(map);
  co_return MakeError(error_code, "cannot reach the pool: {}", fmt::join(errors, "; "));
}

}  // namespace

std::unique_ptr<ShardRouter> ShardRouter::Create(RpcEndpoint& endpoint, ShardMap initial_map) {
  return std::make_unique<CachingShardRouter>(endpoint, std::move(initial_map));
}

Task<Result<std::unique_ptr<ShardRouter>>> ShardRouter::Connect(RpcEndpoint& endpoint,
                                                                std::vector<std::string> addresses,
                                                                TimePoint deadline) {
  if (addresses.empty())
    co_return Status(ErrorCode::kInvalidArgument, "no node address is configured");
  ShardMap map = HIVEFS_CO_TRY(co_await FetchShardMap(endpoint, std::move(addresses), deadline));
  co_return Create(endpoint, std::move(map));
}

}  // namespace hivefs
