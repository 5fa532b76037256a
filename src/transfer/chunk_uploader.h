#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "async/task_scope.h"
#include "io/environment.h"
#include "protocol/chunk.h"
#include "rpc/shard_router.h"
#include "transfer/upload_compressor.h"

namespace hivefs {

// Chunks to store, of any shards and in any number; hashes may repeat. The callbacks run on the
// caller's loop, only while StoreChunks runs, and take indexes into `chunks`.
struct ChunkUploadBatch {
  std::vector<ChunkDescriptor> chunks;
  // Optional: when the chunks were written. Old chunks overtake others in the nodes' queues.
  TimePoint start_time = kNoDeadline;
  uint32_t max_delay_ms = 0;  // See UploadRequest.
  // Returns the uncompressed bytes of chunks that the hive lacks. Calls run concurrently, one for
  // each shard.
  std::function<Task<Result<std::vector<Buffer>>>(std::vector<size_t> indexes)> load_chunks;
  // Optional. Called once for each index as soon as that chunk is stored.
  std::function<void(size_t index, bool was_uploaded)> on_stored;
};

struct ChunkUploadStatistics {
  uint64_t duplicate_bytes = 0;  // Stored with no upload.
  uint64_t uploaded_bytes = 0;   // Before compression.
  uint64_t sent_bytes = 0;       // After compression.
};

// Offers and uploads chunks, on one loop. "Stored" protects a chunk from garbage collection only if
// the call started after a Prepare that references it had committed.
//
// Calls may run concurrently; the caller bounds their total size. They retry through failovers and
// overload until `deadline`, and then fail with kTimeout.
class ChunkUploader {
 public:
  ChunkUploader(Environment& environment, ShardRouter& router)
      : router_(router), compressor_(environment) {}

  // Optional, and makes StoreChunks cheaper. An owner that calls it does so for every Prepare,
  // before it stores those chunks.
  void RecordPrepareEpoch(uint64_t epoch) { prepare_epoch_ = std::max(prepare_epoch_, epoch); }

  // For a caller that cannot upload, as for a clone. Returns one answer for each chunk: see
  // OfferRequest::has_no_bytes.
  Task<Result<std::vector<OfferAnswer>>> OfferChunks(std::vector<ChunkDescriptor> chunks,
                                                     TimePoint deadline = kNoDeadline);

  // Offers the chunks, then loads, compresses and uploads those that the hive lacks. A batch of a
  // few KiB is uploaded with no Offer. Fails with kNoSpace if the pool's reserve is used up, or
  // with the error of load_chunks.
  Task<Status> StoreChunks(ChunkUploadBatch batch, TimePoint deadline = kNoDeadline);

  // While true, new writes must fail with ENOSPC; journaled data can still be stored. It is set by
  // replies, and cleared by polling in the background.
  bool IsPoolFull() const { return !full_shards_.empty(); }
  const ChunkUploadStatistics& GetStatistics() const { return statistics_; }
  // The bytes per second at which a pool that many hosts saturate would store new data of this
  // host, from the lowest OfferReply::fair_upload_rate of the last seconds.
  std::optional<uint64_t> GetFairRate() const;
  // Until EndReplay, Offers are those of a replay. See OfferRequest::replay_spare_ms.
  void StartReplay(std::function<Duration()> get_spare_time) {
    get_replay_spare_time_ = std::move(get_spare_time);
  }
  void EndReplay() { get_replay_spare_time_ = nullptr; }
  // Call it repeatedly while a caller waits for the replay. See ExpediteReplayRequest.
  void ExpediteReplay();

 private:
  class ShardUpload;

  // `write_time` is ChunkUploadBatch::start_time.
  Task<Result<std::vector<OfferAnswer>>> SendOffer(ShardId shard, OfferRequest request,
                                                   TimePoint write_time, TimePoint deadline);
  void MarkShardFull(const ChunkHash& hash);
  Task<> PollFullShards();

  ShardRouter& router_;
  UploadCompressor compressor_;
  ChunkUploadStatistics statistics_;
  std::function<Duration()> get_replay_spare_time_;  // Null except in a replay.
  TimePoint next_expedite_time_ = TimePoint::min();
  uint64_t fair_rate_ = 0;
  TimePoint lowest_rate_end_time_ = TimePoint::min();  // A higher rate then replaces `fair_rate_`.
  TimePoint fair_rate_end_time_ = TimePoint::min();
  uint64_t prepare_epoch_ = 0;
  // A hash of each full shard, by the start of its range. Unlike an id, it outlasts a split.
  std::map<uint32_t, ChunkHash> full_shards_;
  TaskScope scope_;
};

}  // namespace hivefs
