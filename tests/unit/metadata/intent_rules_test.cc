// Commands that arrive between the two phases of a transaction.

#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

constexpr TransactionId kTransaction{ShardId{7}, 5};
constexpr ResolveRequest kCommit{kTransaction, Decision::kCommit};

// Host A owns "directory" and "directory/file". The root stands for a directory of another shard.
class IntentRulesTest : public ShardStateTest {
 protected:
  void UseRules(RuleVersion version) { TakeValue(Apply(StartTermCommand{{}, version})); }
  void Vote(const Step& step) { TakeValue(Apply(VoteRequest{kTransaction, kMountA, {step}})); }
  void ExecuteStep(const Step& step) {
    TakeValue(Apply(ExecuteCommand{MakeRequestKey(kMountA), {step}}));
  }

  void RemoveAndReap(InodeId id) {
    const Inode inode = GetInode(id);
    TakeValue(Apply(MakeCommit(UnlinkOperation{inode.parent, inode.name, inode.IsDirectory()})));
    ReleaseInode(id);
    TakeValue(Apply(ReapCommand{{{id, {}}}}));
  }

  void CommitAndRepair() {
    TakeValue(Apply(kCommit));
    commit_index_ = tables_.log_index();
    SendRepairs();
  }

  // Repeats each step, as a new leader may.
  void SendRepairs() {
    const Steps steps = tables_.Find<Steps>(MakeKey(kRepairTag, commit_index_)).value_or(Steps());
    for (size_t index = 0; index < steps.size(); ++index) {
      const RepairRequest request{{ShardId{1}, commit_index_, index}, steps[index]};
      TakeValue(Apply(request));
      TakeValue(Apply(request));
    }
  }

  uint64_t commit_index_ = 0;
  const InodeId directory_ = CreateInode("directory", S_IFDIR);
  const InodeId file_ = CreateInode("file", S_IFREG, directory_);
  const InodeId empty_directory_ = CreateInode("empty", S_IFDIR, directory_);
};

TEST_F(IntentRulesTest, RecordWaitsForTheRemovalOfItsDirectory) {
  const InodeId id = MakeInodeId(*Apply(AllocateSerialsRequest{1}), GetSlot(empty_directory_));
  const CommitRequest commit = MakeCommit(CreateOperation{empty_directory_, "new", id, S_IFREG});
  Vote(LinkStep{empty_directory_, -1});
  EXPECT_EQ(Apply(commit).status().code(), ErrorCode::kUnavailable);
  TakeValue(Apply(ResolveRequest{kTransaction, Decision::kAbort}));
  EXPECT_TRUE(Apply(commit).ok());
}

TEST_F(IntentRulesTest, ReaperKeepsTheInodeOfAnIntent) {
  TakeValue(Apply(MakeCommit(MakeWrite(file_, 0, 1, 10, 1))));
  UseRules(RuleVersion::k1);
  Vote(LinkStep{file_, 1, kRootInode, "link"});
  TakeValue(Apply(MakeCommit(UnlinkOperation{directory_, "file"})));
  UseRules(RuleVersion::k2);
  ReleaseInode(file_);
  TakeValue(Apply(ReapCommand{{{file_, {}}}, {file_}}));
  TakeValue(Apply(kCommit));
  EXPECT_EQ(GetInode(file_).attributes.link_count, 1U);
  EXPECT_EQ(GetInode(file_).attributes.mapped_bytes, 10U);
}

TEST_F(IntentRulesTest, OldLinkToAReapedFileIsRemoved) {
  UseRules(RuleVersion::k1);
  Vote(LinkStep{file_, 1, kRootInode, "link"});
  RemoveAndReap(file_);
  ExecuteStep(EntryStep{kRootInode, "link", {}, file_, S_IFREG});
  CommitAndRepair();
  EXPECT_FALSE(tables_.FindInode(file_));
  EXPECT_FALSE(tables_.FindEntry(kRootInode, "link"));
}

TEST_F(IntentRulesTest, OldMoveIntoAReapedDirectoryEndsInTheRootOnce) {
  UseRules(RuleVersion::k1);
  Vote(EntryStep{empty_directory_, "moved", {}, file_, S_IFREG});
  RemoveAndReap(empty_directory_);
  ExecuteStep(EntryStep{directory_, "file", file_});
  CommitAndRepair();
  EXPECT_EQ(GetInode(file_).parent, kRootInode);
  EXPECT_EQ(ResolveEntryName(tables_, {kRootInode, GetInode(file_).name}).inode, file_);

  // A second entry would have no link, and its removal would delete the file.
  const std::string name = GetInode(file_).name;
  TakeValue(Execute(kMountA, RenameOperation{kRootInode, name, directory_, "restored"}));
  SendRepairs();
  EXPECT_FALSE(tables_.FindEntry(kRootInode, name));
}

TEST_F(IntentRulesTest, CoordinatorAbortsAnOldTransactionInAReapedDirectory) {
  UseRules(RuleVersion::k1);
  const uint64_t number =
      *Apply(BeginCommand{kTransaction.coordinator,
                          {MakeRequestKey(kMountA)},
                          {EntryStep{empty_directory_, "link", {}, file_, S_IFREG}}});
  RemoveAndReap(empty_directory_);
  EXPECT_EQ(Apply(DecideCommand{{kTransaction.coordinator, number}, Decision::kCommit})->decision,
            Decision::kAbort);
}

TEST_F(IntentRulesTest, OnlyTheSoleWriterAcquiresADirectory) {
  ReleaseInode(directory_);
  ReleaseInode(empty_directory_);
  EXPECT_FALSE(Execute(kMountB, AcquireOperation{empty_directory_}).ok());
  EXPECT_TRUE(Execute(kMountA, AcquireOperation{empty_directory_}).ok());
  TakeValue(Apply(VoteRequest{kTransaction, kMountB, {EntryStep{directory_, "file", file_}}}));
  EXPECT_EQ(Execute(kMountA, AcquireOperation{directory_}).code(), ErrorCode::kConflict);
  TakeValue(Apply(kCommit));
  EXPECT_EQ(Execute(kMountA, AcquireOperation{directory_}).code(), ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace hivefs::metadata
