#pragma once

#include <vector>

#include "chunk_store/coding/batch_writer.h"
#include "transfer/chunk_fetcher.h"

namespace hivefs {

// On the leader, stores indexed chunks again as fragments: those that got whole copies while a
// member was unusable or before the pool had its code, and those with a wrong fragment.
class ChunkConverter {
 public:
  ChunkConverter(ChunkShardContext& shard, MemberMonitor& members, BatchWriter& writer)
      : shard_(shard), members_(members), writer_(writer) {}

  // Runs a pass if one is due and can succeed.
  Task<> ConvertInBackground();
  // Runs a pass with no rate limit. Fails with kNoSpace in a full pool, and with kUnavailable if a
  // member stays unusable for some seconds.
  Task<Status> ConvertUrgently();
  // Compares all fragments of `hashes` with their chunks, and replaces the wrong ones. A member
  // cannot find those alone, because their checksums are valid.
  Task<> ScrubParity(std::vector<ChunkHash> hashes);

 private:
  uint64_t GetUnconvertedCount() const;
  bool AcceptsMarkedMembers() const;
  // Converts the chunks after `cursor`. It advances `cursor`, and resets it at the end.
  Task<Status> RunPass(std::optional<ChunkHash>& cursor);
  Task<Status> ConvertChunks(std::vector<ChunkHash> hashes);
  Task<Status> StoreFragments(std::vector<EncodedChunk> copies);

  ChunkShardContext& shard_;
  MemberMonitor& members_;
  BatchWriter& writer_;
  ChunkFetcher fetcher_{shard_.node.environment, shard_.node.router};
  Semaphore mutex_{1};
  int urgent_pass_count_ = 0;
  std::optional<ChunkHash> background_cursor_;
  TimePoint next_pass_time_;
  std::optional<uint64_t> paced_batch_bytes_;  // During a background pass beside uploads.
};

}  // namespace hivefs
