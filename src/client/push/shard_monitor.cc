#include "client/push/shard_monitor.h"

#include "async/wait.h"
#include "protocol/chunk.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

// Longer than an election. A probe is an empty request, which waits for no upload credits.
constexpr Duration kProbeTimeout = 1s;
// Calls to a silent node fail only once in each connection timeout.
constexpr Duration kMaxRetryAge = 10s;

}  // namespace

template <typename Request>
Task<> ShardMonitor::RunProbe(ShardId shard) {
  if (router_.GetLastRetryTime() + kMaxRetryAge < GetTime()) co_return;
  if (!probed_shards_.insert(shard).second) co_return;
  if (!co_await AwaitFor(kProbeTimeout, router_.Call(shard, Request{}))) {
    unavailable_shards_.insert(shard);
    on_changed_();
    // An error is an answer too.
    std::ignore = co_await router_.Call(shard, Request{});
    unavailable_shards_.erase(shard);
    on_changed_();
  }
  probed_shards_.erase(shard);
}

void ShardMonitor::ProbeMetadataShard(ShardId shard) {
  scope_.Spawn(RunProbe<InspectInodesRequest>(shard));
}

void ShardMonitor::ProbeChunkShard(const ChunkHash& hash) {
  scope_.Spawn(RunProbe<LookupChunksRequest>(router_.GetShardMap()->GetChunkShard(hash).id));
}

bool ShardMonitor::IsChunkShardUnavailable(const ChunkHash& hash) const {
  return HasUnavailableShards() && IsUnavailable(router_.GetShardMap()->GetChunkShard(hash).id);
}

}  // namespace hivefs
