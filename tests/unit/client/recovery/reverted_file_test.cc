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

TEST_P(RevertedFileTest, TheErrorAndItsEndSurviveFurtherMounts) {
  for (int count = 0; count < 2; ++count) {
    StopHost();
    StartHost();
    ASSERT_EQ(TryOpen(O_WRONLY | O_APPEND), EIO);
  }
  ExpectReportedLoss();
  StopHost();
  StartHost();
  EXPECT_EQ(TryOpen(O_WRONLY | O_APPEND), 0);
}

TEST_P(RevertedFileTest, ACrashAfterATruncationLeavesTheErrorOrAnEmptyFile) {
  ASSERT_EQ(TryOpen(O_WRONLY | O_TRUNC), 0);
  simulator_.RunFor(10ms);
  StopHost();
  StartHost();
  EXPECT_EQ(TryOpen(O_WRONLY | O_APPEND), ReadPath(0, "/file").empty() ? 0 : EIO);
}

INSTANTIATE_TEST_SUITE_P(Remount, RevertedFileTest, testing::Bool());

// The parameter is as above.
class RevertedTreeTest : public RecoveryFixture, public testing::WithParamInterface<bool> {
 protected:
  RevertedTreeTest() {
    for (const char* path : {"/job", "/job/shot", "/other"}) MakeDirectory(1, path);
    CommitFile(1, "/job/shot/file", "base");
  }

  void RevertFiles(const std::vector<TestFile>& files) {
    IsolateHost();
    for (const TestFile file : files) {
      WriteDurably(file, 4, " synced");
      CloseFile(file);
    }
    EvictHost();
    if (GetParam()) StopHost();
    GetParam() ? StartHost() : ReconnectHost();
  }
};

TEST_P(RevertedTreeTest, ARenameOfAnyAncestorFails) {
  RevertFiles({OpenPath(0, "/job/shot/file")});
  EXPECT_EQ(TryRename("/job/shot", "/job/published"), EIO);
  EXPECT_EQ(TryRename("/job", "/published"), EIO);
  EXPECT_EQ(TryRename("/other", "/unaffected"), 0);
}

TEST_P(RevertedTreeTest, ARenameOfAnAncestorThatTheHostHasNotSeenFails) {
  const TestFile file = OpenPath(0, "/job/shot/file");
  RunOnHost(1, [](auto& mount) { return mount.Rename("/job/shot", "/other/shot"); });
  RevertFiles({file});
  ASSERT_EQ(TryRename("/other", "/published"), EIO);
  ExpectReportedLoss();
  EXPECT_EQ(TryRename("/other", "/published"), 0);
}

TEST_P(RevertedTreeTest, ARenameAboveAnOlderHardLinkFails) {
  const InodeId file = GetInodeId("/job/shot/file");
  const InodeId directory = GetInodeId("/other");
  RunOnHost(1, [&](auto& mount) { return mount.filesystem().Link(file, directory, "link"); });
  RevertFiles({OpenPath(0, "/job/shot/file")});
  EXPECT_EQ(TryRename("/job", "/published"), EIO);
}

TEST_P(RevertedTreeTest, ARenameAboveAFileFailsAfterItsNewestLinkIsRemoved) {
  const InodeId file = GetInodeId("/job/shot/file");
  RunOnHost(1, [&](auto& mount) { return mount.filesystem().Link(file, kRootInode, "link"); });
  RunOnHost(1, [](auto& mount) { return mount.Remove("/link"); });
  RevertFiles({OpenPath(0, "/job/shot/file")});
  EXPECT_EQ(TryRename("/job", "/published"), EIO);
}

TEST_P(RevertedTreeTest, MoreFilesThanTheSuperblockListsStayMarked) {
  std::vector<TestFile> files;
  files.reserve(400);
  for (int index = 0; index < 400; ++index) {
    files.push_back(OpenPath(0, fmt::format("/job/shot/{}", index)));
  }
  DrainHost(0);
  RevertFiles(files);
  StopHost();
  StartHost();
  for (size_t index = 0; index < files.size(); ++index) {
    ASSERT_EQ(TryRename(fmt::format("/job/shot/{}", index), "/published"), EIO);
  }
  EXPECT_EQ(TryRename("/job", "/published"), EIO);
  WritePath("/job/shot/399", "rewritten");
  EXPECT_EQ(TryRename("/job/shot/399", "/published"), 0);
}

INSTANTIATE_TEST_SUITE_P(Remount, RevertedTreeTest, testing::Bool());

}  // namespace
}  // namespace hivefs
