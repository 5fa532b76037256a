#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

using TransactionCommandTest = ShardStateTest;

constexpr ShardId kCoordinator{7};

TEST_F(TransactionCommandTest, RequestRunsOnce) {
  const InodeId file = CreateInode("file");
  const ExecuteCommand link{MakeRequestKey(kMountA), {LinkStep{file, 1}}};
  TakeValue(Apply(link));
  EXPECT_EQ(Apply(link).status().code(), ErrorCode::kConflict);
  TakeValue(Apply(ExecuteCommand{{kMountA, 50, 50}}));
  EXPECT_EQ(Apply(link).status().code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(GetInode(file).attributes.link_count, 2U);
  EXPECT_EQ(tables_.ListInodes(MakeKey(kOutcomeTag, kMountA.journal)).size(), 1U);
}

TEST_F(TransactionCommandTest, OwnershipExcludesOtherWriters) {
  const InodeId file = CreateInode("file");
  ReleaseInode(CreateInode("other"));
  for (const Operation& operation : std::vector<Operation>{
           AcquireOperation{file}, SetAttributesOperation{.inode = file, .size = 0},
           UnlinkOperation{kRootInode, "file"}, LinkOperation{kRootInode, "link", file},
           RenameOperation{kRootInode, "other", kRootInode, "file"}}) {
    EXPECT_EQ(Execute(kMountB, operation).code(), ErrorCode::kBusy) << operation.index();
  }
}

TEST_F(TransactionCommandTest, IntentExcludesConflictingStepsAcrossARestart) {
  const InodeId directory = CreateInode("directory", S_IFDIR);
  const CreateOperation create{directory, "file", MakeInodeId(99, 1), S_IFREG};
  TakeValue(Apply(VoteRequest{{kCoordinator, 5}, kMountA, {LinkStep{directory, -1}}}));
  state_.intents.Reload();
  EXPECT_EQ(Execute(kMountA, create).code(), ErrorCode::kConflict);
  TakeValue(Apply(ResolveRequest{{kCoordinator, 5}, Decision::kCommit, 5}));
  EXPECT_EQ(Execute(kMountA, create).ToErrno(), ENOENT);
}

TEST_F(TransactionCommandTest, LateVoteIsRefused) {
  const InodeId file = CreateInode("file");
  const VoteRequest vote{{kCoordinator, 5}, kMountA, {LinkStep{file, 1}}};
  const ResolveRequest resolve{{kCoordinator, 5}, Decision::kCommit, 3};
  TakeValue(Apply(vote));
  TakeValue(Apply(resolve));
  EXPECT_FALSE(Apply(vote).ok());
  TakeValue(Apply(ResolveRequest{{kCoordinator, 9}, Decision::kAbort, 9}));
  EXPECT_FALSE(Apply(vote).ok());
  TakeValue(Apply(resolve));
  EXPECT_EQ(GetInode(file).attributes.link_count, 2U);
}

TEST_F(TransactionCommandTest, EndedMountGainsNoOwnership) {
  const InodeId id = MakeInodeId(99, 1);
  TakeValue(Apply(
      VoteRequest{{kCoordinator, 5}, kMountA, {CreateOperation{kRootInode, "new", id, S_IFDIR}}}));
  Register({{kMountA.journal, 2}});
  TakeValue(Apply(ResolveRequest{{kCoordinator, 5}, Decision::kCommit, 5}));
  EXPECT_TRUE(GetInode(id).IsDirectory());
  EXPECT_FALSE(GetInode(id).owner.journal);
}

TEST_F(TransactionCommandTest, FirstDecisionStands) {
  CreateInode("file");
  const uint64_t number =
      *Apply(BeginCommand{kCoordinator,
                          {MakeRequestKey(kMountA)},
                          MakePlan(UnlinkOperation{kRootInode, "file"})->steps});
  TakeValue(Apply(DecideCommand{{kCoordinator, number}, Decision::kAbort}));
  EXPECT_EQ(Apply(DecideCommand{{kCoordinator, number}, Decision::kCommit})->decision,
            Decision::kAbort);
  EXPECT_TRUE(tables_.FindEntry(kRootInode, "file"));
}

TEST_F(TransactionCommandTest, DirectoryMoveUpdatesLinkCountsAndParent) {
  const InodeId first = CreateInode("first", S_IFDIR);
  const InodeId second = CreateInode("second", S_IFDIR);
  const InodeId replaced = CreateInode("child", S_IFDIR, second);
  EXPECT_EQ(Execute(kMountA, RenameOperation{kRootInode, "first", kRootInode, "second"}).ToErrno(),
            ENOTEMPTY);
  TakeValue(Execute(kMountA, RenameOperation{kRootInode, "first", second, "child"}));
  EXPECT_EQ(GetInode(first).parent, second);
  EXPECT_EQ(GetInode(replaced).attributes.link_count, 0U);
  EXPECT_EQ(GetInode(second).attributes.link_count, 3U);
  EXPECT_EQ(GetInode(kRootInode).attributes.link_count, 3U);
}

}  // namespace
}  // namespace hivefs::metadata
