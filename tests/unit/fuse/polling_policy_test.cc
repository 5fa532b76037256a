#include "fuse/transport/polling_policy.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

// Returns whether the policy polls after a series of requests that are `gap` apart.
bool IsPollingAfterRequests(PollingPolicy& policy, TimePoint& now, Duration gap, size_t size = 80) {
  bool is_polling = false;
  for (int count = 0; count < 1000; ++count) {
    now += gap;
    policy.RecordRequest(now, size);
    is_polling = policy.RecordReply(now).end > now;
  }
  return is_polling;
}

TEST(PollingPolicyTest, PollsOnlyForPromptRequestsOnIdleMachine) {
  bool is_idle = true;
  PollingPolicy policy([&] { return is_idle; });
  TimePoint now(1s);
  EXPECT_TRUE(IsPollingAfterRequests(policy, now, 20us));
  EXPECT_FALSE(IsPollingAfterRequests(policy, now, 1ms));
  EXPECT_TRUE(IsPollingAfterRequests(policy, now, 20us));
  is_idle = false;
  EXPECT_FALSE(IsPollingAfterRequests(policy, now, 20us));
}

TEST(PollingPolicyTest, PollsWhileALargeWriterFillsItsNextPages) {
  PollingPolicy policy([] { return true; });
  TimePoint now(1s);
  EXPECT_FALSE(IsPollingAfterRequests(policy, now, 500us));
  EXPECT_TRUE(IsPollingAfterRequests(policy, now, 500us, kMiB));
  EXPECT_FALSE(IsPollingAfterRequests(policy, now, 2ms, kMiB));
}

TEST(PollingPolicyTest, SleepsUntilShortlyBeforeTheNextCachedWrite) {
  PollingPolicy policy([] { return true; });
  TimePoint now(1s);
  ASSERT_TRUE(IsPollingAfterRequests(policy, now, 600us, kMiB));
  EXPECT_EQ(policy.RecordReply(now).start - now, 350us);
  // One late write moves the start only a little.
  policy.RecordRequest(now += 5ms, kMiB);
  EXPECT_EQ(policy.RecordReply(now).start - now, 370us);
  // A direct writer copies nothing, so its next write follows at once.
  policy.RecordRequest(now += 200us, kMiB);
  EXPECT_EQ(policy.RecordReply(now).start, now);
}

}  // namespace
}  // namespace hivefs
