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

}  // namespace
}  // namespace hivefs
