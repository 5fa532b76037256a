#include "raft/peer_delays.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

class RaftPeerDelaysTest : public testing::Test {
 protected:
  static constexpr size_t kPeerCount = 6;

  void RecordAnswers(Duration latency) {
    for (int count = 0; count < 100; ++count) delays_.RecordAnswer(latency);
  }
  bool IsLateAtAge(uint32_t node, Duration age) {
    delays_.RecordPendingRequest(NodeId{node}, age, now_);
    return delays_.IsLate(NodeId{node}, kPeerCount, now_);
  }

  RaftPeerDelays delays_;
  TimePoint now_{1s};
};

TEST_F(RaftPeerDelaysTest, APeerIsLateOnlyWhileARequestIsFarOlderThanTheMedianLatency) {
  RecordAnswers(1ms);
  EXPECT_FALSE(IsLateAtAge(1, 200ms));
  EXPECT_TRUE(IsLateAtAge(1, 300ms));
  now_ += 200ms;
  EXPECT_FALSE(delays_.IsLate(NodeId{1}, kPeerCount, now_));
  RecordAnswers(200ms);
  EXPECT_FALSE(IsLateAtAge(1, 700ms));
  EXPECT_TRUE(IsLateAtAge(1, 900ms));
}

TEST_F(RaftPeerDelaysTest, NoPeerIsLateIfOverAThirdAre) {
  EXPECT_TRUE(IsLateAtAge(1, 1s));
  EXPECT_TRUE(IsLateAtAge(2, 1s));
  EXPECT_FALSE(IsLateAtAge(3, 1s));
  EXPECT_FALSE(IsLateAtAge(1, 1s));
  now_ += 200ms;
  EXPECT_TRUE(IsLateAtAge(1, 1s));
}

TEST_F(RaftPeerDelaysTest, LatePeersAreReportedForTwoSecondsUnlessTheyAreOverAThird) {
  IsLateAtAge(1, 1s);
  now_ += 1500ms;
  IsLateAtAge(2, 1s);
  EXPECT_EQ(delays_.ListRecentlyLatePeers(kPeerCount, now_), std::set({NodeId{1}, NodeId{2}}));
  IsLateAtAge(3, 1s);
  EXPECT_TRUE(delays_.ListRecentlyLatePeers(kPeerCount, now_).empty());
  EXPECT_EQ(delays_.ListRecentlyLatePeers(kPeerCount, now_ + 1s), std::set({NodeId{2}, NodeId{3}}));
}

}  // namespace
}  // namespace hivefs
