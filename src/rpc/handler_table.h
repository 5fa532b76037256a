#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/mutex.h"
#include "rpc/connection.h"
#include "rpc/endpoint.h"

namespace hivefs {

// A process's request handlers. Thread-safe.
class RpcHandlerTable : public std::enable_shared_from_this<RpcHandlerTable> {
 public:
  // Installs `function` on the calling loop, in place of any handler of `shard` and `method`.
  std::unique_ptr<HandlerRegistration> AddHandler(ShardId shard, Method method,
                                                  RpcEndpoint::RawHandler function);
  // Starts the handler of `frame` on its loop, or answers with a refusal.
  void DispatchRequest(RpcConnection& connection, IncomingRpcFrame frame);

 private:
  struct Handler;
  class Registration;
  using Key = std::pair<ShardId, uint32_t>;

  Result<std::shared_ptr<Handler>> FindHandler(const Key& key, const Identity& caller);

  SharedMutex mutex_;
  absl::flat_hash_map<Key, std::shared_ptr<Handler>> handlers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
