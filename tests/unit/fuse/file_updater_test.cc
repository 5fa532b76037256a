#include "fuse/files/file_updater.h"

#include "fuse/files/file_coherence.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// Each eviction succeeds.
struct EvictingNodeAccess final : NodeAccess {
  Future<PageState> EvictPage(KernelNodeId /*node*/, FileRange /*page*/,
                              bool /*awaits_lock*/) override {
    return MakeReadyFuture(PageState::kNotUpToDate);
  }
  Future<> LockNode(KernelNodeId /*node*/) override { return lock_result.GetFuture(); }

  Promise<> lock_result;
};

struct FakeCallerInspector final : CallerInspector {
  Future<std::optional<ReaderState>> GetReaderState(pid_t /*thread_id*/) override {
    return MakeReadyFuture(std::optional(reader_state));
  }

  ReaderState reader_state;
};

// Sends no request, and accepts each notification.
struct EvictingDevice : FuseDevice {
  ssize_t ReadMessage(std::span<const iovec> /*segments*/) override { return -1; }
  Future<> WaitUntilReadable() override { return MakeReadyFuture(Unit{}); }
  ssize_t WriteMessage(std::span<const iovec> /*segments*/) override { return 0; }
  Future<int> SendNotifications(std::vector<FuseNotification> /*notifications*/) override {
    return MakeReadyFuture(0);
  }
  NodeAccess& GetNodeAccess() override { return access; }
  CallerInspector& GetCallerInspector() override { return inspector; }

  EvictingNodeAccess access;
  FakeCallerInspector inspector;
};

// Reaches no node, and completes no notification.
struct UnreachableDevice final : EvictingDevice {
  Future<int> SendNotifications(std::vector<FuseNotification> /*notifications*/) override {
    return results.emplace_back().GetFuture();
  }
  Future<bool> HasRunnableNotification() override { return MakeReadyFuture(is_runnable); }
  NodeAccess& GetNodeAccess() override { return unreachable_access; }

  NodeAccess unreachable_access;
  std::vector<Promise<int>> results;
  bool is_runnable = true;
};

// `handle` is a write-only handle of "/file". Returns the node of that file.
Task<Result<KernelNodeId>> AddDirectHandle(SimulatedMount& mount, FileCoherence& files,
                                           FileHandleId handle) {
  AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath("/file"));
  const KernelNodeId node = mount.filesystem().GetKernelInodeTable().AddLookup(target.inode);
  files.sizes().PrepareAttributeReply(node, target.attributes, /*is_entry=*/true);
  OpenReply reply{.handle = handle, .direct_io = true};
  HIVEFS_CO_TRY(co_await files.handles().AddHandle(node, reply, O_WRONLY, /*thread_id=*/0));
  co_return node;
}

using FileUpdaterTest = OpenFileFixture<SimulationTest>;

// The eviction of the last page does not prove that the reader has released the page behind it.
TEST_F(FileUpdaterTest, GrowthWaitsForTheReaderOfAPageBeyondTheSize) {
  RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    constexpr FileHandleId kHandle{1};
    constexpr pid_t kThreadId = 7;
    constexpr uint64_t kOldSize = 100;
    constexpr uint64_t kNewSize = 3 * kKernelPageSize;
    EvictingDevice device;
    FileUpdater updater(mount.filesystem(), device);
    const auto node = std::make_shared<KernelFileInode>(KernelNodeId{2}, InodeId{2},
                                                        KernelFile(KernelFile::Summary{kOldSize}));
    node->file.SetHandle(kHandle.value, {.is_open = true, .is_tracked = true});
    node->has_surplus_pages = true;
    node->file.pages().BeginRead(GetPageRange(0));
    node->file.pages().EndRead(GetPageRange(0), kOldSize);
    updater.readers().Add(*node, kHandle, kThreadId);

    node->file.RecordRemoteChange(kNewSize, /*is_rewritten=*/true);
    updater.StartUpdate(node);
    co_await SleepFor(1s);
    EXPECT_EQ(node->file.kernel_size().min(), kOldSize);

    device.inspector.reader_state.may_be_reading = false;
    co_await SleepFor(1s);
    EXPECT_EQ(node->file.kernel_size().min(), kNewSize);
    co_return Status();
  });
}

TEST_F(FileUpdaterTest, WriteWaitsForADescheduledDropIfItsPageCannotBeProbed) {
  RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    constexpr FileRange kRange{0, 10};
    UnreachableDevice device;
    FileUpdater updater(mount.filesystem(), device);
    const auto node = std::make_shared<KernelFileInode>(KernelNodeId{2}, InodeId{2},
                                                        KernelFile(KernelFile::Summary{100}));
    node->file.pages().BeginCachedWrite(kRange);
    TaskScope writes;
    writes.Spawn(updater.DropWrittenPages(node, kRange));
    co_await SleepFor(10s);
    EXPECT_EQ(writes.size(), 1);

    device.is_runnable = false;
    co_await SleepFor(1s);
    EXPECT_EQ(writes.size(), 0);
    co_return Status();
  });
}

// The thread that would take the inode lock, and so clear the outdated size, never runs.
TEST_F(FileUpdaterTest, RepeatedRefusalOfAnOutdatedSizeIsDelayed) {
  CommitFile(0, "/file", "old");
  const TestFile file = OpenPath(0, "/file", O_WRONLY);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddDirectHandle(mount, files, file.handle));
    const Buffer data = Buffer::CopyFrom("new");
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(file.handle, 3, data, {}));
    files.RecordRemoteChange(InodeId{node.value}, 6, /*is_rewritten=*/false);
    co_await SleepFor(1ms);

    std::function<void()> on_error_reply;
    const FileCall call{node, file.handle, 0, &on_error_reply};
    const WriteFlags flags{.is_direct = true};
    for (const bool is_repeated : {false, true}) {
      const TimePoint start_time = GetTime();
      const Status status = co_await files.writes().Write(call, 3, data, flags);
      EXPECT_EQ(status.ToErrno(), EINTR);
      EXPECT_EQ(GetTime() - start_time >= 100ms, is_repeated);
    }
    co_return Status();
  });
}

// Two callers alternate, while the thread that would take the inode lock never runs.
TEST_F(FileUpdaterTest, RepeatedRefusalsOfTwoOutdatedSizesAreDelayed) {
  CommitFile(0, "/file", "old");
  const TestFile file = OpenPath(0, "/file", O_WRONLY);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddDirectHandle(mount, files, file.handle));
    const Buffer data = Buffer::CopyFrom("n");
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(file.handle, 9, data, {}));
    files.RecordRemoteChange(InodeId{node.value}, 10, /*is_rewritten=*/false);
    co_await SleepFor(1ms);

    std::function<void()> on_error_reply;
    const FileCall call{node, file.handle, 0, &on_error_reply};
    const WriteFlags flags{.is_direct = true};
    for (int index = 0; index < 4; ++index) {
      const TimePoint start_time = GetTime();
      // The offset after a refused write counts as an outdated size too.
      const Status status = co_await files.writes().Write(call, 3 + index % 2, data, flags);
      EXPECT_EQ(status.ToErrno(), EINTR);
      EXPECT_EQ(GetTime() - start_time >= 100ms, index >= 2);
    }
    co_return Status();
  });
}

// The kernel has sent it with a size from before a truncation.
TEST_F(FileUpdaterTest, WritebackDoesNotExtendTheFile) {
  CommitFile(0, "/file", "old");
  const TestFile file = OpenPath(0, "/file", O_WRONLY);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddDirectHandle(mount, files, file.handle));
    std::function<void()> on_error_reply;
    const FileCall call{node, file.handle, 0, &on_error_reply};
    const WriteFlags flags{.is_writeback = true};
    for (const uint64_t offset : {uint64_t{0}, kKernelPageSize})
      HIVEFS_CO_TRY(co_await files.writes().Write(call, offset, Buffer::CopyFrom("stores"), flags));
    EXPECT_EQ(HIVEFS_CO_TRY(co_await mount.ReadFile("/file")), "sto");
    co_return Status();
  });
}

}  // namespace
}  // namespace hivefs
