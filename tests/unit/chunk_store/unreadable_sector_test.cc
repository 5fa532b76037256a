#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

// Each of three chunks is a group of node 0's open container. The parameters are the index of the
// group with the unreadable sector, and that sector's distance from the chunk's first byte.
class UnreadableSectorTest : public ChunkPoolTest,
                             public testing::WithParamInterface<std::tuple<size_t, size_t>> {
 protected:
  void RestartWithUnreadableSector(uint32_t node_count) {
    const auto [group_index, distance] = GetParam();
    StartPool({.node_count = node_count, .replica_count = node_count});
    chunks_ = MakeChunks(3);
    for (const EncodedChunk& chunk : chunks_) ReferenceAndStore({chunk});
    simulator_.RunFor(200ms);
    const ChunkCopy copy = LocateCopy(0, chunks_[group_index]).value();
    nodes_[0]->CutPower();
    const uint64_t sector_offset = copy.offset + distance;
    nodes_[0]->disk().options().is_unreadable = [=](const std::string& path, uint64_t offset,
                                                    size_t length) {
      return path == copy.path && offset <= sector_offset && sector_offset < offset + length;
    };
    StartNode(0);
  }

  TestChunks chunks_;
};

TEST_P(UnreadableSectorTest, TheNodeStartsAndRepairsItsCopy) {
  RestartWithUnreadableSector(3);
  SettleNodes(/*scrubs=*/true);
  for (const size_t index : {1, 2}) nodes_[index]->Kill();
  ExpectReadable(chunks_);
}

TEST_P(UnreadableSectorTest, TheOnlyCopyIsKeptUntilItIsReadableAgain) {
  RestartWithUnreadableSector(1);
  RunEpochs(3);
  SettleNodes(/*scrubs=*/true);
  for (size_t index = 0; index < chunks_.size(); ++index) {
    EXPECT_EQ(GetReadError(chunks_[index]),
              index == std::get<0>(GetParam()) ? ErrorCode::kCorruption : ErrorCode::kOk);
  }
  nodes_[0]->disk().options().is_unreadable = nullptr;
  SettleNodes(/*scrubs=*/true);
  ExpectReadable(chunks_);
}

INSTANTIATE_TEST_SUITE_P(Sectors, UnreadableSectorTest,
                         testing::Combine(testing::Values(0, 1, 2),
                                          testing::Values(0, kDiskBlockSize)));

}  // namespace
}  // namespace hivefs
