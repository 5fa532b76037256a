#include "fuse/files/padded_page_readers.h"

#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

constexpr FileHandleId kHandle{1};
constexpr pid_t kThreadId = 7;

struct FakeCallerInspector : CallerInspector {
  Future<std::optional<ReaderState>> GetReaderState(pid_t /*thread_id*/) override {
    return MakeReadyFuture(state);
  }

  std::optional<ReaderState> state = ReaderState();
};

class PaddedPageReadersTest : public SimulationTest {
 protected:
  PaddedPageReadersTest() {
    node_.file.pages().BeginRead(GetPageRange(0));
    node_.file.pages().EndRead(GetPageRange(0), /*data_end=*/100);
  }

  void DropPageAndStartWait() {
    readers_.RecordForcedDrop(node_.id);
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
  inspector_.state = ReaderState{.is_runnable = false};
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, WaitsForAThreadThatHasSentNoRequestSinceAnEarlierCall) {
  readers_.Add(node_, kHandle, kThreadId);
  readers_.ReleaseThread(node_, kThreadId);
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(60s));
  readers_.RemoveHandle(node_.id, kHandle);
  EXPECT_FALSE(IsWaitingAfter(1ms));
}

TEST_F(PaddedPageReadersTest, ForgetsNoReaderAmongMany) {
  readers_.Add(node_, kHandle, kThreadId);
  simulator_.RunFor(60s);
  constexpr FileHandleId kOtherHandle{2};
  for (pid_t id = 100; id < 2100; ++id) readers_.Add(node_, kOtherHandle, id);
  readers_.RemoveHandle(node_.id, kOtherHandle);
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
  inspector_.state = ReaderState{.is_runnable = false};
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
  readers_.RecordForcedDrop(node_.id);
  inspector_.state = ReaderState{.cpu_time = 20ms};
  EXPECT_TRUE(IsWaitingAfter(1s));
}

TEST_F(PaddedPageReadersTest, FailedProbesDoNotEndTheWait) {
  readers_.Add(node_, kHandle, kThreadId);
  inspector_.state.reset();
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(60s));
  inspector_.state = ReaderState{.is_runnable = false};
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, DoesNotWaitAfterAnEviction) {
  readers_.Add(node_, kHandle, kThreadId);
  readers_.RecordEviction(node_.id);
  DropPageAndStartWait();
  EXPECT_FALSE(IsWaitingAfter(1ms));
}

}  // namespace
}  // namespace hivefs
