#include "client/kernel/directory_nodes.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace hivefs {
namespace {

constexpr KernelNodeId kOldParent{2};
constexpr KernelNodeId kNewParent{3};
constexpr pid_t kThread = 7;

class DirectoryNodesTest : public testing::Test {
 protected:
  KernelNodeId AddLookup(uint64_t inode, KernelNodeId parent) {
    return directories_.AddLookup(kThread, {inode}, {parent, std::to_string(inode)}, {});
  }

  KernelInodeTable nodes_;
  DirectoryNodes directories_{nodes_};
};

TEST_F(DirectoryNodesTest, ConfirmedMoveKeepsTheNode) {
  const KernelNodeId node = AddLookup(10, kOldParent);
  EXPECT_EQ(AddLookup(10, kNewParent), node);
  EXPECT_TRUE(directories_.NeedsMove(InodeId{10}, kNewParent));
  directories_.RecordRequest(kThread, node);
  EXPECT_FALSE(directories_.NeedsMove(InodeId{10}, kNewParent));
  EXPECT_EQ(AddLookup(10, kNewParent), node);
}

TEST_F(DirectoryNodesTest, RepeatedCallGetsNewNodesForAllMovedDirectories) {
  const KernelNodeId first = AddLookup(10, kOldParent);
  const KernelNodeId second = AddLookup(11, kOldParent);
  EXPECT_EQ(AddLookup(10, kNewParent), first);
  const KernelNodeId replacement = AddLookup(10, kNewParent);
  EXPECT_TRUE(nodes_.IsRetired(first));
  EXPECT_NE(AddLookup(11, kNewParent), second);
  EXPECT_EQ(AddLookup(10, kNewParent), replacement);
}

TEST_F(DirectoryNodesTest, RequestAfterARenameConfirmsNoEarlierMove) {
  const KernelNodeId node = AddLookup(10, kOldParent);
  AddLookup(10, kNewParent);
  directories_.RecordRequest(kThread, kNewParent);
  directories_.RecordRename({kNewParent, "10"}, {kOldParent, "10"}, /*is_exchange=*/false);
  directories_.RecordRequest(kThread, node);
  EXPECT_TRUE(directories_.NeedsMove(InodeId{10}, kNewParent));
}

TEST_F(DirectoryNodesTest, RefusedCallTriesNoMove) {
  const KernelNodeId node = AddLookup(10, kOldParent);
  directories_.RecordRefusal(kThread, {});
  EXPECT_NE(AddLookup(10, kNewParent), node);
}

// A known issue: the move fails again, and the kernel does not repeat a rename twice.
TEST_F(DirectoryNodesTest, RefusedCallTriesNoMoveAfterALongWait) {
  const KernelNodeId node = AddLookup(10, kOldParent);
  directories_.RecordRefusal(kThread, {});
  const KernelNodeId replied_node =
      directories_.AddLookup(kThread, InodeId{10}, {kNewParent, "10"}, TimePoint{} + 11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(replied_node, node), "replied_node");
}

TEST_F(DirectoryNodesTest, CreationGetsATemporaryNodeUnlessTheEntryMayHaveMoved) {
  const KernelNodeId node = AddLookup(10, kOldParent);
  const auto add_creation_lookup = [&] {
    return directories_.AddLookup(kThread + 1, InodeId{10}, {kNewParent, "10"}, {},
                                  LookupPurpose::kCreation);
  };
  EXPECT_TRUE(nodes_.IsRetired(add_creation_lookup()));
  EXPECT_EQ(AddLookup(10, kNewParent), node);
  EXPECT_EQ(add_creation_lookup(), node);
}

TEST_F(DirectoryNodesTest, DelayExtendsARefusedCall) {
  directories_.RecordRefusal(kThread, {});
  directories_.RecordCallDelay(kThread, 11s);
  EXPECT_TRUE(directories_.MayBeRepeatingCall(kThread, TimePoint{} + 21s));
  EXPECT_FALSE(directories_.MayBeRepeatingCall(kThread, TimePoint{} + 22s));
}

TEST_F(DirectoryNodesTest, CallWithAnUnconfirmedMoveTriesNoOther) {
  const KernelNodeId first = AddLookup(10, kOldParent);
  const KernelNodeId second = AddLookup(11, kOldParent);
  EXPECT_EQ(AddLookup(10, kNewParent), first);
  EXPECT_TRUE(directories_.MayBeRepeatingCall(kThread, {}));
  EXPECT_NE(AddLookup(11, kNewParent), second);
  directories_.RecordCallEnd(kThread);
  EXPECT_FALSE(directories_.MayBeRepeatingCall(kThread, {}));
}

TEST_F(DirectoryNodesTest, FormerAncestorGetsANewNodeAtOnce) {
  const KernelNodeId outer = AddLookup(10, kOldParent);
  EXPECT_NE(AddLookup(10, AddLookup(11, outer)), outer);
}

TEST_F(DirectoryNodesTest, LookupBelowARetiredNodeLeavesTheCurrentNodeInPlace) {
  const KernelNodeId retired = AddLookup(10, kOldParent);
  nodes_.Retire(InodeId{10});
  const KernelNodeId current = AddLookup(10, kNewParent);
  const KernelNodeId child = AddLookup(11, current);
  const KernelNodeId alias = AddLookup(11, retired);
  EXPECT_TRUE(nodes_.IsRetired(alias));
  EXPECT_EQ(AddLookup(11, retired), alias);
  EXPECT_EQ(AddLookup(11, current), child);
  EXPECT_TRUE(nodes_.RemoveLookups(child, 2));
  EXPECT_TRUE(nodes_.RemoveLookups(alias, 2));
  EXPECT_FALSE(nodes_.IsKnown(InodeId{11}));
}

}  // namespace
}  // namespace hivefs
