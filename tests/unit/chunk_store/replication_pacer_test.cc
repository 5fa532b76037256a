#include <gtest/gtest-spi.h>

#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

// A client uploads as fast as the links allow. The last node follows.
class ReplicationPacerTest : public ChunkPoolTest {
 protected:
  static constexpr uint64_t kLinkRate = 32 * kMiB;
  static constexpr size_t kFollower = 2;

  ReplicationPacerTest() {
    StartPool({.memory_bytes = 256 * kMiB});
    MoveLeader(0);
    for (const SimulatedProcess* node : nodes_)
      simulator_.fabric().LimitReceiveRate(node->name(), kLinkRate);
    for (int count = 0; count < 8; ++count) uploads_.Spawn(UploadRepeatedly());
    simulator_.RunFor(1s);
  }

  Task<> UploadRepeatedly() {
    while (true) {
      const TestChunks chunks = MakeChunks(2, 128 * kKiB);
      EXPECT_OK(co_await uploader_->StoreChunks(MakeBatch(chunks)));
    }
  }

  uint64_t MeasureUploadRate(Duration duration) {
    const uint64_t initial_bytes = uploader_->GetStatistics().uploaded_bytes;
    simulator_.RunFor(duration);
    return (uploader_->GetStatistics().uploaded_bytes - initial_bytes) * 1000 / (duration / 1ms);
  }

  TaskScope uploads_;
};

TEST_F(ReplicationPacerTest, UploadsSlowToTheRateOfASlowFollower) {
  simulator_.fabric().LimitReceiveRate(nodes_[kFollower]->name(), kLinkRate / 4);
  simulator_.RunFor(8s);
  EXPECT_GT(MeasureUploadRate(8s), kLinkRate / 8);
  EXPECT_LT(uploader_->GetStatistics().uploaded_bytes,
            GetNodeStatistics(kFollower).stored_bytes + (48 * kMiB));
}

// The event loop of a saturated node stalls for long enough to make the node silent.
TEST_F(ReplicationPacerTest, UploadsSlowForAFollowerThatStallsRepeatedly) {
  uint64_t stalled_rate = 0;
  for (int count = 0; count < 5; ++count) {
    nodes_[kFollower]->Pause();
    stalled_rate = MeasureUploadRate(2s);
    nodes_[kFollower]->Resume();
    simulator_.RunFor(1500ms);
  }
  EXPECT_LT(stalled_rate, kLinkRate / 2);
  EXPECT_GT(stalled_rate, kLinkRate / 16);
}

// A known issue: a follower that stalls for over 3 s, or is marked as slow, slows no upload.
TEST_F(ReplicationPacerTest, AFollowerWithLongStallsIsExpectedToFallBehind) {
  for (int count = 0; count < 5; ++count) {
    nodes_[kFollower]->Pause();
    simulator_.RunFor(4s);
    nodes_[kFollower]->Resume();
    simulator_.RunFor(1s);
  }
  const uint64_t missing_bytes =
      uploader_->GetStatistics().uploaded_bytes - GetNodeStatistics(kFollower).stored_bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(missing_bytes, 5 * kLinkRate), "missing_bytes");
}

TEST_F(ReplicationPacerTest, APausedFollowerDoesNotStallUploads) {
  nodes_[kFollower]->Pause();
  for (int count = 0; count < 6; ++count) EXPECT_GT(MeasureUploadRate(250ms), kLinkRate / 4);
  EXPECT_GT(MeasureUploadRate(1s), kLinkRate * 3 / 4);
}

TEST_F(ReplicationPacerTest, AFollowerWithAHungDiskSlowsUploadsOnlyBriefly) {
  nodes_[kFollower]->disk().options().sync_latency = {.minimum = 1h, .maximum = 1h};
  for (int count = 0; count < 7; ++count) EXPECT_GT(MeasureUploadRate(500ms), kLinkRate / 16);
  EXPECT_GT(MeasureUploadRate(1s), kLinkRate * 3 / 4);
}

}  // namespace
}  // namespace hivefs
