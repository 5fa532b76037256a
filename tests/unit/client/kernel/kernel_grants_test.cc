#include "client/kernel/kernel_grants.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

using NameState = KernelGrants::NameState;
using Nodes = std::vector<KernelNodeId>;

constexpr KernelNodeId kDirectory{10};
constexpr KernelNodeId kOtherDirectory{11};
constexpr KernelNodeId kFile{20};
constexpr pid_t kThread = 7;

class KernelGrantsTest : public testing::Test {
 protected:
  Duration GrantAttributes(KernelNodeId node, KernelNodeId parent = {}) {
    return grants_.GrantAttributes(kThread, node, parent, InodeId{10}, now_ + 1s, now_);
  }
  Duration GrantName(pid_t thread, InodeId inode = InodeId{20}) {
    return grants_.GrantName(thread, key_, {inode, now_ + 1s, bool{inode}}, now_);
  }
  // Returns the invalidations, after it has completed them and all notifications.
  Nodes CompleteActions(bool is_effective = true) {
    const KernelGrants::Actions actions = grants_.TakeActions();
    for (const KernelNodeId node : actions.invalidations) {
      grants_.CompleteInvalidation(node, is_effective, now_);
    }
    for (const auto& notification : actions.notifications) {
      grants_.CompleteNotification(notification);
      detach_count_ += notification.detaches ? 1 : 0;
    }
    return actions.invalidations;
  }
  Nodes AdvanceTime(Duration duration) {
    grants_.AdvanceTime(now_ += duration);
    return CompleteActions();
  }
  std::vector<KernelGrants::NameVersion> ListUnverifiedNames() {
    return grants_.ListUnverifiedNames(kDirectory, now_);
  }

  KernelGrants grants_;
  const KernelGrants::EntryKey key_{kDirectory, "name"};
  TimePoint now_ = TimePoint{} + 1h;
  int detach_count_ = 0;
};

TEST_F(KernelGrantsTest, ConfirmedGrantsExpireWithoutActions) {
  EXPECT_EQ(GrantName(kThread), 1s);
  EXPECT_EQ(GrantAttributes(kFile, kDirectory), 1s);
  grants_.ConfirmReply(kThread, now_);
  EXPECT_EQ(AdvanceTime(900ms), Nodes());
  EXPECT_TRUE(ListUnverifiedNames().empty());
  EXPECT_EQ(AdvanceTime(1s), Nodes());
  EXPECT_EQ(grants_.GetNextCheckTime(), kNoDeadline);
}

TEST_F(KernelGrantsTest, UnconfirmedAttributesAreInvalidatedBeforeTheirExpiry) {
  GrantAttributes(kFile);
  EXPECT_EQ(AdvanceTime(500ms), Nodes());
  grants_.ConfirmReply(kThread, now_);
  EXPECT_EQ(AdvanceTime(400ms), Nodes{kFile});
}

TEST_F(KernelGrantsTest, UnconfirmedNameLimitsTheAttributesOfItsDirectory) {
  GrantName(kThread);
  AdvanceTime(600ms);
  EXPECT_EQ(GrantAttributes(kDirectory), 400ms);
  AdvanceTime(2s);
  EXPECT_EQ(GrantAttributes(kDirectory), 0s);
  grants_.RecordCorrectName(ListUnverifiedNames().at(0), now_ + 700ms);
  EXPECT_EQ(GrantAttributes(kDirectory), 700ms);
  EXPECT_EQ(detach_count_, 0);
}

TEST_F(KernelGrantsTest, RevokedNameIsVerifiedUntilItsNotificationCompletes) {
  GrantName(kThread);
  GrantAttributes(kDirectory);
  grants_.ConfirmReply(kThread, now_);
  grants_.RevokeNode(kDirectory, now_);
  const KernelGrants::Actions actions = grants_.TakeActions();
  ASSERT_EQ(actions.invalidations, Nodes{kDirectory});
  grants_.CompleteInvalidation(kDirectory, true, now_);
  EXPECT_EQ(grants_.GetNameState(ListUnverifiedNames().at(0), now_), NameState::kUsable);
  EXPECT_EQ(GrantAttributes(kDirectory), 0s);
  EXPECT_EQ(GrantName(kThread, InodeId{21}), 0s);
  grants_.CompleteNotification(actions.notifications.at(0));
  EXPECT_EQ(GrantAttributes(kDirectory), 1s);
}

TEST_F(KernelGrantsTest, UnconfirmedRevalidationIsDetachedOnlyOnceOutdated) {
  GrantName(kThread);
  grants_.RevokeNode(kDirectory, now_);
  CompleteActions();
  const KernelGrants::NameVersion name = ListUnverifiedNames().at(0);
  EXPECT_EQ(grants_.GetNameState(name, now_), NameState::kRenewable);
  EXPECT_EQ(detach_count_, 0);
  grants_.RecordOutdatedName(name, now_);
  CompleteActions();
  EXPECT_EQ(detach_count_, 1);
  EXPECT_EQ(grants_.GetNameState(name, now_), NameState::kUnusable);
}

TEST_F(KernelGrantsTest, RenameCarriesABlockedRevocationToTheNewName) {
  GrantName(kThread);
  grants_.RevokeNode(kDirectory, now_);
  const KernelGrants::Actions blocked = grants_.TakeActions();
  grants_.MoveName(key_, {kDirectory, "new"}, /*is_exchange=*/false, now_);
  grants_.CompleteNotification(blocked.notifications.at(0));
  ASSERT_EQ(ListUnverifiedNames().size(), 1);
  EXPECT_EQ(ListUnverifiedNames().front().key.name, "new");
  EXPECT_EQ(grants_.TakeActions().notifications.at(0).version.key.name, "new");
}

TEST_F(KernelGrantsTest, RenameIntoAnotherDirectoryRevokesItsAttributes) {
  GrantName(kThread);
  GrantAttributes(kOtherDirectory);
  grants_.MoveName(key_, {kOtherDirectory, "new"}, /*is_exchange=*/false, now_);
  EXPECT_EQ(CompleteActions(), Nodes{kOtherDirectory});
  EXPECT_EQ(grants_.ListUnverifiedNames(kOtherDirectory, now_).size(), 1);
}

TEST_F(KernelGrantsTest, InvalidationIsRepeatedUntilTheKernelHasTheNode) {
  GrantAttributes(kDirectory);
  GrantAttributes(kFile, kDirectory);
  grants_.RevokeNode(kFile, now_);
  EXPECT_EQ(CompleteActions(/*is_effective=*/false), Nodes{kFile});
  EXPECT_EQ(CompleteActions(), Nodes{kDirectory});
  EXPECT_TRUE(grants_.HasLateNodes(kDirectory));
  EXPECT_EQ(GrantAttributes(kDirectory), 0s);
  EXPECT_EQ(AdvanceTime(1ms), Nodes{kFile});
  EXPECT_FALSE(grants_.HasLateNodes(kDirectory));
}

TEST_F(KernelGrantsTest, NamesAreBriefWhileTheirDirectoryChanges) {
  EXPECT_EQ(GrantName(kThread, InodeId{}), KernelGrants::kShortNameTimeout);
  grants_.RecordChange(kDirectory, now_);
  grants_.RemoveName(key_);
  EXPECT_EQ(GrantName(kThread), KernelGrants::kShortNameTimeout);
  AdvanceTime(200ms);
  EXPECT_EQ(GrantName(kThread), 1s);
}

TEST_F(KernelGrantsTest, UnconfirmedRevalidationIsRenewableUntilItsThreadExits) {
  GrantName(kThread);
  AdvanceTime(2s);
  AdvanceTime(24h);
  EXPECT_EQ(grants_.GetNameState(ListUnverifiedNames().at(0), now_), NameState::kRenewable);
  grants_.ConfirmExitedThreads([](pid_t thread) { return thread == kThread; }, now_);
  AdvanceTime(2s);
  EXPECT_TRUE(ListUnverifiedNames().empty());
}

TEST_F(KernelGrantsTest, NamesAreShorterAfterARemoteChange) {
  grants_.RecordRemoteChange(kDirectory, now_);
  AdvanceTime(5s);
  EXPECT_EQ(GrantName(kThread), KernelGrants::kContendedNameTimeout);
  grants_.RecordChange(kDirectory, now_);
  EXPECT_EQ(GrantName(kThread), 0s);
  AdvanceTime(6s);
  EXPECT_EQ(GrantName(kThread), 1s);
}

}  // namespace
}  // namespace hivefs
