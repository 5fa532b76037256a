#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "chunk_store/attachment_store.h"

namespace hivefs {

class ChunkShard;

// What keeps one shard's records in the containers alive. It exists from recovery until the shard
// is forgotten, also while no replica is open.
struct ShardContainerState {
  ContainerUsageMap usage;
  StagedCopyMap staged;
};

// The chunk shards of one node, which run on different loops. Thread-safe.
class ChunkShardRegistry {
 public:
  // Registers `id` if it is unknown.
  std::shared_ptr<ShardContainerState> GetContainerState(ShardId id);
  // For a replica that opens. It also takes over the staged copies in `range` from its closed
  // parent, and from any ancestor or descendant that recovered records name.
  std::shared_ptr<ShardContainerState> ClaimContainerState(ShardId id, PrefixRange range);
  void AttachShard(ShardId id, ChunkShard& shard, TaskScope& scope);
  void DetachShard(ShardId id);
  // Turns the records of a detached shard into garbage.
  void ForgetShard(ShardId id, ContainerTable& containers);
  // Forgets the shards that only recovered records have named.
  void ForgetUnopenedShards();
  std::vector<ShardId> ListShards() const;
  // Groups `records` by the shard whose range has their hash, and omits those that have none. A
  // record's header may name an ancestor or a descendant of that shard.
  std::map<ShardId, std::vector<ScannedRecord>> GroupRecords(
      std::span<const ScannedRecord> records) const;

  // Runs the coroutine `function` with the shard, on its loop. The result is nullopt if the shard
  // is detached before the function returns.
  template <typename Function,
            typename Value = typename std::invoke_result_t<Function, ChunkShard&>::Value>
  Future<std::optional<Value>> RunOnShard(ShardId id, Function function) {
    const Promise<std::optional<Value>> promise;
    auto report_cancellation = absl::MakeCleanup([promise] { promise.SetValue(std::nullopt); });
    const MutexLock lock(mutex_);
    const auto entry = entries_.find(id);
    if (entry == entries_.end() || entry->second.shard == nullptr) return promise.GetFuture();
    std::ignore = entry->second.scope->Submit(
        [promise, function = std::move(function), shard = entry->second.shard,
         guard = std::move(report_cancellation)]() mutable -> Task<> {
          promise.SetValue(co_await function(*shard));
        });
    return promise.GetFuture();
  }

  // The same for all shards concurrently, in shard order.
  template <typename Function,
            typename Value = typename std::invoke_result_t<Function, ChunkShard&>::Value>
  Task<std::vector<std::optional<Value>>> RunOnAllShards(Function function) {
    std::vector<Future<std::optional<Value>>> futures;
    for (const ShardId id : ListShards()) futures.push_back(RunOnShard(id, function));
    std::vector<std::optional<Value>> results;
    results.reserve(futures.size());
    for (const auto& future : futures) results.push_back(co_await future);
    co_return results;
  }

 private:
  struct Entry {
    std::shared_ptr<ShardContainerState> state = std::make_shared<ShardContainerState>();
    ChunkShard* shard = nullptr;
    TaskScope* scope = nullptr;
    PrefixRange range;  // Empty until the shard opens.
    bool was_opened = false;
  };

  mutable Mutex mutex_;
  std::map<ShardId, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
