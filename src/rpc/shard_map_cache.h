#pragma once

#include <atomic>

#include "async/task_scope.h"
#include "base/mutex.h"
#include "protocol/shard_map.h"
#include "rpc/endpoint.h"

namespace hivefs {

// A process's copy of the shard map. Thread-safe.
//
// A client, which is any process but a node, stays connected and subscribed to all nodes. A node
// sends its version when that changes and when a client subscribes, and the client fetches the map
// until it has that version. So an idle client learns of new and revoked nodes without polling.
class ShardMapCache {
 public:
  // `configured_addresses` remain sources of the map after all nodes of `map` have been replaced.
  // Only a client has them; a node gets the map from the control group.
  ShardMapCache(RpcEndpoint& endpoint, ShardMap map, std::vector<std::string> configured_addresses,
                bool keeps_splits);

  std::shared_ptr<const ShardMap> GetMap() const;
  bool IsCurrentMap(const ShardMap* map) const { return map == current_map_; }
  // Has no effect unless `map` is newer.
  void UpdateMap(ShardMap map);
  // See ShardRouter::WaitForMapAfter.
  Future<Unit> WaitForMapAfter(uint64_t version);

  // Fetches the map in the background at a limited rate, first from `source` if that is known, and
  // then from random nodes until it has `min_version`.
  void RequestRefresh(NodeId source = {}, uint64_t min_version = 0);

 private:
  bool IsClient() const { return !configured_addresses_.empty(); }
  void UpdateEndpoint() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns nullopt if no fetch is due.
  std::optional<std::string> TakeRefreshAddress();
  Task<> RefreshMap();

  RpcEndpoint& endpoint_;
  const bool keeps_splits_;  // See ShardRouter::Create.
  const std::vector<std::string> configured_addresses_;
  mutable Mutex mutex_;
  std::shared_ptr<const ShardMap> map_ ABSL_GUARDED_BY(mutex_);
  std::atomic<const ShardMap*> current_map_ = map_.get();
  bool is_refreshing_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<NodeId> requested_source_ ABSL_GUARDED_BY(mutex_);
  uint64_t min_version_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<Promise<Unit>> map_waiter_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<HandlerRegistration> registration_;
  TaskScope tasks_;
};

// Asks all `addresses`, with staggered starts, until one answers or all have refused. The answer of
// a node counts only if a majority of `addresses` answers too, and knows of no revocation of its
// credential. See ShardRouter::Connect for `minority_error`.
Task<Result<ShardMap>> FetchShardMap(RpcEndpoint& endpoint, std::vector<std::string> addresses,
                                     TimePoint deadline, Status* minority_error);

}  // namespace hivefs
