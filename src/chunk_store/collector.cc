#include "chunk_store/collector.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "protocol/audit.h"

namespace hivefs {
namespace {

constexpr size_t kMergeBufferCount = 65536;
// A new metadata leader first sorts all deltas of the epoch, and a shard that gives up is retried
// only once all others have finished.
constexpr Duration kPullTimeout = 10min;

// A page is applied without yielding, so its size bounds the delay of foreground requests. But each
// page costs a commit, so those of a long epoch grow until they match the largest upload.
uint32_t GetPageChunkCount(uint64_t page_index) {
  return std::clamp<uint64_t>(64 * page_index, 512, kMaxRequestChunkCount);
}

// Uploads have several entries in flight, so a long epoch needs as many to keep up with them.
size_t GetConcurrentPageCount(uint64_t page_index) {
  return std::min<uint64_t>(1 + (page_index / 8), 8);
}

// Merges the sorted runs of all metadata shards in bounded memory.
class DeltaMerger {
 public:
  // `request` selects the epoch, the range and the first hash.
  DeltaMerger(ShardRouter& router, const PullDeltasRequest& request) : router_(router) {
    const std::shared_ptr<const ShardMap> map = router.GetShardMap();
    for (const ShardInfo& shard : map->metadata_shards) {
      sources_.push_back({.shard = shard.id, .request = request});
      sources_.back().request.max_count = static_cast<uint32_t>(std::clamp<size_t>(
          kMergeBufferCount / map->metadata_shards.size(), 64, kMaxRequestChunkCount));
    }
  }

  // Makes the sums the differences between all references as of the seal and the counts of `shard`.
  void UseRecount(ShardId shard) {
    // With equal numbers, all chunk shards share one scan of each metadata shard.
    recount_number_ = sources_.front().request.epoch;
    sources_.push_back({.shard = shard, .request = sources_.front().request});
  }

  // Fills `deltas` and `last_hash`.
  Task<Status> FillPage(DeliverDeltasCommand& page, uint32_t max_count) {
    for (uint32_t count = 0; count < max_count; ++count) {
      while (!IsFirstSumFinal()) {
        if (sources_.empty()) {
          page.last_hash.reset();
          co_return Status();
        }
        HIVEFS_CO_TRY(co_await PullSources());
      }
      const auto [hash, delta] = *sums_.begin();
      sums_.erase(sums_.begin());
      if (delta != 0) page.deltas.push_back({.hash = hash, .delta = delta});
      page.last_hash = hash;
    }
    co_return Status();
  }

 private:
  struct Source {
    ShardId shard;
    PullDeltasRequest request;
    std::optional<ChunkHash> previous_after_hash;
    bool is_end = false;
  };

  bool IsFirstSumFinal() const {
    return !sums_.empty() && (sources_.empty() || sums_.begin()->first <= final_hash_);
  }

  // Keeps at most two replies of each source in sums_.
  Task<Status> PullSources() {
    std::vector<Task<Status>> pulls;
    for (Source& source : sources_) {
      if (source.previous_after_hash <= final_hash_) pulls.push_back(PullSource(source));
    }
    HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(pulls)));
    std::erase_if(sources_, [](const Source& source) { return source.is_end; });
    if (sources_.empty()) co_return Status();
    final_hash_ = sources_.front().request.after_hash;
    for (const Source& source : sources_)
      final_hash_ = std::min(final_hash_, source.request.after_hash);
    co_return Status();
  }

  Task<Result<PullDeltasReply>> FetchPage(const Source& source) {
    const TimePoint deadline = GetTime() + kPullTimeout;
    if (!recount_number_) co_return co_await router_.Call(source.shard, source.request, deadline);
    if (!router_.GetShardMap()->IsChunkShard(source.shard)) {
      // The first request scans the whole shard.
      const PullRecountRequest request{*recount_number_, RecountKind::kReferences, source.request};
      co_return co_await router_.Call(source.shard, request);
    }
    const ListChunkIndexRequest request{source.request.after_hash, source.request.max_count};
    const ListChunkIndexReply page =
        HIVEFS_CO_TRY(co_await router_.Call(source.shard, request, deadline));
    PullDeltasReply reply{.is_end = page.is_end};
    for (const auto& [hash, entry] : page.entries)
      reply.deltas.push_back({hash, -entry.reference_count});
    co_return reply;
  }

  Task<Status> PullSource(Source& source) {
    const PullDeltasReply reply = HIVEFS_CO_TRY(co_await FetchPage(source));
    for (const auto& [hash, delta] : reply.deltas) sums_[hash] += delta;
    source.is_end = reply.is_end;
    if (!reply.deltas.empty()) {
      source.previous_after_hash =
          std::exchange(source.request.after_hash, reply.deltas.back().hash);
    }
    co_return Status();
  }

  ShardRouter& router_;
  std::optional<uint64_t> recount_number_;
  std::vector<Source> sources_;  // Those with more deltas.
  absl::btree_map<ChunkHash, int64_t> sums_;
  std::optional<ChunkHash> final_hash_;  // All sources have been read up to this hash.
};

}  // namespace

Task<Status> ChunkCollector::CollectEpoch(uint64_t epoch) {
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  HIVEFS_CO_TRY(co_await shard_.replica.AwaitReadBarrier());
  const ChunkIndexSummary& summary = shard_.index.GetSummary();
  if (epoch > summary.swept_epoch + 1) {
    spdlog::warn("shard {} has lost the epochs after {}, and recounts its references in epoch {}",
                 shard_.id, summary.swept_epoch, epoch);
    HIVEFS_CO_TRY(co_await shard_.ProposeCommand(StartRecountCommand{epoch}));
  }
  if (shard_.replica.GetAppliedIndex() < shard_.replica.GetLastIndex()) {
    // An empty command, so that upload_end covers every upload that preceded the epoch.
    HIVEFS_CO_TRY(co_await shard_.ProposeCommand(ReviveChunksCommand{}));
  }
  const uint64_t upload_end = summary.uploaded.end;
  while (summary.delivered_epoch < epoch) HIVEFS_CO_TRY(co_await DeliverDeltas(epoch));
  for (uint64_t page_index = 0; summary.swept_epoch < epoch; ++page_index) {
    HIVEFS_CO_TRY(co_await shard_.ProposeCommand(
        shard_.index.PlanSweep({epoch, GetPageChunkCount(page_index), upload_end})));
  }
  co_return Status();
}

Task<Status> ChunkCollector::DeliverDeltas(uint64_t epoch) {
  const ChunkIndexSummary& summary = shard_.index.GetSummary();
  std::optional<ChunkHash> watermark = summary.delivery_watermark;
  DeltaMerger merger(shard_.node.router, {.epoch = epoch,
                                          .prefix_begin = shard_.GetShardInfo().range_begin,
                                          .prefix_end = shard_.GetShardInfo().range_end,
                                          .after_hash = watermark});
  if (summary.recount_epoch == epoch) merger.UseRecount(shard_.id);
  // Each proposal, with the watermark that it must reach.
  std::deque<std::pair<Future<Result<std::any>>, std::optional<ChunkHash>>> proposals;
  for (uint64_t page_index = 0; page_index == 0 || watermark; ++page_index) {
    DeliverDeltasCommand page{.epoch = epoch, .after_hash = watermark};
    HIVEFS_CO_TRY(co_await merger.FillPage(page, GetPageChunkCount(page_index)));
    watermark = page.last_hash;
    proposals.emplace_back(
        shard_.replica.Propose(EncodeToBuffer(ChunkCommand(std::move(page))), {}), watermark);
    for (; proposals.size() >= (watermark ? GetConcurrentPageCount(page_index) : 1);
         proposals.pop_front()) {
      HIVEFS_CO_TRY(co_await proposals.front().first);
      // The page has no effect if another leader has delivered pages meanwhile.
      if (summary.delivery_watermark < proposals.front().second) co_return Status();
    }
  }
  co_return Status();
}

}  // namespace hivefs
