#include "admin/mirror/mirror_losses.h"

#include "admin/mirror/pool_tree.h"
#include "async/wait.h"
#include "chunking/hash.h"
#include "protocol/chunk_layout.h"
#include "raft/types.h"

namespace hivefs {
namespace {

// Replicas that have just started or stored chunks are complete within this time. Otherwise the run
// offers all chunks, which costs only time.
constexpr Duration kCompletionTimeout = 10s;
constexpr Duration kLossPollInterval = 100ms;
// Each accepted loss raises ShardMap::last_node_id, by at least this much the first time. That also
// covers a shard that went back in time on all of its nodes, and so has counted no loss.
constexpr uint32_t kMinLastNodeIdAfterLoss = 4096;

// True if enough replicas of each chunk shard are complete to read all of its chunks.
bool HasCompleteReplicas(const PoolStatus& status) {
  const int64_t required_count = std::max(GetErasureCode(status.map).data_count, 1U);
  return std::ranges::all_of(status.map.chunk_shards, [&](const ShardInfo& shard) {
    return std::ranges::count_if(status.reports, [&](const auto& report) {
             const ChunkShardStatistics* replica = report.second.FindChunkShard(shard.id);
             return replica != nullptr && replica->is_complete;
           }) >= required_count;
  });
}

}  // namespace

uint64_t ComputeLossDigest(const PoolStatus& status) {
  std::vector<uint64_t> losses;
  if (status.map.last_node_id.value >= kMinLastNodeIdAfterLoss)
    losses.push_back(status.map.last_node_id.value);
  for (const ShardInfo* shard : status.map.ListShards()) {
    const NodeReport* leader = FindLeaderReport(status.reports, shard->id);
    const uint64_t term = leader == nullptr ? 0 : leader->FindReplica(shard->id)->term;
    if (term >= kRaftTermsPerDataLoss)
      losses.insert(losses.end(), {shard->id.value, term / kRaftTermsPerDataLoss});
  }
  if (losses.empty()) return kNoLossDigest;
  return std::bit_cast<std::array<uint64_t, 4>>(ComputeChunkHash(EncodeToString(losses))).front();
}

Task<Result<MirrorLosses>> SurveyMirrorLosses(ShardRouter& mirror) {
  for (const TimePoint start_time = GetTime();; co_await SleepFor(kLossPollInterval)) {
    const PoolStatus status = co_await CollectNodeReports(mirror);
    if (!status.leaderless_shards.empty()) {
      if (GetTime() < start_time + kMirrorCallTimeout) continue;
      co_return MakeError(ErrorCode::kUnavailable, "shard {} of the mirror has no leader",
                          status.leaderless_shards.front());
    }
    const bool has_lost_chunks = status.totals.unrepairable_count > 0;
    const bool has_all_chunks = !has_lost_chunks && HasCompleteReplicas(status);
    if (has_all_chunks || has_lost_chunks || GetTime() >= start_time + kCompletionTimeout)
      co_return MirrorLosses{ComputeLossDigest(status), has_all_chunks};
  }
}

}  // namespace hivefs
