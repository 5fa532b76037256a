#include "control/stop_marks.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(StopMarksTest, OnlyAPollThatBeganAfterTheAnnouncementEndsTheMark) {
  constexpr NodeId kNode{1};
  ShardMap map{.nodes = {{.id = kNode}}};
  StopMarks marks(15min);
  marks.BeginPoll();
  NodeReports reports{{kNode, {}}};
  marks.MarkNode(map, kNode);
  marks.UpdateMarks(map, reports, TimePoint());
  EXPECT_EQ(map.nodes[0],
            (NodeInfo{.id = kNode, .is_stopping = true, .remaining_stop_seconds = 900}));

  marks.BeginPoll();
  reports[kNode] = {};
  marks.UpdateMarks(map, reports, TimePoint());
  EXPECT_EQ(map.nodes[0], NodeInfo{.id = kNode});
}

}  // namespace
}  // namespace hivefs
