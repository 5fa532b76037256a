#include "client/kernel/kernel_inode_table.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

constexpr InodeId kInode{7};

TEST(KernelInodeTableTest, KeepsANodeUntilAllItsLookupsAreForgotten) {
  KernelInodeTable table;
  const KernelNodeId node = table.AddLookup(kInode);
  EXPECT_EQ(table.AddLookup(kInode), node);
  EXPECT_FALSE(table.RemoveLookups(node, 1));
  EXPECT_TRUE(table.IsKnown(kInode));
  EXPECT_TRUE(table.RemoveLookups(node, 1));
  EXPECT_FALSE(table.IsKnown(kInode));
}

TEST(KernelInodeTableTest, NamesNoRetiredNodeThatTheKernelStillHas) {
  KernelInodeTable table;
  const KernelNodeId retired = table.AddLookup(kInode);
  table.Retire(kInode);
  const KernelNodeId replacement = table.AddLookup(kInode);
  EXPECT_EQ(table.GetInode(replacement), kInode);
  table.RemoveLookups(replacement, 1);
  EXPECT_TRUE(table.IsRetired(retired));
  EXPECT_NE(table.GetCurrentNode(kInode), retired);
  table.RemoveLookups(retired, 1);
  EXPECT_FALSE(table.IsKnown(kInode));
}

}  // namespace
}  // namespace hivefs
