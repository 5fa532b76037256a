#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

using OverfullPoolTest = MountedPoolTest;

TEST_F(OverfullPoolTest, DeletingAJournaledFileThatExceedsThePoolFreesIt) {
  StartPoolAndHost({.capacity_bytes = 3 * kMiB});
  const FileHandleId handle = CreateFile("large").file.handle;
  const std::string content = random_.GenerateBytes(8 * kMiB);
  simulator_.fabric().Isolate("host");
  WriteBytes(handle, 0, content);
  RunOnHost([&] { return host_->Sync(handle); });
  simulator_.fabric().HealAll();
  RunOnHost([&] { return host_->Unlink(kRootInode, "large"); });

  // While the file is open, nothing of it may be dropped.
  simulator_.RunFor(2min);
  const BufferList bytes = RunOnHost([&] { return host_->Read(handle, 0, content.size()); });
  EXPECT_TRUE(JoinBuffers(bytes).view() == content);
  EXPECT_GT(host_process_->Call([&] { return host_->GetHostStatus(); }).backlog_record_count, 0);

  CloseAndDrain(handle);
  simulator_.RunFor(5s);
  CollectGarbage();
  const AuditFindings findings = Audit().findings;
  EXPECT_TRUE(findings.IsClean());
  EXPECT_EQ(findings.chunk_count, 0);
}

TEST_F(OverfullPoolTest, CopyOfAFileThatCannotCommitFails) {
  StartPoolAndHost({.capacity_bytes = 3 * kMiB});
  const FileHandleId source = CreateFile("source").file.handle;
  const FileHandleId copy = CreateFile("copy").file.handle;
  simulator_.fabric().Isolate("host");
  WriteBytes(source, 0, random_.GenerateBytes(8 * kMiB));
  RunOnHost([&] { return host_->Sync(source); });
  simulator_.fabric().HealAll();
  const int error_number = RunOnHost([&]() -> Task<Result<int>> {
    const auto length =
        co_await AwaitFor(20s, host_->CopyFileRange({source, 0, copy, 0, 8 * kMiB}));
    co_return length ? length->status().ToErrno() : ETIMEDOUT;
  });
  EXPECT_EQ(error_number, ENOSPC);
}

TEST_F(OverfullPoolTest, TheSmallestNodeLimitsTheReportedSpace) {
  StartPoolAndHost({.capacity_bytes = kGiB});
  options_.capacity_bytes = 64 * kMiB;
  nodes_[1]->Kill();
  StartNode(1);
  simulator_.RunFor(3s);
  const FilesystemSpace space = RunOnHost([&] { return host_->GetSpace(); });
  EXPECT_EQ(space.total_bytes, 64 * kMiB);
  EXPECT_EQ(space.available_bytes / kMiB, GetNodeStatistics(1).available_bytes / kMiB);
}

// The parameter is the step before which the host loses power, or 0.
class QueuedDeletionTest : public MountedPoolTest, public testing::WithParamInterface<int> {
 protected:
  void BeginStep(int step) {
    if (step != GetParam()) return;
    host_process_->CutPower();
    StartHost();
  }
};

TEST_P(QueuedDeletionTest, FreesSpaceForAnEarlierFileThatDoesNotFit) {
  StartPoolAndHost();
  const CreateReply original = CreateFile("original");
  const CreateReply clone = CreateFile("clone");
  const CreateReply live = CreateFile("live");
  WriteBytes(original.file.handle, 0, random_.GenerateBytes(4 * kMiB));
  RunOnHost([&] { return host_->Drain(); });
  options_.capacity_bytes = 3 * kMiB;
  RestartAllNodesAfterPowerCut();
  const std::string content = random_.GenerateBytes(kMiB);
  simulator_.fabric().Isolate("host");
  WriteBytes(live.file.handle, 0, content);
  RunOnHost([&] { return host_->Sync(live.file.handle); });
  simulator_.fabric().HealAll();
  // The clone's record waits behind those of "live", and soon only its Prepare holds its chunks.
  ASSERT_EQ(
      RunOnHost([&] {
        return host_->CopyFileRange({original.file.handle, 0, clone.file.handle, 0, 4 * kMiB});
      }),
      4 * kMiB);
  RunOnHost([&]() -> Task<Status> {
    HIVEFS_CO_TRY(co_await host_->Flush(clone.file.handle));
    for (const CreateReply& file : {original, clone, live})
      co_await host_->Release(file.file.handle);
    co_return co_await host_->Unlink(kRootInode, "original");
  });
  simulator_.RunFor(30s);
  CollectGarbage();

  BeginStep(1);
  EXPECT_EQ(RunOnHost([&] { return host_->Lookup(kRootInode, "clone"); }).target.attributes.size,
            4 * kMiB);
  ASSERT_TRUE(GetExtents(clone.entry.target.inode).empty());
  RunOnHost([&] { return host_->Unlink(kRootInode, "clone"); });
  simulator_.RunFor(1min);
  simulator_.fabric().Isolate("host");
  CollectGarbage();
  simulator_.fabric().HealAll();
  BeginStep(2);
  RunOnHost([&] { return host_->Drain(); });
  EXPECT_EQ(GetExtents(live.entry.target.inode).back().GetEnd(), content.size());
  simulator_.RunFor(5s);
  CollectGarbage();
  EXPECT_TRUE(Audit().findings.IsClean());
}

INSTANTIATE_TEST_SUITE_P(PowerCut, QueuedDeletionTest, testing::Range(0, 3));

}  // namespace
}  // namespace hivefs
