#include "fuse/coherence/padded_page_readers.h"

#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

constexpr FileHandleId kHandle{1};
constexpr pid_t kThreadId = 7;

struct FakeNodeAccess : NodeAccess {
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
    tasks_.Spawn(readers_.Wait(node_.id, access_));
  }
  bool IsWaitingAfter(Duration duration) {
    simulator_.RunFor(duration);
    return tasks_.size() > 0;
  }

  FileNode node_{KernelNodeId{2}, InodeId{2}, KernelFile(KernelFile::Summary{100})};
  FakeNodeAccess access_;
  PaddedPageReaders readers_;
  TaskScope tasks_;
};

TEST_F(PaddedPageReadersTest, WaitsUntilADescheduledReaderLeavesItsCall) {
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  readers_.RecordEviction(node_.id);  // Of a later page.
  EXPECT_TRUE(IsWaitingAfter(60s));
  access_.state = ReaderState{.may_be_reading = false};
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, WaitForAnUninterruptibleSleepHasATimeout) {
  access_.state = ReaderState{.is_runnable = false};
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(3s));
  EXPECT_FALSE(IsWaitingAfter(2s));
}

TEST_F(PaddedPageReadersTest, WaitsForAReaderThatAwaitedAPageAtTheLastDrop) {
  access_.state = ReaderState{.awaits_page = true};
  readers_.Add(node_, kHandle, kThreadId);
  DropPageAndStartWait();
  EXPECT_FALSE(IsWaitingAfter(1ms));
  access_.state = ReaderState();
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
  access_.state = ReaderState{.cpu_time = 20ms};
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, RequestWithoutAThreadIdNeitherEndsNorExtendsTheWait) {
  readers_.Add(node_, kHandle, 0);
  DropPageAndStartWait();
  EXPECT_TRUE(IsWaitingAfter(200ms));
  readers_.RemoveThread(0);
  readers_.Add(node_, kHandle, 0);
  EXPECT_TRUE(IsWaitingAfter(40ms));
  EXPECT_FALSE(IsWaitingAfter(20ms));
}

TEST_F(PaddedPageReadersTest, DoesNotWaitAfterAnEviction) {
  readers_.Add(node_, kHandle, kThreadId);
  readers_.AddUntracked(node_, kHandle);
  readers_.RecordEviction(node_.id);
  DropPageAndStartWait();
  EXPECT_FALSE(IsWaitingAfter(1ms));
}

}  // namespace
}  // namespace hivefs
