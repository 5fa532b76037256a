#include "rpc/shard_map_cache.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "protocol/shard_map_validation.h"
#include "protocol/shard_split.h"

namespace hivefs {
namespace {

constexpr Duration kMapRefreshInterval = 300ms;
constexpr Duration kMapFetchStagger = 100ms;
constexpr Duration kRevocationFetchTimeout = 3s;

struct ShardMapVersionRequest {
  static constexpr Method kMethod{"host.ShardMapVersion"};
  using Reply = EmptyReply;
  uint64_t version = 0;
};

Task<Result<ShardMap>> FetchFirstMap(RpcEndpoint& endpoint, std::vector<std::string> addresses,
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
        if (!IsRetryableCallError(map.status())) {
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

using RevocationTimes = std::map<std::string, Timestamp>;

// Adds to `times` the revocations that a majority of `addresses` knows. If fewer answer, it adds
// theirs and fails, with the code of a refusal if no retry can succeed.
Task<Status> CollectRevocations(RpcEndpoint& endpoint, std::vector<std::string> addresses,
                                RevocationTimes* times) {
  std::vector<std::string> missing_addresses = addresses;
  std::vector<Status> refusals;
  size_t finished_count = 0;
  const auto has_majority = [&] { return 2 * missing_addresses.size() < addresses.size(); };
  const Promise<Unit> finished;
  TaskScope tasks;
  for (const std::string& address : addresses) {
    tasks.Spawn([&]() -> Task<> {
      const Result<ShardMap> map = co_await endpoint.Call(address, ShardId{}, GetShardMapRequest{});
      if (map.ok()) {
        for (const auto& [key, time] : map->revocation_times)
          (*times)[key] = std::max((*times)[key], time);
        std::erase(missing_addresses, address);
      } else if (IsConnectionRefusal(map.status())) {
        refusals.push_back(map.status());
      }
      if (++finished_count == addresses.size() || has_majority()) finished.SetValue();
    });
  }
  co_await AwaitFor(kRevocationFetchTimeout, finished.GetFuture());
  if (has_majority()) co_return Status();
  if (2 * refusals.size() >= addresses.size()) co_return refusals.front();
  co_return MakeError(
      ErrorCode::kUnavailable,
      "only {} of the {} configured nodes answer, so they may be revoked ones; start "
      "{}, or update `nodes` in the configuration if they have left the pool",
      addresses.size() - missing_addresses.size(), addresses.size(),
      fmt::join(missing_addresses, ", "));
}

}  // namespace

ShardMapCache::ShardMapCache(RpcEndpoint& endpoint, ShardMap map,
                             std::vector<std::string> configured_addresses, bool keeps_splits)
    : endpoint_(endpoint),
      keeps_splits_(keeps_splits),
      configured_addresses_(std::move(configured_addresses)),
      map_(std::make_shared<const ShardMap>(std::move(map))) {
  registration_ = endpoint_.Serve<ShardMapVersionRequest>(
      ShardId{},
      [this](const Identity& caller, ShardMapVersionRequest request) -> Task<Result<EmptyReply>> {
        const auto cached = GetMap();
        if (request.version > cached->version) {
          const auto sender = std::ranges::find(cached->nodes, caller.name, &NodeInfo::name);
          RequestRefresh(sender == cached->nodes.end() ? NodeId{} : sender->id, request.version);
        }
        co_return EmptyReply{};
      });
  if (IsClient()) endpoint_.SubscribeToNodes();
  UpdateEndpoint();
}

std::shared_ptr<const ShardMap> ShardMapCache::GetMap() const {
  const MutexLock lock(mutex_);
  return map_;
}

void ShardMapCache::UpdateMap(ShardMap map) {
  const MutexLock lock(mutex_);
  if (map.version <= map_->version || IsForkedShardMap(*map_, map)) return;
  if (const Status status = ValidateNextShardMap(*map_, map); !status.ok()) {
    spdlog::error("ignoring a shard map: {}", status.message());
    return;
  }
  if (keeps_splits_) AddMissingSplits(*map_, map);
  const auto previous = std::exchange(map_, std::make_shared<const ShardMap>(std::move(map)));
  current_map_ = map_.get();
  UpdateEndpoint();
  if (const auto waiter = std::exchange(map_waiter_, std::nullopt)) waiter->SetValue();
  if (!IsClient()) return;
  for (const NodeInfo& node : previous->nodes) {
    if (std::ranges::count(map_->nodes, node.address, &NodeInfo::address) == 0) {
      endpoint_.StopKeepingConnected(node.address);
    }
  }
}

Future<Unit> ShardMapCache::WaitForMapAfter(uint64_t version) {
  const MutexLock lock(mutex_);
  return map_->version > version ? MakeReadyFuture(Unit{}) : map_waiter_.emplace().GetFuture();
}

void ShardMapCache::RequestRefresh(NodeId source, uint64_t min_version) {
  const MutexLock lock(mutex_);
  if (source || !requested_source_) requested_source_ = source;
  min_version_ = std::max(min_version_, min_version);
  if (!std::exchange(is_refreshing_, true))
    std::ignore = tasks_.Submit([this] { return RefreshMap(); });
}

void ShardMapCache::UpdateEndpoint() {
  std::vector<std::string> addresses;
  std::ranges::transform(map_->nodes, std::back_inserter(addresses), &NodeInfo::address);
  endpoint_.SetNodeAddresses(std::move(addresses));
  endpoint_.SetRevocationTimes(map_->revocation_times);
  endpoint_.SetRequiredLevels(map_->GetLevels());
  endpoint_.SetLastNodeId(map_->last_node_id, map_->control_shard.nodes.size() == 1);
  endpoint_.PublishToHosts(ShardMapVersionRequest::kMethod,
                           EncodeToBuffers(ShardMapVersionRequest{map_->version}));
  if (!IsClient()) return;
  for (const NodeInfo& node : map_->nodes) endpoint_.KeepConnected(node.address);
}

std::optional<std::string> ShardMapCache::TakeRefreshAddress() {
  const MutexLock lock(mutex_);
  const std::optional<NodeId> source = std::exchange(requested_source_, std::nullopt);
  is_refreshing_ = source.has_value() || map_->version < min_version_;
  if (!is_refreshing_) return std::nullopt;
  if (const NodeInfo* node = map_->FindNode(source.value_or(NodeId{}))) return node->address;
  std::vector<std::string> addresses = configured_addresses_;
  for (const NodeInfo& node : map_->nodes) addresses.push_back(node.address);
  return addresses.empty() ? "" : addresses[GenerateRandom() % addresses.size()];
}

Task<> ShardMapCache::RefreshMap() {
  while (const std::optional<std::string> address = TakeRefreshAddress()) {
    // A silent node does not delay the next fetch.
    tasks_.Spawn([this, address = *address]() -> Task<> {
      auto map = co_await AwaitFor(10s, endpoint_.Call(address, ShardId{}, GetShardMapRequest{}));
      if (map && map->ok()) UpdateMap(**std::move(map));
    });
    co_await SleepFor(kMapRefreshInterval);
  }
}

Task<Result<ShardMap>> FetchShardMap(RpcEndpoint& endpoint, std::vector<std::string> addresses,
                                     TimePoint deadline, Status* minority_error) {
  // A repeated address counts once toward the majority.
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  ShardMap map = HIVEFS_CO_TRY(co_await FetchFirstMap(endpoint, addresses, deadline));
  // A revoked node could list any nodes, so only a majority of the configured ones is evidence.
  RevocationTimes times;
  Status majority = co_await CollectRevocations(endpoint, addresses, &times);
  if (minority_error != nullptr) *minority_error = std::exchange(majority, {});
  while (majority.code() == ErrorCode::kUnavailable && GetTime() < deadline) {
    co_await SleepFor(2 * kMapFetchStagger);
    majority = co_await CollectRevocations(endpoint, addresses, &times);
  }
  HIVEFS_CO_TRY(majority);
  // The configured nodes may have been removed before a revocation.
  std::vector<std::string> node_addresses;
  std::ranges::transform(map.nodes, std::back_inserter(node_addresses), &NodeInfo::address);
  if (!std::ranges::is_permutation(addresses, node_addresses))
    std::ignore = co_await CollectRevocations(endpoint, node_addresses, &times);
  if (times.empty()) co_return map;
  endpoint.SetRevocationTimes(std::move(times));
  co_return co_await FetchFirstMap(endpoint, addresses,
                                   std::max(deadline, GetTime() + kRevocationFetchTimeout));
}

}  // namespace hivefs
