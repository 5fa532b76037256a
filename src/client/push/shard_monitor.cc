#include "client/push/shard_monitor.h"

#include "async/wait.h"
#include "protocol/chunk.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

// A probe is an empty request, which waits for no upload credits. Overload or an election can
// exceed the first timeout, so that one counts only if calls to the shard's nodes fail too.
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kConnectedProbeTimeout = 5s;
// The first entry of an elected leader can wait behind other entries on a slow link.
constexpr Duration kElectedLeaderTimeout = 20s;
constexpr Duration kNodeProbeInterval = 100ms;
// Calls to a silent node fail only once in each connection timeout.
constexpr Duration kMaxRetryAge = 10s;

}  // namespace

template <typename Request>
Task<> ShardMonitor::RunProbe(ShardId shard) {
  // A slow batch has called each of its chunk shards. One shard's election must not make all hosts
  // probe the others too, because a probe costs a read barrier.
  const ShardId retried_shard = std::is_same_v<Request, LookupChunksRequest> ? shard : ShardId{};
  if (router_.GetLastRetryTime(retried_shard) + kMaxRetryAge < GetTime()) co_return;
  if (!probed_shards_.insert(shard).second) co_return;
  TaskScope verdict;
  verdict.Spawn([&]() -> Task<> {
    for (const TimePoint deadline = GetTime() + kElectedLeaderTimeout; GetTime() < deadline;) {
      const TimePoint start_time = GetTime();
      if (co_await AwaitFor(kConnectedProbeTimeout, WaitForMajorityLoss(shard)) ||
          router_.GetElectedLeaderReplyTime(shard) < start_time) {
        break;
      }
    }
    unavailable_shards_.insert(shard);
    on_changed_();
  });
  // An error is an answer too.
  std::ignore = co_await router_.Call(shard, Request{});
  verdict.CancelAll();
  probed_shards_.erase(shard);
  if (unavailable_shards_.erase(shard) > 0) on_changed_();
}

Task<> ShardMonitor::WaitForMajorityLoss(ShardId shard) {
  const TimePoint min_time = GetTime() + kProbeTimeout;
  while (true) {
    co_await SleepFor(kNodeProbeInterval);
    const bool has_majority = co_await ProbeNodes(shard, /*needs_majority=*/true);
    if (!has_majority && GetTime() >= min_time) co_return;
  }
}

// Only the endpoint's failure detector tells a silent node from a slow one, so this has no timeout.
Task<bool> ShardMonitor::ProbeNodes(ShardId shard, bool needs_majority) {
  const auto map = router_.GetShardMap();
  const ShardInfo* info = map->FindShard(shard);
  if (info == nullptr) co_return true;  // It was split, so its probe is about to end.
  const auto& nodes = info->nodes;
  const size_t min_count = needs_majority ? (nodes.size() / 2) + 1 : 1;
  size_t answer_count = 0;
  size_t failure_count = 0;
  const Promise<bool> result;
  TaskScope probes;
  for (const NodeId node : nodes) {
    probes.Spawn([&, node]() -> Task<> {
      // The process itself refuses the request, whatever the state of its shards.
      const auto reply = co_await router_.GetEndpoint().Call(map->FindNode(node)->address,
                                                             ShardId{}, InspectInodesRequest{});
      const ErrorCode code = reply.status().code();
      if (code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown) {
        if (++failure_count + min_count > nodes.size()) result.SetValue(false);
      } else if (++answer_count == min_count) {
        result.SetValue(true);
      }
    });
  }
  co_return co_await result.GetFuture();
}

Task<bool> ShardMonitor::IsHiveReachable() {
  const ShardId shard = router_.GetShardMap()->GetMetadataShard(kRootInode).id;
  co_return (co_await AwaitFor(kConnectedProbeTimeout, ProbeNodes(shard, /*needs_majority=*/false)))
      .value_or(false);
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
