#include "transfer/chunk_uploader.h"

#include <algorithm>

#include "async/wait.h"
#include "transfer/shard_groups.h"

namespace hivefs {
namespace {

// After this many Offers that waited for another host's upload, the chunk is uploaded anyway.
constexpr int kMaxInFlightWaitCount = 3;
// Uploading a batch of this size costs less than asking whether it is stored.
constexpr uint64_t kMaxUnofferedBatchBytes = 16 * kKiB;
constexpr Duration kFullPoolPollInterval = 250ms;
constexpr Duration kFairRateRetention = 3s;

OfferRequest MakeOfferRequest(const std::vector<GroupedChunk>& chunks) {
  OfferRequest request;
  request.chunks.reserve(chunks.size());
  for (const GroupedChunk& chunk : chunks) request.chunks.push_back(chunk.descriptor);
  return request;
}

}  // namespace

// Stores one group of a batch.
class ChunkUploader::ShardUpload {
 public:
  ShardUpload(ChunkUploader& uploader, const ChunkUploadBatch& batch, ChunkShardGroup group,
              TimePoint deadline)
      : uploader_(uploader),
        batch_(batch),
        shard_(group.shard),
        pending_(std::move(group.chunks)),
        deadline_(deadline) {}

  static Task<Status> StoreGroups(ChunkUploader& uploader, const ChunkUploadBatch& batch,
                                  std::vector<ChunkShardGroup> groups, bool is_batch_small,
                                  TimePoint deadline) {
    std::vector<ShardUpload> uploads;
    uploads.reserve(groups.size());
    std::vector<Task<Status>> tasks;
    tasks.reserve(groups.size());
    for (ChunkShardGroup& group : groups)
      tasks.push_back(
          uploads.emplace_back(uploader, batch, std::move(group), deadline).Run(is_batch_small));
    co_return co_await AwaitAllOk(std::move(tasks));
  }

 private:
  Task<Status> Run(bool is_batch_small) {
    const Status status = co_await StorePendingChunks(is_batch_small);
    if (status.code() != ErrorCode::kShardSplit) co_return status;
    std::ranges::move(missing_, std::back_inserter(pending_));
    co_return co_await StoreGroups(
        uploader_, batch_, RegroupChunks(*uploader_.router_.GetShardMap(), std::move(pending_)),
        is_batch_small, deadline_);
  }

  Task<Status> StorePendingChunks(bool is_batch_small) {
    // After a failure, such as kNoSpace, an Offer may still find the chunks stored.
    if (is_batch_small && (co_await UploadChunks(pending_)).ok()) co_return Status();
    const uint64_t claim_id = GenerateRandom() | 1;
    for (int wait_count = 0; !pending_.empty(); ++wait_count) {
      OfferRequest request = MakeOfferRequest(pending_);
      request.claim_id = claim_id;
      request.prepare_epoch = uploader_.prepare_epoch_;
      request.waits_for_uploads = wait_count > 0;
      const std::vector<OfferAnswer> answers = HIVEFS_CO_TRY(
          co_await uploader_.SendOffer(shard_, std::move(request), batch_.start_time, deadline_));
      missing_ = TakeMissingChunks(answers, wait_count);
      if (!missing_.empty()) HIVEFS_CO_TRY(co_await UploadChunks(missing_));
      missing_.clear();
    }
    co_return Status();
  }

  // Reports the stored chunks, and leaves those to wait for in pending_.
  std::vector<GroupedChunk> TakeMissingChunks(const std::vector<OfferAnswer>& answers,
                                              int wait_count) {
    std::vector<GroupedChunk> offered = std::exchange(pending_, {});
    std::vector<GroupedChunk> missing;
    for (size_t index = 0; index < offered.size(); ++index) {
      const OfferAnswer answer = answers[index];
      if (answer == OfferAnswer::kStored) {
        ReportStored(offered[index], false);
        continue;
      }
      const bool waits = answer == OfferAnswer::kInFlight && wait_count < kMaxInFlightWaitCount;
      (waits ? pending_ : missing).push_back(std::move(offered[index]));
    }
    return missing;
  }

  Task<Status> UploadChunks(const std::vector<GroupedChunk>& chunks) {
    std::vector<size_t> indexes;
    indexes.reserve(chunks.size());
    for (const GroupedChunk& chunk : chunks) indexes.push_back(chunk.indexes.front());
    std::vector<Buffer> buffers = HIVEFS_CO_TRY(co_await batch_.load_chunks(std::move(indexes)));
    HIVEFS_CHECK(buffers.size() == chunks.size());

    UploadRequest uncompressed;
    if (batch_.max_delay_ms > 0) uncompressed.max_delay_ms = batch_.max_delay_ms;
    for (size_t index = 0; index < chunks.size(); ++index) {
      uncompressed.chunks.push_back(
          {.descriptor = chunks[index].descriptor, .bytes = std::move(buffers[index])});
    }
    const UploadRequest request =
        co_await uploader_.compressor_.CompressUpload(std::move(uncompressed));
    const Result<UploadReply> reply = co_await uploader_.router_.Call(shard_, request, deadline_);
    if (reply.ok() ? reply->is_pool_full : reply.status().code() == ErrorCode::kNoSpace) {
      uploader_.MarkShardFull(chunks.front().descriptor.hash);
    }
    if (!reply.ok()) co_return reply.status();
    for (const EncodedChunk& chunk : request.chunks) {
      uploader_.statistics_.sent_bytes += chunk.bytes.size();
    }
    for (const GroupedChunk& chunk : chunks) ReportStored(chunk, true);
    co_return Status();
  }

  void ReportStored(const GroupedChunk& chunk, bool was_uploaded) {
    ChunkUploadStatistics& statistics = uploader_.statistics_;
    for (const size_t index : chunk.indexes) {
      (was_uploaded ? statistics.uploaded_bytes : statistics.duplicate_bytes) +=
          chunk.descriptor.size;
      if (batch_.on_stored) batch_.on_stored(index, was_uploaded);
      was_uploaded = false;
    }
  }

  ChunkUploader& uploader_;
  const ChunkUploadBatch& batch_;
  const ShardId shard_;
  std::vector<GroupedChunk> pending_;  // To offer.
  std::vector<GroupedChunk> missing_;  // Being uploaded.
  const TimePoint deadline_;
};

Task<Result<std::vector<OfferAnswer>>> ChunkUploader::OfferChunks(
    std::vector<ChunkDescriptor> chunks, TimePoint deadline) {
  const std::vector<ChunkShardGroup> groups =
      GroupChunksByShard(*router_.GetShardMap(), chunks, kMaxRequestChunkCount);
  std::vector<Task<Result<std::vector<OfferAnswer>>>> offers;
  offers.reserve(groups.size());
  for (const ChunkShardGroup& group : groups) {
    OfferRequest request = MakeOfferRequest(group.chunks);
    request.has_no_bytes = true;
    offers.push_back(SendOffer(group.shard, std::move(request), kNoDeadline, deadline));
  }
  const auto replies = co_await AwaitAll(std::move(offers));

  std::vector<OfferAnswer> answers(chunks.size());
  for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
    if (replies[group_index].status().code() == ErrorCode::kShardSplit)
      co_return co_await OfferChunks(std::move(chunks), deadline);
    if (!replies[group_index].ok()) co_return replies[group_index].status();
    auto answer = replies[group_index]->begin();
    for (const GroupedChunk& chunk : groups[group_index].chunks) {
      for (const size_t index : chunk.indexes) answers[index] = *answer;
      ++answer;
    }
  }
  co_return answers;
}

Task<Status> ChunkUploader::StoreChunks(ChunkUploadBatch batch, TimePoint deadline) {
  uint64_t byte_count = 0;
  for (const ChunkDescriptor& chunk : batch.chunks) byte_count += chunk.size;
  std::vector<ChunkShardGroup> groups = GroupChunksByShard(
      *router_.GetShardMap(), batch.chunks, kMaxRequestChunkCount, kMaxRequestChunkBytes);
  co_return co_await ShardUpload::StoreGroups(*this, batch, std::move(groups),
                                              byte_count <= kMaxUnofferedBatchBytes, deadline);
}

Task<Result<std::vector<OfferAnswer>>> ChunkUploader::SendOffer(ShardId shard, OfferRequest request,
                                                                TimePoint write_time,
                                                                TimePoint deadline) {
  const auto update_age = [&]() -> const OfferRequest& {
    if (write_time != kNoDeadline) request.age_ms = (GetTime() - write_time) / 1ms;
    request.is_replay = request.claim_id != 0 && get_replay_spare_time_;
    if (request.is_replay) request.replay_spare_ms = get_replay_spare_time_() / 1ms;
    return request;
  };
  OfferReply reply = HIVEFS_CO_TRY(co_await router_.CallWithUpdates(shard, update_age, deadline));
  if (reply.answers.size() != request.chunks.size()) {
    co_return MakeError(ErrorCode::kCorruption, "shard {} gave {} answers for {} offered chunks",
                        shard, reply.answers.size(), request.chunks.size());
  }
  if (reply.is_pool_full) MarkShardFull(request.chunks.front().hash);
  if (reply.fair_upload_rate) {
    // Each batch has an equal part for every node, and so advances at the pace of the slowest.
    const uint64_t rate = *reply.fair_upload_rate * router_.GetShardMap()->nodes.size();
    const TimePoint now = GetTime();
    if (rate <= fair_rate_ || now >= lowest_rate_end_time_) {
      fair_rate_ = rate;
      lowest_rate_end_time_ = now + kFairRateRetention;
    }
    // Without any rate, the throttle would at once admit as much as the recent duplicates allow.
    fair_rate_end_time_ = now + kFairRateRetention;
  }
  co_return std::move(reply.answers);
}

std::optional<uint64_t> ChunkUploader::GetFairRate() const {
  return GetTime() < fair_rate_end_time_ ? std::optional(fair_rate_) : std::nullopt;
}

void ChunkUploader::ExpediteReplay() {
  if (!get_replay_spare_time_ || GetTime() < next_expedite_time_) return;
  next_expedite_time_ = GetTime() + (kExpeditedReplayDuration / 2);
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  for (const NodeInfo& node : map->nodes)
    router_.GetEndpoint().Send(node.address, ShardId{}, ExpediteReplayRequest{});
}

void ChunkUploader::MarkShardFull(const ChunkHash& hash) {
  const bool was_pool_full = IsPoolFull();
  full_shards_.try_emplace(router_.GetShardMap()->GetChunkShard(hash).range_begin, hash);
  if (!was_pool_full) scope_.Spawn(PollFullShards());
}

Task<> ChunkUploader::PollFullShards() {
  while (!full_shards_.empty()) {
    const auto [range_begin, hash] = *full_shards_.begin();
    const ShardId shard = router_.GetShardMap()->GetChunkShard(hash).id;
    const Result<OfferReply> reply = co_await router_.Call(shard, OfferRequest{});
    if (reply.ok() && !reply->is_pool_full) {
      full_shards_.erase(range_begin);
    } else {
      co_await SleepFor(kFullPoolPollInterval);
    }
  }
}

}  // namespace hivefs
