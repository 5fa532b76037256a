// A small file in a contended directory commits inside its rename, with no Prepare.

#include "protocol/metadata_admin.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

constexpr MountId kMount{JournalId{0xa}, 1};

// The test acts as the host.
class UnpreparedCommitTest : public MountedPoolTest {
 protected:
  UnpreparedCommitTest() {
    StartPool();
    TakeValue(CallShard(RegisterRequest{kMount}));
    const CreateOperation create{.parent = kRootInode, .name = "temporary", .mode = S_IFREG};
    const ExecuteReply created = TakeValue(CallShard(ExecuteRequest{kMount, 1, 1, create}));
    file_ = created.target;
    const Record record{{1, 1}, {}, WriteOperation{.inode = file_, .min_size = 5}, 1};
    rename_ = {kMount, 2, 2, RenameOperation{kRootInode, "temporary", kRootInode, "final"}};
    rename_.release = {{file_, 1}, {created.gc_epoch, {record}}};
  }

  template <typename Request>
  Result<typename Request::Reply> CallShard(const Request& request) {
    return Await(router_->Call(map_.GetMetadataShard(kRootInode).id, request));
  }

  Inode GetFile() { return TakeValue(CallShard(InspectInodesRequest{{file_}})).inodes.at(0); }
  void SealEpoch() { TakeValue(CallShard(SealRequest{rename_.release.unprepared.gc_epoch})); }

  InodeId file_;
  ExecuteRequest rename_;
};

TEST_F(UnpreparedCommitTest, RetryAfterTheSealGetsTheStoredSuccess) {
  ASSERT_OK(CallShard(rename_));
  SealEpoch();
  ASSERT_OK(CallShard(rename_));
  EXPECT_EQ(GetFile().name, "final");
  EXPECT_EQ(GetFile().attributes.size, 5U);
  EXPECT_FALSE(GetFile().owner.journal);
}

TEST_F(UnpreparedCommitTest, RefusalAfterTheSealChangesNothingAndIsFinal) {
  SealEpoch();
  EXPECT_EQ(CallShard(rename_).status().code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(GetFile().attributes.size, 0U);
  ASSERT_OK(CallShard(CommitRequest{kMount, rename_.release.unprepared.records}));
  EXPECT_EQ(CallShard(rename_).status().code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(GetFile().name, "temporary");
  EXPECT_EQ(GetFile().owner.journal, kMount.journal);
}

}  // namespace
}  // namespace hivefs
