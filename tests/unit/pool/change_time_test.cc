#include "protocol/metadata_admin.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

enum class FileChange : uint8_t { kWrite, kTruncation, kAllocation, kModeChange };

class ChangeTimeTest : public MountedPoolTest, public testing::WithParamInterface<FileChange> {
 protected:
  ChangeTimeTest() {
    StartPoolAndHost();
    file_ = CreateFile("file");
  }

  InodeId GetInodeId() const { return file_.entry.target.inode; }

  void ChangeFile() {
    const FileHandleId handle = file_.file.handle;
    const auto set_attributes = [&](AttributeChange change) {
      RunOnHost([&] { return host_->SetAttributes({}, GetInodeId(), change); });
    };
    switch (GetParam()) {
      case FileChange::kWrite:
        return WriteBytes(handle, 0, "data");
      case FileChange::kTruncation:
        return set_attributes({.size = kMiB, .handle = handle});
      case FileChange::kAllocation:
        RunOnHost([&] { return host_->Allocate(handle, 0, 0, kMiB); });
        return;
      case FileChange::kModeChange:
        return set_attributes({.permissions = 0600});
    }
  }

  Timestamp GetHostChangeTime() {
    return RunOnHost([&] { return host_->GetAttributes(GetInodeId()); }).attributes.change_time;
  }

  Timestamp GetCommittedChangeTime() {
    RunOnHost([&] { return host_->Drain(); });
    const ShardId shard = map_.GetMetadataShard(GetInodeId()).id;
    const auto reply = Await(router_->Call(shard, InspectInodesRequest{{GetInodeId()}}));
    return reply->inodes.at(0).attributes.change_time;
  }

  CreateReply file_;
};

TEST_P(ChangeTimeTest, AnOvertakenRecordKeepsTheTimeOfALaterUnlink) {
  RunOnHost([&] { return host_->Link(GetInodeId(), kRootInode, "link"); });
  WriteBytes(file_.file.handle, 0, "earlier");
  ChangeFile();
  const Timestamp record_time = GetHostChangeTime();
  host_process_->JumpWallClock(1s);
  RunOnHost([&] { return host_->Unlink(kRootInode, "link"); });
  const Timestamp unlink_time = GetHostChangeTime();
  EXPECT_GT(unlink_time, record_time);
  EXPECT_EQ(GetCommittedChangeTime(), unlink_time);
}

TEST_P(ChangeTimeTest, ARecordResetsATimeInTheFuture) {
  host_process_->JumpWallClock(24h);
  WriteBytes(file_.file.handle, 0, "future");
  const Timestamp future_time = GetCommittedChangeTime();
  host_process_->JumpWallClock(-24h);
  ChangeFile();
  const Timestamp reset_time = GetHostChangeTime();
  EXPECT_LT(reset_time, future_time);
  EXPECT_EQ(GetCommittedChangeTime(), reset_time);
}

INSTANTIATE_TEST_SUITE_P(AllChanges, ChangeTimeTest,
                         testing::Values(FileChange::kWrite, FileChange::kTruncation,
                                         FileChange::kAllocation, FileChange::kModeChange));

}  // namespace
}  // namespace hivefs
