#include "client/push/write_throttle.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

class WriteThrottleTest : public testing::Test {
 protected:
  static constexpr uint64_t kMemoryBytes = 192 * kMiB;
  static constexpr uint64_t kWriteBytes = 128 * kKiB;

  bool AdmitsBulkWrite() const { return throttle_.AdmitsWrite(throttle_.GetBacklogBytes(), now_); }

  // Runs a writer of unlimited speed for 20 s, and returns the bytes committed in the last second.
  uint64_t RunWriter(uint64_t drained_bytes_per_second, bool is_duplicate) {
    uint64_t committed_bytes = 0;
    for (int step = 0; step < 2000; ++step) {
      if (step % 100 == 0) committed_bytes = 0;
      while (AdmitsBulkWrite()) {
        throttle_.RecordAccepted(kWriteBytes, now_);
        throttle_.RecordJournaled(kWriteBytes);
      }
      now_ += 10ms;
      const uint64_t byte_count =
          std::min(throttle_.GetBacklogBytes(), drained_bytes_per_second / 100);
      if (!is_duplicate) throttle_.RecordUploaded(byte_count, now_);
      const Duration lag = Duration(1s) * throttle_.GetBacklogBytes() / drained_bytes_per_second;
      throttle_.RecordCommitted(byte_count, lag, now_);
      committed_bytes += byte_count;
    }
    return committed_bytes;
  }

  WriteThrottle throttle_{kMemoryBytes, /*chunk_shard_count=*/6};
  TimePoint now_{1h};
};

TEST_F(WriteThrottleTest, UsesTheWholeDrainRateWithABacklogUnderThreeSeconds) {
  for (const uint64_t rate : {100'000'000, 1'000'000'000}) {
    EXPECT_EQ(RunWriter(rate, /*is_duplicate=*/false), rate);
    EXPECT_LT(throttle_.GetBacklogBytes(), 3 * rate);
  }
}

TEST_F(WriteThrottleTest, BoundsTheBacklogOfASlowLink) {
  EXPECT_EQ(RunWriter(5'000'000, /*is_duplicate=*/false), 5'000'000U);
  EXPECT_LT(throttle_.GetBacklogBytes(), 15'000'000U);
}

TEST_F(WriteThrottleTest, DoesNotTakeTheRateOfDuplicatesForTheUploadRate) {
  EXPECT_EQ(RunWriter(4'000'000'000, /*is_duplicate=*/true), 4'000'000'000U);
  EXPECT_LT(throttle_.GetBacklogBytes(), kMemoryBytes);
}

TEST_F(WriteThrottleTest, BatchesGrowWithTheCommitRate) {
  RunWriter(100'000'000, /*is_duplicate=*/false);
  EXPECT_LT(throttle_.GetBatchBytes(now_), 10 * kMiB);
  RunWriter(2'000'000'000, /*is_duplicate=*/true);
  EXPECT_EQ(throttle_.GetBatchBytes(now_), 16 * kMiB);
}

TEST_F(WriteThrottleTest, AdmitsASmallWriterBesideABulkWriter) {
  while (AdmitsBulkWrite()) throttle_.RecordAccepted(kWriteBytes, now_);
  EXPECT_TRUE(throttle_.AdmitsWrite(0, now_));
}

TEST_F(WriteThrottleTest, AdmitsABoundedAmountOfSmallWritesDuringAFailover) {
  RunWriter(1'000'000'000, /*is_duplicate=*/false);
  now_ += 3s;
  EXPECT_FALSE(AdmitsBulkWrite());
  EXPECT_TRUE(throttle_.AdmitsWrite(0, now_));
  EXPECT_LT(throttle_.GetBacklogLimit(now_) / 2, 50'000'000U);
  throttle_.RecordAccepted(throttle_.GetBacklogLimit(now_) / 2, now_);
  EXPECT_FALSE(throttle_.AdmitsWrite(0, now_));
}

TEST_F(WriteThrottleTest, KeepsItsLimitWhileUploadsWaitInALongQueue) {
  throttle_.RecordAccepted(16 * kMiB, now_);
  throttle_.RecordJournaled(16 * kMiB);
  now_ += 8s;
  EXPECT_FALSE(AdmitsBulkWrite());
}

TEST_F(WriteThrottleTest, LimitsOnlyMemoryWhileDisconnected) {
  throttle_.RecordAccepted(kGiB, now_);
  throttle_.RecordDisconnection();
  EXPECT_FALSE(AdmitsBulkWrite());
  throttle_.RecordJournaled(kGiB);
  EXPECT_TRUE(AdmitsBulkWrite());
  throttle_.RecordUploaded(kMiB, now_);
  EXPECT_FALSE(AdmitsBulkWrite());
}

}  // namespace
}  // namespace hivefs
