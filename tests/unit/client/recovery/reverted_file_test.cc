// A process continues by path on a file whose changes an eviction has discarded.

#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

// The parameter is whether the host mounts again before it learns of its eviction.
class RevertedFileTest : public RecoveryFixture, public testing::WithParamInterface<bool> {
 protected:
  RevertedFileTest() {
    CommitFile(0, "/file", "base");
    inode_ = GetInodeId("/file");
    const TestFile file = OpenPath(0, "/file");
    IsolateHost();
    WriteDurably(file, 4, " synced");
    CloseFile(file);
    EvictHost();
    if (GetParam()) {
      StopHost();
      StartHost();
    } else {
      ReconnectHost();
    }
  }

  int TryOpen(int flags) {
    return GetErrno([&](SimulatedMount& mount) { return mount.Open("/file", flags); });
  }
  int TryChange(AttributeChange change) {
    return GetErrno(
        [&](auto& mount) { return mount.filesystem().SetAttributes({}, inode_, change); });
  }

  InodeId inode_;
};

TEST_P(RevertedFileTest, EachChangeFailsUntilTheLossIsAcknowledged) {
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(TryOpen(O_WRONLY | O_APPEND), EIO);
    EXPECT_EQ(TryOpen(O_RDWR), EIO);
    EXPECT_EQ(TryChange({.size = 8}), EIO);
    EXPECT_EQ(TryChange({.permissions = 0444}), EIO);
    ASSERT_EQ(TryRename("/file", "/published"), EIO);
  }
  EXPECT_EQ(ReadPath(0, "/file"), "base");
  ExpectReportedLoss();
  EXPECT_EQ(TryOpen(O_WRONLY | O_APPEND), 0);
}

TEST_P(RevertedFileTest, AnAcknowledgementLeavesTheFirstRenameOfTheSameMountItsError) {
  ExpectReportedLoss();
  if (!GetParam()) {
    EXPECT_EQ(TryRename("/file", "/published"), EIO);
  }
  EXPECT_EQ(TryRename("/file", "/published"), 0);
}

TEST_P(RevertedFileTest, ARewriteEndsTheError) {
  WritePath("/file", "rewritten");
  EXPECT_EQ(TryOpen(O_WRONLY | O_APPEND), 0);
  EXPECT_EQ(TryRename("/file", "/published"), 0);
  EXPECT_EQ(ReadPath(1, "/published"), "rewritten");
}

INSTANTIATE_TEST_SUITE_P(Remount, RevertedFileTest, testing::Bool());

}  // namespace
}  // namespace hivefs
