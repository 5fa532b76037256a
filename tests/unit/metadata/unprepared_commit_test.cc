// The logs of release 0.1.0 have renames that also commit records and release the file.

#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

class UnpreparedCommitTest : public ShardStateTest {
 protected:
  UnpreparedCommitTest() {
    TakeValue(Apply(StartTermCommand{{}, RuleVersion::k1}));
    file_ = CreateInode("temporary");
    rename_.request = MakeRequestKey(kMountA);
    rename_.steps = MakePlan(RenameOperation{kRootInode, "temporary", kRootInode, "final"})->steps;
    for (Step& step : rename_.steps) {
      if (auto* link = std::get_if<LinkStep>(&step)) link->released_generation = 1;
    }
    rename_.unprepared = {tables_.GetOpenEpoch(), MakeCommit(MakeWrite(file_, 0, 1, 5, 1)).records};
  }

  InodeId file_;
  ExecuteCommand rename_;
};

TEST_F(UnpreparedCommitTest, RenameCommitsTheRecordsAndReleasesTheFileOnce) {
  ASSERT_TRUE(Apply(rename_).ok());
  TakeValue(Apply(SealRequest{rename_.unprepared.gc_epoch}));
  EXPECT_EQ(Apply(rename_).status().code(), ErrorCode::kConflict);
  EXPECT_EQ(GetInode(file_).name, "final");
  EXPECT_EQ(GetInode(file_).attributes.size, 5U);
  EXPECT_FALSE(GetInode(file_).owner.journal);
  EXPECT_EQ(GetReferenceCounts(), (ReferenceCounts{{MakeHash(1), 1}}));
}

TEST_F(UnpreparedCommitTest, RenameAfterTheSealChangesNothing) {
  TakeValue(Apply(SealRequest{rename_.unprepared.gc_epoch}));
  const auto rows = store_.values();
  EXPECT_EQ(Apply(rename_).status().code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(store_.values(), rows);
}

}  // namespace
}  // namespace hivefs::metadata
