#include "io/credential_generation.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(CredentialGenerationTest, TheNextGenerationFollowsEveryClock) {
  Timestamp start;
  for (uint64_t generation = 0; generation < 3; ++generation) {
    const Timestamp next_start = GetNextGenerationStart(start);
    for (const Duration clock_time : {Duration::min(), Duration(1h), Duration::max()}) {
      const Timestamp issue_time = ChooseIssueTime(start, clock_time);
      EXPECT_EQ(GetCredentialGeneration(issue_time), generation);
      EXPECT_TRUE(start <= issue_time && issue_time < next_start);
    }
    EXPECT_TRUE(ChooseIssueTime(start, 1h) < ChooseIssueTime(start, 1h + 1ms));
    start = next_start;
  }
}

TEST(CredentialGenerationTest, TimesOutsideTheSerialNumbersSaturate) {
  EXPECT_EQ(ConvertTimeToSerial({.seconds = -1}), 0);
  EXPECT_EQ(ConvertTimeToSerial(GetNextGenerationStart({.seconds = INT64_MAX})), UINT64_MAX);
}

}  // namespace
}  // namespace hivefs
