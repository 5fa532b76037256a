#pragma once

#include "protocol/chunk_layout.h"
#include "protocol/chunk_records.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {

// An erasure-coded pool, by default with 4+2 and one chunk shard. The parameter is the seed.
class CodedPoolTest : public ChunkPoolTest, public testing::WithParamInterface<uint64_t> {
 protected:
  CodedPoolTest() : ChunkPoolTest(GetParam()) {}

  // Returns once every member is usable.
  void StartCodedPool(ChunkPoolOptions options = {.node_count = 6});
  const ShardInfo& FetchShardInfo();
  // The node index of `position`, or of the `rank`th member that does not lead.
  size_t GetMember(uint32_t position);
  size_t GetFollower(size_t rank);
  void SetSyncLatency(size_t index, Duration latency);
  // Starts the upload of `chunks`, and runs the pool for `duration`.
  void StartStore(const TestChunks& chunks, Duration duration);
  void WaitForStore();
  Status UploadChunks(const TestChunks& chunks);
  ChunkLayout LookUpLayout(const EncodedChunk& chunk);
  std::string ConvertChunks();
  void WaitForPlacement();

  // Settles the pool. Then each position must have exactly the assigned record of each of `chunks`,
  // which is a fragment unless the chunk is small, and no node any other record.
  void ExpectExactRecords(const TestChunks& chunks);
  // Deletes the chunks of `prepare_id`, which are all, and expects that no container remains.
  void ExpectEmptyAfterRelease(uint64_t prepare_id);

  std::optional<Status> store_outcome_;
  std::shared_ptr<const ShardMap> current_map_;
  TaskScope store_scope_;
};

}  // namespace hivefs
