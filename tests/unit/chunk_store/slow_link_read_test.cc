#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

// The parameter is the rate of the reader's link, which all replicas share.
class SlowLinkReadTest : public ChunkPoolTest, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Rates, SlowLinkReadTest, testing::Values(256 * kKiB, kMiB));

TEST_P(SlowLinkReadTest, QueuedRepliesHaveNoTimeoutAndFewDuplicates) {
  constexpr uint64_t kTotalBytes = 16 * kMiB;
  StartPool({.chunk_shard_count = 12});
  const TestChunks chunks = MakeChunks(256, kTotalBytes / 256);
  ReferenceAndStore(chunks);
  ExpectReadable(chunks);
  simulator_.fabric().LimitReceiveRate(environment_.name(), GetParam());
  const TimePoint start_time = GetTime();
  for (const auto& result : Await(fetcher_->ReadChunks(GetHashes(chunks), start_time + 5s)))
    ASSERT_OK(result);
  EXPECT_LT((GetTime() - start_time) / 1s, 3 * kTotalBytes / GetParam() / 2);
}

}  // namespace
}  // namespace hivefs
