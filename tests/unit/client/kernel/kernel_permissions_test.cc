#include "client/kernel/kernel_permissions.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

class KernelPermissionsTest : public testing::Test {
 protected:
  static constexpr KernelNodeId kParent{10};
  static constexpr KernelNodeId kNode{20};

  std::shared_ptr<SentReply> RecordChange(const Attributes& attributes, KernelNodeId locked_node) {
    auto reply = std::make_shared<SentReply>();
    permissions_.RecordChangeReply(kNode, attributes, {reply, locked_node});
    return reply;
  }
  void ConfirmLastVersion() { permissions_.ConfirmVersion(kNode, permissions_.GetVersion(kNode)); }

  KernelPermissions permissions_;
  const Attributes old_{.mode = S_IFDIR | 0755};
  const Attributes new_{.mode = S_IFDIR | 0700};
};

TEST_F(KernelPermissionsTest, OnlyTheLastVersionCanBeConfirmed) {
  permissions_.RecordReply(kNode, old_);
  EXPECT_TRUE(permissions_.AreInstalled(kNode, old_));
  permissions_.RecordReply(kNode, new_);
  const uint32_t version = permissions_.GetVersion(kNode);
  permissions_.RecordReply(kNode, old_);
  permissions_.RecordReply(kNode, new_);
  permissions_.ConfirmVersion(kNode, version);
  EXPECT_FALSE(permissions_.AreInstalled(kNode, new_));
  ConfirmLastVersion();
  EXPECT_TRUE(permissions_.AreInstalled(kNode, new_));
  permissions_.ForgetNode(kNode, /*is_last=*/false);
  EXPECT_FALSE(permissions_.AreInstalled(kNode, new_));
}

TEST_F(KernelPermissionsTest, LocalChangeIsInstalledOnceItsReplyIsApplied) {
  permissions_.RecordReply(kNode, old_);
  const auto reply = RecordChange(new_, kNode);
  EXPECT_FALSE(permissions_.AreInstalled(kNode, new_));
  reply->Confirm({});
  EXPECT_TRUE(permissions_.AreInstalled(kNode, new_));
}

TEST_F(KernelPermissionsTest, UnappliedChangeCanRestoreOldPermissions) {
  permissions_.RecordReply(kNode, old_);
  const auto reply = RecordChange(old_, kNode);
  permissions_.RecordReply(kNode, new_);
  ConfirmLastVersion();
  EXPECT_FALSE(permissions_.AreInstalled(kNode, new_));
  reply->Confirm({});
  EXPECT_TRUE(permissions_.AreInstalled(kNode, new_));
}

TEST_F(KernelPermissionsTest, MarkerIdentifiesTheLastChange) {
  permissions_.RecordReply(kNode, old_);
  const auto first_reply = RecordChange(old_, kNode);
  const uint8_t first_marker = permissions_.FindMarkedChange(kNode).value().marker;
  first_reply->Confirm({});
  const auto last_reply = RecordChange(old_, kNode);
  EXPECT_NE(permissions_.FindMarkedChange(kNode).value().marker, first_marker);
  permissions_.RecordReply(kNode, new_);
  permissions_.ConfirmChange(kNode, *first_reply);
  EXPECT_EQ(permissions_.FindConflictingChange(kNode), kNode);
  permissions_.ConfirmChange(kNode, *last_reply);
  EXPECT_FALSE(permissions_.FindConflictingChange(kNode));
  EXPECT_FALSE(permissions_.FindMarkedChange(kNode));
}

TEST_F(KernelPermissionsTest, LockHolderMayHaveSeenTheOwnerBeforeAnInstallation) {
  permissions_.RecordReply(kNode, {.mode = S_IFREG, .uid = 7});
  permissions_.RecordReply(kNode, {.mode = S_IFREG, .uid = 8});
  EXPECT_TRUE(permissions_.TakeFormerOwners(kNode).contains(7));
  ConfirmLastVersion();
  EXPECT_TRUE(permissions_.TakeFormerOwners(kNode).contains(7));
  EXPECT_TRUE(permissions_.TakeFormerOwners(kNode).empty());
  RecordChange({.mode = S_IFREG, .uid = 9}, kNode);
  EXPECT_TRUE(permissions_.TakeFormerOwners(kNode).empty());
}

TEST_F(KernelPermissionsTest, CreationConflictsOnlyWithALookupInAnotherDirectory) {
  for (const KernelNodeId parent : {kParent, KernelNodeId{11}}) {
    RecordChange(old_, kParent);
    permissions_.RecordReply(kNode, new_, parent);
    EXPECT_EQ(permissions_.FindConflictingChange(kNode),
              parent == kParent ? KernelNodeId{} : kParent);
    permissions_.ForgetNode(kNode, /*is_last=*/true);
  }
}

}  // namespace
}  // namespace hivefs
