#include "client/kernel/kernel_file.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

using Action = KernelFile::Action;
using enum Action::Kind;

constexpr uint64_t kOldSize = 5000;
constexpr FileRange kFirstPages{0, 2 * kKernelPageSize};
constexpr uint64_t kReader = 1;
constexpr uint64_t kWriter = 2;

// A file that one reader has open, and has read to its end.
class KernelFileTest : public testing::Test {
 protected:
  KernelFileTest() {
    file_.SetHandle(kReader, {});
    file_.pages().BeginRead(kFirstPages);
    file_.pages().EndRead(kFirstPages, kOldSize);
  }

  uint64_t ChangeRemotely(uint64_t size) {
    file_.RecordRemoteChange(size, /*is_rewritten=*/true);
    return file_.RequestUpdate();
  }

  Action TakeAction(Action::Kind expected) {
    const std::optional<Action> action = file_.TakeAction();
    EXPECT_TRUE(action && action->kind == expected);
    return action.value_or(Action{expected});
  }

  Action RunAction(Action::Kind expected, std::optional<uint64_t> observed_size = std::nullopt) {
    const Action action = TakeAction(expected);
    file_.CompleteAction(action, observed_size);
    return action;
  }

  void ExpectUpdated(uint64_t ticket, bool is_expected = true) {
    EXPECT_FALSE(file_.TakeAction());
    EXPECT_EQ(file_.IsUpdated(ticket), is_expected);
  }

  KernelFile file_{{.size = kOldSize}};
};

TEST_F(KernelFileTest, RaisesTheSizeOnlyAfterThePaddedPageIsGone) {
  const uint64_t ticket = ChangeRemotely(6000);
  const Action removal = TakeAction(kRemovePages);
  EXPECT_EQ(removal.padded_page, GetPageRange(kOldSize));
  ExpectUpdated(ticket, false);
  EXPECT_FALSE(file_.MayApplySize(6000));
  EXPECT_FALSE(file_.MayReplyToRead(kFirstPages, kOldSize));
  file_.CompleteAction(removal);
  EXPECT_EQ(RunAction(kRaiseSize).size, 6000);
  ExpectUpdated(ticket);
  EXPECT_TRUE(file_.MayApplySize(6000));
}

TEST_F(KernelFileTest, GrowthDuringARemovalNeedsAnotherRemoval) {
  ChangeRemotely(6000);
  const Action first_removal = TakeAction(kRemovePages);
  file_.pages().BeginRead(kFirstPages);
  file_.pages().EndRead(kFirstPages, 6000);
  const uint64_t ticket = ChangeRemotely(7000);
  file_.CompleteAction(first_removal);
  const Action second_removal = TakeAction(kRemovePages);
  EXPECT_EQ(RunAction(kRaiseSize).size, 6000);
  ExpectUpdated(ticket, false);
  file_.CompleteAction(second_removal);
  EXPECT_EQ(RunAction(kRaiseSize).size, 7000);
  ExpectUpdated(ticket);
}

TEST_F(KernelFileTest, DelaysAShortReadUntilTheLowerSizeIsObserved) {
  const uint64_t ticket = ChangeRemotely(100);
  const Action blocked_removal = TakeAction(kRemovePages);
  const Action drop = TakeAction(kDropLastPage);
  EXPECT_FALSE(file_.GetLoweredSize());
  file_.CompleteAction(drop);
  EXPECT_EQ(file_.GetLoweredSize(), 100);
  RunAction(kLowerSize, kOldSize);
  EXPECT_FALSE(file_.MayReplyToRead(kFirstPages, 100));

  const Action blocked_lookup = TakeAction(kLowerSize);
  file_.AllowNextProbe(blocked_lookup);
  RunAction(kBackOff);
  EXPECT_NE(RunAction(kLowerSize, 100).lookup_count, blocked_lookup.lookup_count);
  EXPECT_TRUE(file_.MayReplyToRead(kFirstPages, 100));

  // The blocked lookup has yet to zero the rest of the last page.
  file_.CompleteAction(blocked_removal);
  ChangeRemotely(200);
  ExpectUpdated(ticket, false);
  file_.CompleteAction(blocked_lookup, 100);
  RunAction(kRaiseSize);
  ExpectUpdated(ticket);
}

TEST_F(KernelFileTest, LeavesNoSizeFromBeforeAShrinkAndAGrowth) {
  ChangeRemotely(kOldSize);
  const Action removal = TakeAction(kRemovePages);
  const uint64_t ticket = ChangeRemotely(1);
  ChangeRemotely(9000);
  file_.CompleteAction(removal);
  const Action raise = TakeAction(kRaiseSize);
  EXPECT_EQ(raise.size, 9000);
  ExpectUpdated(ticket, false);
  file_.CompleteAction(raise);
  ExpectUpdated(ticket);
}

TEST_F(KernelFileTest, RefusesTheUpdateIfTheNodeIsUnreachable) {
  const uint64_t ticket = ChangeRemotely(100);
  RunAction(kRemovePages);
  RunAction(kDropLastPage);
  RunAction(kLowerSize, std::nullopt);
  ExpectUpdated(ticket, false);
  EXPECT_TRUE(file_.IsRefused(ticket));
  EXPECT_FALSE(file_.MayReplyToRead(kFirstPages, 100));
}

TEST_F(KernelFileTest, ResizesUnderTheInodeLockIfAHandleWritesPages) {
  file_.SetHandle(kWriter, {.is_writable = true});
  const uint64_t ticket = ChangeRemotely(6000);
  EXPECT_TRUE(file_.MayWriteBackOldBytes());
  RunAction(kRemovePages);
  EXPECT_TRUE(file_.IsOutdatedSize(kOldSize));
  EXPECT_FALSE(file_.IsOutdatedSize(kOldSize + 1));
  TakeAction(kLockInode);
  EXPECT_FALSE(file_.MayWriteBackOldBytes());
  ExpectUpdated(ticket, false);
  ASSERT_TRUE(file_.RecordLockAcquired());
  RunAction(kRaiseSize);
  ExpectUpdated(ticket);
  EXPECT_FALSE(file_.HoldsLock());
  EXPECT_FALSE(file_.HasOutdatedSizes());
}

TEST_F(KernelFileTest, MisplacedAppendOutdatesTheSizeThatHasJustRisen) {
  file_.SetHandle(kWriter, {.is_writable = true, .is_direct = true});
  ChangeRemotely(6000);
  RunAction(kRemovePages);
  RunAction(kRaiseSize);
  file_.RecordMisplacedAppend({kOldSize, kOldSize + 10});
  EXPECT_EQ(file_.size(), 6010);
  EXPECT_TRUE(file_.IsOutdatedSize(6000));
}

TEST_F(KernelFileTest, LockTimeoutRaisesNoSizeOverAPossibleAppend) {
  file_.SetHandle(kWriter, {.is_writable = true});
  file_.ChangeBlockedHolderCount(1);
  const uint64_t ticket = ChangeRemotely(6000);
  RunAction(kRemovePages);
  TakeAction(kLockInode);
  file_.ChangeBlockedHolderCount(-1);  // The next holder may be an append.
  file_.RecordLockTimeout();
  ExpectUpdated(ticket, false);
  EXPECT_TRUE(file_.AwaitsLockToGrow());
  file_.ChangeBlockedHolderCount(1);
  RunAction(kRaiseSize);
  ExpectUpdated(ticket);
}

TEST_F(KernelFileTest, RaisesNoSizeThatAnUnappliedReplyWouldUndo) {
  file_.RecordAssignment(kOldSize);
  const uint64_t ticket = ChangeRemotely(6000);
  RunAction(kRemovePages);
  TakeAction(kLockInode);
  ExpectUpdated(ticket, false);
  file_.ConfirmReplies();
  RunAction(kRaiseSize);
  ExpectUpdated(ticket);
}

TEST_F(KernelFileTest, LowersBelowATruncationWhoseCallerIsBlocked) {
  file_.RecordChange({}, 100);
  file_.RecordAssignment(100);
  file_.RecordChange({}, 0);
  const uint64_t ticket = file_.RequestUpdate();
  RunAction(kProbeSize, 100);
  TakeAction(kLockInode);
  file_.RecordLockTimeout();
  RunAction(kDropLastPage);
  RunAction(kLowerSize, 0);
  ExpectUpdated(ticket);
}

TEST_F(KernelFileTest, RefusesAtOnceIfOnlyAHeldLockCanConfirmAHigherAssignment) {
  file_.RecordAssignment(kOldSize);
  file_.RecordChange({}, 10);
  const uint64_t ticket = file_.RequestUpdate();
  TakeAction(kLockInode);
  file_.RecordLockTimeout();
  RunAction(kDropLastPage);
  RunAction(kLowerSize, 10);
  ExpectUpdated(ticket, false);
  EXPECT_TRUE(file_.IsRefused(ticket));
}

TEST_F(KernelFileTest, WriteConfirmsEarlierOnesUnlessItMayContinueThem) {
  file_.ConfirmRepliesBeforeWrite({100, 200});
  file_.RecordWriteReply(200, /*is_direct=*/true);
  file_.ConfirmRepliesBeforeWrite({200, 300});
  EXPECT_TRUE(file_.kernel_size().HasUnconfirmedReply());
  file_.ConfirmRepliesBeforeWrite({0, 100});
  EXPECT_FALSE(file_.kernel_size().HasUnconfirmedReply());
}

TEST_F(KernelFileTest, ReadOfItsLastPageProvesThatAWriteHasNotLockedIt) {
  KernelPages& pages = file_.pages();
  pages.BeginCachedWrite({0, 4500});
  for (const FileRange page : {GetPageRange(0), GetPageRange(4500)}) {
    EXPECT_TRUE(pages.MayBeLockedByWrite());
    pages.BeginRead(page);
    pages.EndRead(page, page.end);
  }
  EXPECT_FALSE(pages.MayBeLockedByWrite());
}

TEST_F(KernelFileTest, SummaryKeepsTheUnconfirmedThread) {
  EXPECT_FALSE(file_.IsUnconfirmedThread(0));
  file_.SetUnconfirmedThread(7);
  EXPECT_TRUE(KernelFile(file_.Summarize()).IsUnconfirmedThread(7));
}

TEST_F(KernelFileTest, LocalWritesAndTruncationsNeedNoAction) {
  file_.SetHandle(kWriter, {.is_writable = true});
  file_.RecordChange({}, 0);
  file_.RecordAssignment(0);
  EXPECT_FALSE(file_.MayReplyToRead(kFirstPages, 0));
  file_.ConfirmReplies();
  file_.RecordExtension(300);
  file_.RecordWriteReply(300, /*is_direct=*/false);
  EXPECT_TRUE(file_.MayApplySize(300));
  file_.ConfirmReplies();
  file_.RecordChange({}, 100);
  file_.RecordAssignment(100);
  EXPECT_FALSE(file_.MayReplyToRead(kFirstPages, 100));
  file_.ConfirmRepliesBeforeWrite({0, 1});
  EXPECT_TRUE(file_.IsCurrent());
  EXPECT_FALSE(file_.IsOutdatedSize(kOldSize));
  EXPECT_FALSE(file_.TakeAction());
}

TEST_F(KernelFileTest, DetectsPagesThatWereRefilledDuringACachedWrite) {
  file_.SetHandle(kWriter, {.is_writable = true});
  file_.pages().BeginDrop();
  file_.pages().EndDrop();
  EXPECT_FALSE(file_.MayLackCachedWrite());
  file_.pages().BeginRead(kFirstPages);
  file_.pages().EndRead(kFirstPages, kOldSize);
  EXPECT_TRUE(file_.MayLackCachedWrite());
  file_.pages().ResetWriteRace();
  EXPECT_FALSE(file_.MayLackCachedWrite());
}

TEST_F(KernelFileTest, SummaryKeepsAnUnappliedChange) {
  file_.RemoveHandle(kReader);
  file_.RecordRemoteChange(6000, /*is_rewritten=*/true);
  EXPECT_FALSE(file_.TakeAction());
  file_ = KernelFile(file_.Summarize());
  const uint64_t ticket = file_.RequestUpdate();
  RunAction(kRemovePages);
  RunAction(kRaiseSize);
  ExpectUpdated(ticket);
}

}  // namespace
}  // namespace hivefs
