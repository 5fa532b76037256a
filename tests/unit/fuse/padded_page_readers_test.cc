#include "fuse/files/padded_page_readers.h"

#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

constexpr FileHandleId kHandle{1};
constexpr pid_t kThreadId = 7;

struct FakeCallerInspector : CallerInspector {
  Future<std::optional<ReaderState>> GetReaderState(pid_t thread_id) override {
    const bool is_sleeping = std::ranges::count(sleeping_ids, thread_id) > 0;
    return MakeReadyFuture(is_sleeping ? ReaderState{.may_be_reading = false} : state);
  }

  Future<std::optional<std::vector<pid_t>>> ListRunnableThreads() override {
    ++scan_count;
    return MakeReadyFuture(runnable_ids);
  }

  std::optional<ReaderState> state = ReaderState();
  std::optional<std::vector<pid_t>> runnable_ids = std::vector{kThreadId};
  std::vector<pid_t> sleeping_ids;
  int scan_count = 0;
};

class PaddedPageReadersTest : public SimulationTest {
 protected:
  PaddedPageReadersTest() {
    node_.file.pages().BeginRead(GetPageRange(0));
    node_.file.pages().EndRead(GetPageRange(0), /*data_end=*/100);
  }

  void DropPageAndStartWait() {
    readers_.RecordForcedDrop(node_);
    tasks_.Spawn(readers_.Wait(node_));
  }
  bool IsWaitingAfter(Duration duration) {
    simulator_.RunFor(duration);
    return tasks_.size() > 0;
  }

  KernelFileInode node_{KernelNodeId{2}, InodeId{2}, KernelFile(KernelFile::Summary{100})};
  FakeCallerInspector inspector_;
  PaddedPageReaders readers_{inspector_};
  TaskScope tasks_;
};

TEST_F(PaddedPageReadersTest, WaitsUntilADescheduledReaderLeavesItsCall) {
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  readers_.RecordEviction(node_.id);  // Of a later page.
  EXPECT_TRUE(IsWaitingAfter(60s));
  inspector_.state = ReaderState{.may_be_reading = false};
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, WaitsForAThreadThatHasSentNoRequestSinceAnEarlierCall) {
  readers_.Add(node_, kHandle, kThreadId);
  readers_.ReleaseThread(node_, kThreadId);
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(60s));
  readers_.RemoveHandle(node_, kHandle);
  EXPECT_FALSE(IsWaitingAfter(1ms));
}

TEST_F(PaddedPageReadersTest, ForgetsNoReaderAmongMany) {
  readers_.Add(node_, kHandle, kThreadId);
  simulator_.RunFor(60s);
  constexpr FileHandleId kOtherHandle{2};
  for (pid_t id = 100; id < 2100; ++id) readers_.Add(node_, kOtherHandle, id);
  readers_.RemoveHandle(node_, kOtherHandle);
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(60s));
}

TEST_F(PaddedPageReadersTest, WaitsUntilTheCallerOfAReadRequestHasUnlockedItsPage) {
  node_.file.pages().TakePaddedPage(kWholeFile);
  readers_.AddPageReader(node_, kHandle, kThreadId);
  tasks_.Spawn(readers_.WaitForPageLocks(node_));
  EXPECT_TRUE(IsWaitingAfter(60s));
  readers_.ReleaseThread(node_, kThreadId);
  EXPECT_FALSE(IsWaitingAfter(1ms));
}

TEST_F(PaddedPageReadersTest, WaitsForAReaderThatAwaitedAPageAtTheLastDrop) {
  inspector_.state = ReaderState{.may_be_reading = false};
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  EXPECT_FALSE(IsWaitingAfter(1ms));
  inspector_.state = ReaderState();
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(1s));
}

TEST_F(PaddedPageReadersTest, WaitsForTheReaderOfAFullPageWhileAnAppendMayBeMisplaced) {
  node_.file.pages().TakePaddedPage(kWholeFile);
  node_.file.SetHandle(2, {.is_writable = true});
  node_.file.RecordRemoteChange(5000, /*is_rewritten=*/false);
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(1s));
}

TEST_F(PaddedPageReadersTest, DoesNotWaitForAComputingThread) {
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(20ms));
  inspector_.state = ReaderState{.cpu_time = 20ms};
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, LaterRepliesDoNotExtendTheWait) {
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  for (Duration cpu_time = 0ms; cpu_time <= 30ms; cpu_time += 5ms) {
    readers_.AddPageReader(node_, kHandle, kThreadId);
    inspector_.state = ReaderState{.cpu_time = cpu_time};
    simulator_.RunFor(20ms);
  }
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, DropAfterALaterReplyExtendsTheWait) {
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(20ms));
  readers_.AddPageReader(node_, kHandle, kThreadId);
  readers_.RecordForcedDrop(node_);
  inspector_.state = ReaderState{.cpu_time = 20ms};
  EXPECT_TRUE(IsWaitingAfter(1s));
}

TEST_F(PaddedPageReadersTest, FailedProbesDoNotEndTheWait) {
  readers_.Add(node_, kHandle, kThreadId);
  inspector_.state.reset();
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(60s));
  inspector_.state = ReaderState{.may_be_reading = false};
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, DoesNotWaitAfterAnEviction) {
  readers_.Add(node_, kHandle, kThreadId);
  readers_.RecordEviction(node_.id);
  DropPageAndStartWait();
  EXPECT_FALSE(IsWaitingAfter(1ms));
}

TEST_F(PaddedPageReadersTest, WaitsForAnUnknownThreadAfterEachDropBesideAnUntrackedHandle) {
  node_.file.SetHandle(kHandle.value, {.is_open = true});
  for (int drop = 0; drop < 2; ++drop) {
    inspector_.state = ReaderState();
    DropPageAndStartWait();
    EXPECT_TRUE(IsWaitingAfter(60s));
    inspector_.state = ReaderState{.may_be_reading = false};
    EXPECT_FALSE(IsWaitingAfter(20ms));
  }
  EXPECT_EQ(inspector_.scan_count, 2);
}

TEST_F(PaddedPageReadersTest, FailedScansDoNotEndTheWait) {
  node_.file.SetHandle(kHandle.value, {.is_open = true});
  inspector_.runnable_ids.reset();
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(60s));
  node_.file.RemoveHandle(kHandle.value);
  readers_.RemoveHandle(node_, kHandle);
  EXPECT_FALSE(IsWaitingAfter(1ms));
}

TEST_F(PaddedPageReadersTest, ScansNoThreadsForATrackedHandleOrWithoutPadding) {
  node_.file.SetHandle(kHandle.value, {.is_open = true, .is_tracked = true});
  DropPageAndStartWait();
  node_.file.SetHandle(2, {.is_open = true});
  node_.file.pages().TakePaddedPage(kWholeFile);
  DropPageAndStartWait();
  EXPECT_FALSE(IsWaitingAfter(1ms));
  EXPECT_EQ(inspector_.scan_count, 0);
}

// The next two tests show known issues (docs/reference/known-issues.md).
TEST_F(PaddedPageReadersTest, ASpliceWithoutARequestIsExpectedToBeMissedOnATrackedHandle) {
  constexpr pid_t kOpenerId = kThreadId + 1;
  node_.file.SetHandle(kHandle.value, {.is_open = true, .is_tracked = true});
  inspector_.sleeping_ids = {kOpenerId};
  readers_.Add(node_, kHandle, kOpenerId);
  DropPageAndStartWait();
  EXPECT_FALSE(IsWaitingAfter(1ms));
}

TEST_F(PaddedPageReadersTest, AReaderOutsideThePidNamespaceIsExpectedToBeMissed) {
  node_.file.SetHandle(kHandle.value, {.is_open = true});
  inspector_.runnable_ids->clear();  // The mount's /proc does not list that reader.
  DropPageAndStartWait();
  EXPECT_FALSE(IsWaitingAfter(1ms));
  EXPECT_EQ(inspector_.scan_count, 1);
}

}  // namespace
}  // namespace hivefs
