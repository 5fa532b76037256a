#include "control/snapshot_retention.h"

#include <gtest/gtest.h>

#include <list>

namespace hivefs {
namespace {

constexpr int64_t kHourSeconds = 3600;

class SnapshotRetentionTest : public testing::Test {
 protected:
  // Does what the driver does at `seconds`.
  void RunSchedule(int64_t seconds) {
    if (auto intervals = ListDueIntervals(schedule_, ListSnapshots(), {seconds});
        !intervals.empty()) {
      snapshots_.push_back({.id = {kRootProject, {++last_number_}},
                            .create_time = {seconds},
                            .interval_seconds = std::move(intervals)});
    }
    while (const auto id = FindExpiredSnapshot(schedule_, ListSnapshots()))
      snapshots_.remove_if([&](const SnapshotInfo& snapshot) { return snapshot.id == *id; });
  }

  std::vector<const SnapshotInfo*> ListSnapshots() const {
    std::vector<const SnapshotInfo*> pointers;
    for (const SnapshotInfo& snapshot : snapshots_) pointers.push_back(&snapshot);
    return pointers;
  }

  std::vector<int64_t> ListHours() const {
    std::vector<int64_t> hours;
    for (const SnapshotInfo& snapshot : snapshots_)
      hours.push_back(snapshot.create_time.seconds / kHourSeconds);
    return hours;
  }

  void RunHours(int64_t first_hour, int64_t last_hour) {
    for (int64_t minute = first_hour * 60; minute <= last_hour * 60; ++minute)
      RunSchedule(minute * 60);
  }

  SnapshotSchedule schedule_{{kHourSeconds, 3}, {24 * kHourSeconds, 2}};
  std::list<SnapshotInfo> snapshots_;
  uint64_t last_number_ = 0;
};

TEST_F(SnapshotRetentionTest, EachRuleKeepsItsNewestAndRulesShareSnapshots) {
  RunHours(0, 73);
  EXPECT_EQ(ListHours(), (std::vector<int64_t>{48, 71, 72, 73}));
  EXPECT_EQ(last_number_, 74);
}

TEST_F(SnapshotRetentionTest, ClockJumpExpiresOneSnapshotOfEachRuleAndSuspendsNothing) {
  RunHours(0, 60);
  RunSchedule(100000 * kHourSeconds);
  EXPECT_EQ(ListHours(), (std::vector<int64_t>{48, 59, 60, 100000}));
  RunSchedule(61 * kHourSeconds);
  EXPECT_EQ(ListHours(), (std::vector<int64_t>{60, 100000, 61}));
}

TEST_F(SnapshotRetentionTest, ManualAndHeldSnapshotsAndThoseOfRemovedRulesStay) {
  snapshots_.push_back({.id = {kRootProject, {++last_number_}}});
  RunHours(1, 2);
  snapshots_.back().is_held = true;
  RunHours(3, 10);
  EXPECT_EQ(ListHours(), (std::vector<int64_t>{0, 1, 2, 8, 9, 10}));
  schedule_ = {{2 * kHourSeconds, 1}};
  RunHours(12, 16);
  EXPECT_EQ(ListHours(), (std::vector<int64_t>{0, 1, 2, 8, 9, 10, 16}));
}

TEST(SnapshotNameTest, ScheduledNameIsValidAndInUtc) {
  EXPECT_EQ(MakeScheduledName({1'767'225'661}), "auto-2026-01-01-000101");
  EXPECT_TRUE(ValidateSnapshotName(MakeScheduledName({1'767'225'661})).ok());
}

}  // namespace
}  // namespace hivefs
