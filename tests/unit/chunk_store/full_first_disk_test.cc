// The simulated store takes space, and its flushes wait for it.

#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

class FullFirstDiskTest : public ChunkPoolTest, public testing::WithParamInterface<uint64_t> {
 protected:
  FullFirstDiskTest() : ChunkPoolTest(GetParam()) {}

  uint64_t SumFileBytes(std::string_view suffix) {
    const SimulatedDisk& disk = nodes_[0]->disk();
    uint64_t byte_count = 0;
    for (const std::string& path : disk.ListFiles()) {
      if (path.ends_with(suffix)) byte_count += disk.GetFileSize(path);
    }
    return byte_count;
  }
};

TEST_P(FullFirstDiskTest, DeletionProceedsWhileAMergeOfTheIndexDoesNotFit) {
  StartPool({.node_count = 1, .replica_count = 1});
  SimulatedDisk& disk = nodes_[0]->disk();
  const uint64_t large_prepare_id = ReferenceAndStore(MakeChunks(256, 64 * kKiB));
  RestartAllNodesAfterPowerCut();  // The later chunks get other containers.
  TestChunks kept_chunks;
  for (int batch = 0; batch < 20; ++batch) {
    kept_chunks = MakeChunks(2000, 16);
    ReferenceAndStore(kept_chunks);
  }
  RunEpochs(2);
  SettleNodes();
  const uint64_t container_bytes = SumFileBytes(".chunks");
  const uint64_t index_bytes = SumFileBytes(".run");
  // Each child of the split rewrites its half of the index, and only then frees the parent's runs.
  disk.options().capacity_bytes =
      disk.GetUsedBytes() + (index_bytes * random_.GenerateBetween(75, 95) / 100);
  SplitShard(GetShard());
  simulator_.RunFor(10s);

  ReleaseReferences(large_prepare_id);
  RunEpochs(3);
  simulator_.RunFor(1min);
  EXPECT_LT(SumFileBytes(".chunks"), container_bytes / 2);
  EXPECT_LT(SumFileBytes(".run"), index_bytes * 3 / 2);
  ExpectReadable(kept_chunks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullFirstDiskTest, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace hivefs
