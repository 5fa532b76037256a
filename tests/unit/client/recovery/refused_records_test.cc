#include "simulation/cluster/ownership_fault.h"
#include "unit/chunking/test_bytes.h"
#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

// All files share one shard, and so one chain of records.
class RefusedRecordsTest : public RecoveryFixture {
 protected:
  RefusedRecordsTest() : RecoveryFixture(/*metadata_shard_count=*/1) {}

  TestFile OpenRefusedFile(const std::string& path) {
    CommitFile(1, path, "base");
    const TestFile file = OpenPath(0, path);
    TakeValue(Await(ReleaseWithoutOwner(cluster_, cluster_.hosts()[0], GetInodeId(path))));
    return file;
  }

  void DamageAllReplicas() {
    for (SimulatedNode& node : cluster_.nodes())
      DamageBytes(node.process(), content_.substr(100, 32));
    EXPECT_EQ(
        Await(cluster_.StartNewHost().RunApplication([](SimulatedMount& mount) -> Task<Status> {
          co_return (co_await mount.ReadFile("/source")).status();
        })).ToErrno(),
        EIO);
  }

  std::mt19937_64 generator_{1};
  // The hole ends the last chunk.
  const std::string content_ = DrawBytes(generator_, 100 * kKiB) + std::string(8 * kKiB, '\0');
};

TEST_F(RefusedRecordsTest, CostOnlyTheirFile) {
  const TestFile refused = OpenRefusedFile("/refused");
  const TestFile other = OpenPath(0, "/other");
  WriteDurably(other, 0, "before");
  WriteDurably(refused, 4, " synced");
  WriteDurably(other, 6, " between");
  simulator_.RunFor(5s);
  EXPECT_EQ(TryWrite(refused), EIO);
  WriteDurably(other, 14, " after");
  EXPECT_EQ(ReadPath(1, "/other"), "before between after");
  EXPECT_EQ(ReadPath(0, "/refused"), "base");
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/refused.incomplete", "base synced"}}));
  WritePath("/refused", "rewritten");
  EXPECT_EQ(ReadPath(1, "/refused"), "rewritten");
}

TEST_F(RefusedRecordsTest, LeakNoLockWhoseUnlockAwaitsTheirFile) {
  CommitFile(0, "/lock", "");
  const auto set_lock = [](SimulatedMount& mount, TestFile file, LockType type) {
    return mount.filesystem().SetLock({}, file.handle, {.type = type}, /*wait=*/false);
  };
  const TestFile lock = OpenPath(0, "/lock", O_RDONLY);
  RunOnHost(0, [&](auto& mount) { return set_lock(mount, lock, LockType::kExclusive); });
  const TestFile refused = OpenRefusedFile("/refused");
  IsolateHost();
  WriteDurably(refused, 4, " synced");
  // The flush of these bytes, which are like the writeback of a mapping, waits for journal space.
  for (uint64_t index = 1; index <= 9; ++index) {
    CallOnFile(refused, &Filesystem::Write, index * kMiB,
               Buffer::FromString(DrawBytes(generator_, kMiB)),
               WriteFlags{.ignores_capacity = true});
  }
  const auto unlock = [&](SimulatedMount& mount) {
    return set_lock(mount, lock, LockType::kUnlock);
  };
  TaskScope tasks;
  const Future<Status> unlocked =
      tasks.Submit([&] { return cluster_.hosts()[0].RunApplication(unlock); });
  simulator_.RunFor(1s);
  ReconnectHost();
  EXPECT_OK(Await(unlocked));
  const TestFile other = OpenPath(1, "/lock", O_RDONLY);
  EXPECT_OK(Await(cluster_.hosts()[1].RunApplication(
      [&](SimulatedMount& mount) { return set_lock(mount, other, LockType::kExclusive); })));
  EXPECT_EQ(TryDrain(), EIO);
}

TEST_F(RefusedRecordsTest, HoldNothingAfterAnInterruptedExport) {
  const TestFile file = OpenRefusedFile("/refused");
  IsolateHost();
  WriteDurably(file, 4, " synced");
  StopHost();
  ExpectInterruptedExportIsReleased();
  EXPECT_EQ(ReadExports()["/refused.incomplete"], "base synced");
}

TEST_F(RefusedRecordsTest, CannotRestOnAReadOfTheNextOwnersVersion) {
  CommitFile(1, "/file", DrawBytes(generator_, 2 * kMiB));
  const TestFile file = OpenPath(0, "/file");
  WriteDurably(file, 0, "owned");
  DrainHost(0);
  // Unlike an eviction, which a lease renewal reveals, this loss stays unnoticed.
  ASSERT_OK(Await(ReleaseWithoutOwner(cluster_, cluster_.hosts()[0], GetInodeId("/file"))));
  CommitFile(1, "/file", DrawBytes(generator_, 2 * kMiB));
  const auto read_byte = [&](auto& mount) { return mount.filesystem().Read(file.handle, kMiB, 1); };
  EXPECT_EQ(GetErrno(read_byte), EIO);
}

TEST_F(RefusedRecordsTest, DoNotBlockAReplayOrPublishTheirFile) {
  MakeDirectory(0, "/shot");
  const TestFile file = OpenPath(0, "/shot/temporary");
  DrainHost(0);
  ASSERT_OK(
      Await(ReleaseWithoutOwner(cluster_, cluster_.hosts()[0], GetInodeId("/shot/temporary"))));
  IsolateHost();
  WriteDurably(file, 0, "frame");
  ASSERT_EQ(TryRename("/shot/temporary", "/shot/frame"), 0);
  WritePath("/shot/later", "later");
  StopHost();
  StartHost();
  EXPECT_EQ(ReadPath(1, "/shot/later"), "later");
  EXPECT_EQ(GetErrno([](auto& mount) { return mount.ResolvePath("/shot/frame"); }), ENOENT);
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/shot/frame.incomplete", "frame"}}));
  EXPECT_EQ(TryRename("/shot/temporary", "/shot/frame"), EIO);
  ExpectReportedLoss();
  CommitFile(0, "/shot/frame", "again");
}

TEST_F(RefusedRecordsTest, DoNotMarkOtherFilesAsIncompleteAfterAnEviction) {
  const TestFile second = OpenRefusedFile("/second");
  MakeDirectory(0, "/shot");
  const TestFile first = OpenPath(0, "/shot/temporary");
  DrainHost(0);
  ASSERT_OK(
      Await(ReleaseWithoutOwner(cluster_, cluster_.hosts()[0], GetInodeId("/shot/temporary"))));
  IsolateHost();
  WriteDurably(first, 0, "frame");
  WriteDurably(second, 0, "next");
  ASSERT_EQ(TryRename("/shot/temporary", "/shot/frame"), 0);
  WritePath("/shot/later", "later");
  const uint64_t record_count = GetHostStatus(0).backlog_record_count;
  simulator_.fabric().HealAll();
  // The skip record of the rename then waits for the export of the second file.
  while (GetHostStatus(0).backlog_record_count == record_count) simulator_.RunFor(100us);
  IsolateHost();
  EvictHost();
  ReconnectHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/second.incomplete", "next"},
                                           {"/shot/frame.incomplete", "frame"},
                                           {"/shot/later", "later"}}));
}

TEST_F(RefusedRecordsTest, DoNotAffectANewOwnershipThatBeginsDuringTheReplay) {
  const TestFile file = OpenRefusedFile("/file");
  const InodeId inode = GetInodeId("/file");
  IsolateHost();
  WriteDurably(file, 4, content_);
  StopHost();
  simulator_.fabric().latency() = {.minimum = 20ms, .maximum = 20ms};
  cluster_.hosts()[0].Start();
  const OpenReply reply = RunOnHost(
      0, [&](auto& mount) { return mount.filesystem().Open({}, inode, O_RDWR | O_TRUNC); });
  WriteDurably({0, reply.handle}, 0, "next");
  ExpectReportedLoss();
  EXPECT_EQ(ReadPath(1, "/file"), "next");
}

TEST_F(RefusedRecordsTest, FailAnOpenThatBeginsDuringTheReplayButNotTheNextOwnership) {
  const TestFile file = OpenRefusedFile("/file");
  const InodeId inode = GetInodeId("/file");
  IsolateHost();
  WriteDurably(file, 4, content_);
  StopHost();
  simulator_.fabric().latency() = {.minimum = 20ms, .maximum = 20ms};
  cluster_.hosts()[0].Start();
  const OpenReply reply = RunOnHost(0, [&](SimulatedMount& mount) -> Task<Result<OpenReply>> {
    EXPECT_EQ((co_await mount.filesystem().Open({}, inode, O_RDWR)).status().ToErrno(), EIO);
    EXPECT_TRUE(mount.filesystem().GetHostStatus().has_unreported_loss);
    mount.filesystem().AcknowledgeLoss();
    co_return co_await mount.filesystem().Open({}, inode, O_RDWR);
  });
  WriteDurably({0, reply.handle}, 0, "ne");
  EXPECT_EQ(TryDrain(), 0);
  EXPECT_EQ(ReadPath(1, "/file"), "nese");
}

TEST_F(RefusedRecordsTest, AChunkThatIsDamagedAfterTheRecoveryCostsOnlyItsFile) {
  const std::string first = DrawBytes(generator_, 4000);
  const TestFile file = OpenPath(0, "/file");
  const TestFile other = OpenPath(0, "/other");
  IsolateHost();
  WriteDurably(file, 0, first);
  WriteDurably(file, 5000, "second");
  WriteDurably(other, 0, "other");
  StopHost();
  for (const size_t index : {1, 2}) cluster_.nodes()[index].process().Pause();
  cluster_.hosts()[0].Start();
  ASSERT_GT(GetHostStatus(0).backlog_record_count, 0U);
  DamageBytes(GetProcess(0), first);
  for (const size_t index : {1, 2}) cluster_.nodes()[index].process().Resume();
  simulator_.RunFor(15s);
  EXPECT_EQ(ReadPath(1, "/file"), "");
  EXPECT_EQ(ReadPath(1, "/other"), "other");
  EXPECT_EQ(ReadExports(),
            (ContentsByPath{{"/file.incomplete", std::string(5000, '\0') + "second"}}));
  ExpectReportedLoss();
  CommitFile(0, "/file", "rewritten");
}

TEST_F(RefusedRecordsTest, ACloneOfALostChunkFailsAndBlocksNothing) {
  CommitFile(1, "/source", content_);
  DamageAllReplicas();
  const TestFile source = OpenPath(0, "/source", O_RDONLY);
  const TestFile copy = OpenPath(0, "/copy");
  EXPECT_EQ(GetErrno([&](SimulatedMount& mount) {
              return mount.filesystem().CopyFileRange(
                  {.source = source.handle, .destination = copy.handle, .length = kMiB});
            }),
            EIO);
  WriteDurably(copy, 0, "written");
  EXPECT_EQ(ReadPath(1, "/copy"), "written");
}

TEST_F(RefusedRecordsTest, AnOmittedChunkWithNoIntactCopyDoesNotBlockTheReplay) {
  CommitFile(1, "/source", content_);
  const TestFile copy = OpenPath(0, "/copy");
  const TestFile other = OpenPath(0, "/other");
  DrainHost(0);
  WriteRange(copy, 0, content_);
  while (GetHostStatus(0).backlog_record_count == 0) simulator_.RunFor(100us);
  IsolateHost();
  WriteDurably(other, 0, "other");
  ASSERT_LT(GetHostStatus(0).journal_used_bytes, 32 * kKiB);
  StopHost();
  DamageAllReplicas();
  StartHost();
  EXPECT_EQ(GetHostStatus(0).backlog_record_count, 0U);
  EXPECT_EQ(ReadPath(1, "/other"), "other");
  EXPECT_EQ(GetErrno([](auto& mount) { return mount.ReadFile("/copy"); }), EIO);
  CommitFile(1, "/restored", content_);
  EXPECT_TRUE(ReadPath(0, "/copy") == content_);
}

}  // namespace
}  // namespace hivefs
