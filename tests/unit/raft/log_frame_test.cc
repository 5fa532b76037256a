#include "raft/log_frame.h"

#include <gtest/gtest.h>

#include "io/disk.h"

namespace hivefs {
namespace {

constexpr uint64_t kSalt = 0x1234;

Buffer MakeFrame(uint64_t sequence, const std::string& record) {
  const std::vector<BufferList> records = {{Buffer::CopyFrom(record), Buffer::CopyFrom("!")}, {}};
  return EncodeRaftLogFrame(kSalt, sequence, records);
}

TEST(RaftLogFrameTest, RoundTripsRecordsInWholeBlocks) {
  const std::string large(2 * kDiskBlockSize, 'x');
  const Buffer segment = JoinBuffers({MakeFrame(7, large), MakeFrame(8, "small")});
  EXPECT_EQ(segment.size(), 4 * kDiskBlockSize);
  const std::vector<RaftLogFrame> frames = ParseRaftLogSegment(segment, kSalt);
  ASSERT_EQ(frames.size(), 2U);
  EXPECT_EQ(frames[0].records, (BufferList{Buffer::CopyFrom(large + "!"), Buffer()}));
  EXPECT_EQ(frames[1].sequence, 8U);
}

TEST(RaftLogFrameTest, IgnoresOtherSaltAndTruncatedFrame) {
  const Buffer frame = MakeFrame(1, std::string(kDiskBlockSize, 'x'));
  EXPECT_TRUE(ParseRaftLogSegment(frame, kSalt + 1).empty());
  EXPECT_TRUE(ParseRaftLogSegment(frame.Slice(0, kDiskBlockSize), kSalt).empty());
}

TEST(RaftLogFrameTest, SkipsFrameWithAnyDamagedByte) {
  const Buffer segment = JoinBuffers({MakeFrame(1, "first"), MakeFrame(2, "second")});
  for (size_t offset = 0; offset <= segment.view().find("t!"); ++offset) {
    std::string damaged(segment.view());
    damaged[offset] = static_cast<char>(~damaged[offset]);
    const auto frames = ParseRaftLogSegment(Buffer::FromString(damaged), kSalt);
    ASSERT_EQ(frames.size(), 1U) << "offset " << offset;
    EXPECT_EQ(frames[0].sequence, 2U);
  }
}

}  // namespace
}  // namespace hivefs
