#include "metadata/state/file_locks.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

using JournalCommandTest = ShardStateTest;

constexpr MountId kSecondMountA{kMountA.journal, 2};

TEST_F(JournalCommandTest, RepeatedRecordHasNoEffect) {
  const InodeId file = CreateInode("file");
  const CommitRequest first = MakeCommit(MakeWrite(file, 0, 1, 10, 1));
  TakeValue(Apply(first));
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 1, 10, 2))));
  EXPECT_EQ(Apply(first)->watermark, (Sequence{1, 2}));
  EXPECT_EQ(GetReferenceCounts(), (ReferenceCounts{{MakeHash(2), 1}}));
}

TEST_F(JournalCommandTest, JournalsOfAHostAreListedWithoutAScan) {
  using Ids = std::vector<JournalId>;
  EXPECT_EQ(tables_.ListJournalsOfHost("host"), (Ids{kMountA.journal, kMountB.journal}));
  constexpr MountId kMountC{JournalId{0xc}, 1};
  TakeValue(Apply(RegisterCommand{{kMountC, 1}, {Role::kHost, "other"}}));
  TakeValue(Apply(SetPresenceCommand{kMountA, JournalPresence::kDisconnected}));

  store_.scanned_row_count = 0;
  EXPECT_EQ(tables_.ListJournalsOfHost("host"), Ids{kMountB.journal});
  EXPECT_EQ(tables_.ListJournalsOfHost("other"), Ids{kMountC.journal});
  EXPECT_EQ(store_.scanned_row_count, 0);

  TakeValue(Apply(SetPresenceCommand{kMountA, JournalPresence::kPresent}));
  EXPECT_EQ(tables_.ListJournalsOfHost("host"), (Ids{kMountA.journal, kMountB.journal}));
}

TEST_F(JournalCommandTest, GapStopsRecordsAndReleases) {
  const InodeId file = CreateInode("file");
  const CommitRequest commit{.mount = kMountA,
                             .records = {{{1, 5}, {1, 4}, MakeWrite(file, 0, 1, 10, 1), 1}},
                             .released_inodes = {{file, 1}}};
  EXPECT_EQ(Apply(commit).status().code(), ErrorCode::kConflict);
  EXPECT_EQ(GetInode(file).attributes.size, 0U);
  EXPECT_EQ(GetInode(file).owner.journal, kMountA.journal);
}

TEST_F(JournalCommandTest, EarlyRenameIsUndoneIfTheJournalLosesItsRecord) {
  for (const std::string fate : {"applied", "skipped", "passed", "released"}) {
    const InodeId file = CreateInode("temporary");
    CommitRequest commit = MakeCommit(MakeWrite(file, 0, 1, 10, 1));
    Record& record = commit.records.front();
    TakeValue(Execute(kMountA, RenameOperation{kRootInode,
                                               "temporary",
                                               kRootInode,
                                               fate,
                                               RenameMode::kNoReplace,
                                               {},
                                               file,
                                               {kMountA.journal, record.sequence}}));
    if (fate != "applied") record.operation = {};
    if (fate == "passed") ++record.sequence.counter;
    if (fate == "released") commit = {.mount = kMountA, .released_inodes = {{file, 1}}};
    TakeValue(Apply(commit));
    EXPECT_EQ(tables_.FindEntry(kRootInode, fate).has_value(), fate == "applied") << fate;
  }
}

TEST_F(JournalCommandTest, RecordNeedsTheCurrentOwnership) {
  const InodeId file = CreateInode("file");
  const CommitRequest commit = MakeCommit(MakeWrite(file, 0, 1, 10, 1));
  ReleaseInode(file);
  EXPECT_EQ(Apply(commit).status().code(), ErrorCode::kFailedPrecondition);
  TakeValue(Execute(kMountA, AcquireOperation{file}));
  EXPECT_EQ(Apply(commit).status().code(), ErrorCode::kFailedPrecondition);
  ReleaseInode(file);
  EXPECT_EQ(GetInode(file).owner, (Ownership{kMountA.journal, 2}));
}

TEST_F(JournalCommandTest, RecordCannotUnlinkAFileOfAnotherOwner) {
  const InodeId directory = CreateInode("directory", S_IFDIR);
  const InodeId file = CreateInode("file", S_IFREG, directory);
  ReleaseInode(file);
  TakeValue(Execute(kMountB, AcquireOperation{file}));
  EXPECT_FALSE(Apply(MakeCommit(UnlinkOperation{directory, "file"})).ok());
  EXPECT_EQ(GetInode(file).attributes.link_count, 1U);
}

TEST_F(JournalCommandTest, LateDuplicatePrepareDoesNotLeak) {
  const PrepareRequest second{kMountA, 2, {MakeHash(2)}};
  TakeValue(Apply(second));
  TakeValue(Apply(CommitRequest{.mount = kMountA, .released_prepare_ids = {2}}));
  TakeValue(Apply(second));
  TakeValue(Apply(PrepareRequest{kMountA, 1, {MakeHash(1)}}));
  TakeValue(Apply(second));
  EXPECT_EQ(GetReferenceCounts(), (ReferenceCounts{{MakeHash(1), 1}}));
}

TEST_F(JournalCommandTest, ReleaseIsNettedOnlyWithAnUnsealedOutboxRow) {
  PrepareRequest prepare{kMountA};
  while (prepare.hashes.size() < 20) prepare.hashes.push_back(MakeHash(prepare.hashes.size()));
  for (prepare.prepare_id = 1; prepare.prepare_id <= 2; ++prepare.prepare_id)
    TakeValue(Apply(prepare));
  TakeValue(Apply(CommitRequest{.mount = kMountA, .released_prepare_ids = {1}}));
  EXPECT_EQ(tables_.statistics().unsealed_delta_count, 20);
  EXPECT_EQ(GetReferenceCounts().at(MakeHash(1)), 1);
  TakeValue(Apply(SealRequest{1}));
  TakeValue(Apply(CommitRequest{.mount = kMountA, .released_prepare_ids = {2}}));
  EXPECT_EQ(tables_.outbox().end, tables_.outbox().unsealed_begin + 1);
  EXPECT_TRUE(GetReferenceCounts().empty());
}

TEST_F(JournalCommandTest, OutboxIsEmptiedWithoutScanningDeletedRows) {
  for (uint64_t epoch = 1; epoch <= 4; ++epoch) {
    TakeValue(Apply(PrepareRequest{kMountA, epoch, {MakeHash(epoch)}}));
    TakeValue(Apply(SealRequest{epoch}));
    RemoveGarbage();
  }
  EXPECT_EQ(store_.scanned_tombstone_count, 0);
  EXPECT_EQ(GetReferenceCounts(), (ReferenceCounts{{MakeHash(4), 1}}));
}

TEST_F(JournalCommandTest, RegistrationFencesTheEarlierMountAndKeepsItsData) {
  const InodeId file = CreateInode("file");
  const SetLockOperation lock{file, {.type = LockType::kExclusive}};
  TakeValue(Execute(kMountA, lock));
  TakeValue(Apply(PrepareRequest{kMountA, 1, {MakeHash(1)}}));
  EXPECT_EQ(Execute(kMountB, lock).ToErrno(), EAGAIN);

  Register({kSecondMountA, 7});
  TakeValue(
      Execute(kSecondMountA, CreateOperation{kRootInode, "new", MakeInodeId(99, 1), S_IFREG}));
  const RegisterReply reply = Register({kSecondMountA, 7});
  ASSERT_EQ(reply.owned_inodes.size(), 1U);
  EXPECT_EQ(reply.owned_inodes[0].inode, file);
  EXPECT_TRUE(reply.has_earlier_prepares);
  EXPECT_EQ(Apply(MakeCommit({})).status().code(), ErrorCode::kFenced);
  EXPECT_EQ(reply.locked_inodes, std::vector{file});
  EXPECT_EQ(Execute(kMountB, lock).ToErrno(), EAGAIN);
  TakeValue(Execute(kSecondMountA, SetLockOperation{file, {.lock_owner = kInheritedLockOwner}}));
  EXPECT_TRUE(Execute(kMountB, lock).ok());
  EXPECT_EQ(Execute(kMountB, AcquireOperation{file}).code(), ErrorCode::kBusy);

  TakeValue(Apply(CommitRequest{.mount = kSecondMountA, .release_earlier_prepares = true}));
  EXPECT_TRUE(GetReferenceCounts().empty());
}

TEST_F(JournalCommandTest, RestoredJournalIsOutdated) {
  TakeValue(Apply(MakeCommit({})));
  EXPECT_EQ(Register({kMountA, 2, {1, 1}}).outcome, RegisterOutcome::kOutdated);
  EXPECT_EQ(Register({kSecondMountA, 2, {}}).outcome, RegisterOutcome::kOutdated);
  EXPECT_EQ(Register({kSecondMountA, 2, {1, 1}}).outcome, RegisterOutcome::kRegistered);
}

TEST_F(JournalCommandTest, EvictionRetainsReferencesUntilForgotten) {
  const InodeId file = CreateInode("file");
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 1, 10, 1))));
  TakeValue(Apply(PrepareRequest{kMountA, 1, {MakeHash(2)}}));
  EXPECT_FALSE(Apply(ForgetJournalRequest{kMountA.journal}).ok());
  TakeValue(Apply(EvictCommand{kMountA.journal}));
  TakeValue(Execute(kMountB, SetAttributesOperation{.inode = file, .size = 0}));

  const RegisterReply reply = Register({kSecondMountA, 2, {1, 1}});
  ASSERT_EQ(reply.outcome, RegisterOutcome::kEvicted);
  const ReapCommand reap{{{reply.retained_files.at(0).copy, {}}}};
  TakeValue(Apply(reap));
  EXPECT_EQ(GetReferenceCounts(), (ReferenceCounts{{MakeHash(1), 1}, {MakeHash(2), 1}}));
  TakeValue(Apply(ForgetJournalRequest{kMountA.journal}));
  TakeValue(Apply(reap));
  EXPECT_TRUE(GetReferenceCounts().empty());
}

TEST_F(JournalCommandTest, RechunkNeedsAnUnownedAndUnchangedFile) {
  const InodeId file = CreateInode("file");
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 2, 5, 1))));
  RechunkCommand rechunk{file, GetInode(file).content_version,
                         MakeWrite(file, 0, 1, 10, 9).ranges[0]};
  EXPECT_EQ(Apply(rechunk).status().code(), ErrorCode::kConflict);
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 1, 5, 3))));
  ReleaseInode(file);
  EXPECT_EQ(Apply(rechunk).status().code(), ErrorCode::kConflict);
  rechunk.content_version = GetInode(file).content_version;
  EXPECT_TRUE(Apply(rechunk).ok());
  EXPECT_EQ(GetReferenceCounts(), (ReferenceCounts{{MakeHash(9), 1}}));
}

TEST_F(JournalCommandTest, UnlockSplitsARangeLock) {
  const InodeId file = CreateInode("file");
  TakeValue(Execute(kMountA, SetLockOperation{file, {LockType::kExclusive, false, 0, 99}}));
  TakeValue(Execute(kMountA, SetLockOperation{file, {LockType::kUnlock, false, 10, 19}}));
  EXPECT_FALSE(FindConflictingLock(ReadLocks(tables_, file), {LockType::kShared, false, 10, 19}));
  EXPECT_TRUE(FindConflictingLock(ReadLocks(tables_, file), {LockType::kShared, false, 9, 19}));
  EXPECT_TRUE(FindConflictingLock(ReadLocks(tables_, file), {LockType::kShared, false, 10, 20}));
  EXPECT_FALSE(FindConflictingLock(ReadLocks(tables_, file), {LockType::kExclusive, true}));
}

}  // namespace
}  // namespace hivefs::metadata
