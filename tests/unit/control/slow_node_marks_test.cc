#include "control/slow_node_marks.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace hivefs {
namespace {

class SlowNodeMarksTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 9;

  // The nodes with ids up to `node_count` get `verdict` in rounds of half a second.
  void RunRounds(Duration duration, uint32_t node_count = 0, ProbeVerdict verdict = {}) {
    std::map<NodeId, ProbeVerdict> verdicts;
    for (uint32_t id = 1; id <= kNodeCount; ++id)
      verdicts[{id}] = id <= node_count ? verdict : ProbeVerdict();
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 500ms)
      marks_.RecordRound(verdicts, now_, now_ + 500ms);
  }

  int CountMarks() const {
    int count = 0;
    for (uint32_t id = 1; id <= kNodeCount; ++id) count += marks_.IsMarked({id}, now_) ? 1 : 0;
    return count;
  }

  TimePoint now_;
  SlowNodeMarks marks_{ShardMap(), now_};
};

TEST_F(SlowNodeMarksTest, AMarkNeedsTwoSecondsAndLastsTwiceAsLongAtEachRecurrence) {
  for (const Duration expected_duration : {30s, 60s, 120s}) {
    RunRounds(1500ms, 1, {.is_slow = true});
    EXPECT_EQ(CountMarks(), 0);
    RunRounds(500ms, 1, {.is_slow = true});
    RunRounds(expected_duration - 500ms);
    EXPECT_EQ(CountMarks(), 1);
    RunRounds(500ms);
    EXPECT_EQ(CountMarks(), 0);
  }
}

TEST_F(SlowNodeMarksTest, NodesThatBlockUploadsGetOneShortMarkInAMinute) {
  constexpr ProbeVerdict kBlocking{.is_slow = true, .blocks_uploads = true};
  RunRounds(500ms, 4, kBlocking);
  EXPECT_EQ(CountMarks(), 3);
  RunRounds(3s);
  EXPECT_EQ(CountMarks(), 0);
  RunRounds(500ms, 1, kBlocking);
  EXPECT_EQ(CountMarks(), 0);
  RunRounds(1min);
  RunRounds(500ms, 1, kBlocking);
  EXPECT_EQ(CountMarks(), 1);
  RunRounds(1500ms, 1, {.is_slow = true});
  RunRounds(29s);
  EXPECT_EQ(CountMarks(), 1);
}

TEST_F(SlowNodeMarksTest, AtMostAThirdOfTheNodesAreMarked) {
  RunRounds(5s, 4, {.is_slow = true});
  EXPECT_EQ(CountMarks(), 3);
}

TEST_F(SlowNodeMarksTest, ASlowNodeTakesOnlyTheFirstMarkOfARecoveredOne) {
  const auto run_slow_rounds = [this](NodeId slow_node, bool others_have_usual_latency) {
    std::map<NodeId, ProbeVerdict> verdicts;
    for (uint32_t id = 1; id <= 3; ++id)
      verdicts[{id}].has_usual_latency = others_have_usual_latency;
    verdicts[slow_node] = {.is_slow = true};
    for (int round = 0; round < 4; ++round, now_ += 500ms)
      marks_.RecordRound(verdicts, now_, now_ + 500ms);
    EXPECT_EQ(CountMarks(), 1);
    return marks_.IsMarked(slow_node, now_);
  };
  EXPECT_TRUE(run_slow_rounds({1}, true));
  EXPECT_FALSE(run_slow_rounds({2}, false));
  EXPECT_TRUE(run_slow_rounds({2}, true));
  EXPECT_TRUE(run_slow_rounds({1}, true));
  EXPECT_FALSE(run_slow_rounds({2}, true));
}

TEST_F(SlowNodeMarksTest, OnlySlownessRightAfterAMarkLengthensTheNext) {
  const auto expect_shortest_mark = [this](ProbeVerdict verdict) {
    RunRounds(2s, 1, verdict);
    EXPECT_EQ(CountMarks(), 1);
    RunRounds(30s);
    EXPECT_EQ(CountMarks(), 0);
  };
  expect_shortest_mark({.is_slow = true});
  expect_shortest_mark({.has_stalled = true});
  RunRounds(15s);
  expect_shortest_mark({.is_slow = true});
}

TEST_F(SlowNodeMarksTest, AnIsolatedStallDoesNotRenewAMark) {
  RunRounds(2s, 1, {.has_stalled = true});
  RunRounds(25s);
  RunRounds(500ms, 1, {.has_stalled = true});
  EXPECT_EQ(CountMarks(), 1);
  RunRounds(5s);
  EXPECT_EQ(CountMarks(), 0);
}

TEST_F(SlowNodeMarksTest, TwoStallsCountOnlyWithinTenSeconds) {
  for (const Duration pause : {61s, 10s, 8s}) {
    RunRounds(1s, 1, {.has_stalled = true});
    EXPECT_EQ(CountMarks(), 0);
    RunRounds(pause);
  }
  RunRounds(500ms, 1, {.has_stalled = true});
  EXPECT_EQ(CountMarks(), 1);
}

TEST_F(SlowNodeMarksTest, StallsOfAllNodesPreventAMarkForAMinute) {
  RunRounds(500ms, kNodeCount, {.has_stalled = true});
  RunRounds(55s);
  RunRounds(2s, 1, {.has_stalled = true});
  EXPECT_EQ(CountMarks(), 0);
  RunRounds(4s);
  RunRounds(500ms, 1, {.has_stalled = true});
  EXPECT_EQ(CountMarks(), 1);
}

TEST_F(SlowNodeMarksTest, StallsOfAllNodesDelayTheMarkOfASlowNodeByThreeSecondsAtMost) {
  RunRounds(10s, kNodeCount, {.has_stalled = true});
  RunRounds(4500ms, 1, {.is_slow = true});
  EXPECT_EQ(CountMarks(), 0);
  RunRounds(500ms, 1, {.is_slow = true});
  EXPECT_EQ(CountMarks(), 1);
}

TEST_F(SlowNodeMarksTest, ThreeLongRoundsMarkNoNodeWhileAllNodesKeepStalling) {
  std::map<NodeId, ProbeVerdict> verdicts;
  for (uint32_t id = 1; id <= kNodeCount; ++id) verdicts[{id}].has_stalled = true;
  // The first and the last slow round count no stall of the other nodes.
  for (int round = 0; round < 8; ++round, now_ += 1800ms) {
    verdicts[{1}].is_slow = round >= 5;
    marks_.RecordRound(verdicts, now_, now_ + 1700ms);
  }
  EXPECT_EQ(CountMarks(), 0);
}

// A known issue: a node whose stalls coincide with the rounds cannot be told from a slow one.
TEST_F(SlowNodeMarksTest, ARunOfSlowRoundsAmongStallsIsExpectedToMarkANode) {
  std::map<NodeId, ProbeVerdict> verdicts;
  for (uint32_t id = 1; id <= kNodeCount; ++id) verdicts[{id}].has_stalled = true;
  verdicts[{1}].is_slow = true;
  for (int round = 0; round < 8; ++round, now_ += 1400ms)
    marks_.RecordRound(verdicts, now_, now_ + 1400ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountMarks(), 0), "CountMarks");
}

}  // namespace
}  // namespace hivefs
