#include "fuse/files/file_updater.h"

#include "async/wait.h"
#include "fuse/files/file_coherence.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

constexpr pid_t kThreadId = 7;

// Each eviction succeeds.
struct EvictingNodeAccess final : NodeAccess {
  Future<PageState> EvictPage(KernelNodeId /*node*/, FileRange page,
                              bool /*awaits_lock*/) override {
    evicted_pages.push_back(page);
    return MakeReadyFuture(PageState::kNotUpToDate);
  }
  Future<> LockNode(KernelNodeId /*node*/) override { return lock_result.GetFuture(); }
  Future<std::optional<uint64_t>> GetCachedSize(KernelNodeId /*node*/) override {
    return MakeReadyFuture(cached_size);
  }
  Future<std::optional<Attributes>> GetAttributes(KernelNodeId /*node*/,
                                                  uint32_t /*mark_count*/) override {
    return lookup_results.emplace_back().GetFuture();
  }

  Promise<> lock_result;
  std::optional<uint64_t> cached_size;
  std::vector<FileRange> evicted_pages;
  std::vector<Promise<std::optional<Attributes>>> lookup_results;
};

struct FakeCallerInspector final : CallerInspector {
  Future<std::optional<ReaderState>> GetReaderState(pid_t thread_id) override {
    const ReaderState sleeping_state{.may_be_reading = false};
    return MakeReadyFuture(std::optional(thread_id == kThreadId ? reader_state : sleeping_state));
  }
  Future<std::optional<std::vector<pid_t>>> ListRunnableThreads() override {
    return MakeReadyFuture(std::optional(std::vector{kThreadId}));
  }
  bool MayReaderSleepWithPages() const override { return sleeps_with_pages; }
  Future<std::optional<uint64_t>> FindPageWait(pid_t /*thread_id*/, InodeId /*inode*/) override {
    return MakeReadyFuture(page_wait);
  }

  ReaderState reader_state;
  bool sleeps_with_pages = false;
  std::optional<uint64_t> page_wait;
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

// `handle` is a handle of "/file" with `flags`, and is direct if write-only. Returns that file's
// node.
Task<Result<KernelNodeId>> AddHandle(SimulatedMount& mount, FileCoherence& files,
                                     FileHandleId handle, int flags = O_WRONLY) {
  AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath("/file"));
  const KernelNodeId node = mount.filesystem().GetKernelInodeTable().AddLookup(target.inode);
  files.sizes().PrepareAttributeReply(node, target.attributes, /*is_entry=*/true);
  OpenReply reply{.handle = handle, .direct_io = flags == O_WRONLY};
  HIVEFS_CO_TRY(co_await files.handles().AddHandle(node, reply, flags, /*thread_id=*/0));
  co_return node;
}

using FileUpdaterTest = OpenFileFixture<SimulationTest>;

// The eviction of the last page does not prove that the reader has released the page behind it.
TEST_F(FileUpdaterTest, GrowthWaitsForTheReaderOfAPageBeyondTheSize) {
  RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    constexpr FileHandleId kHandle{1};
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

// The lookup that has lowered the size waits for the lock of a page, and then zeroes its end. So a
// READ reply without padding gives its caller a padded page.
TEST_F(FileUpdaterTest, GrowthWaitsForTheReaderOfAPageThatALowerSizeHasPadded) {
  constexpr uint64_t kLowSize = 1024;
  constexpr uint64_t kSize = 3 * kKernelPageSize;
  CommitFile(0, "/file", std::string(kSize, 'x'));
  const TestFile file = OpenPath(0, "/file", O_RDONLY);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node =
        HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle, O_RDONLY));
    files.RecordRemoteChange(InodeId{node.value}, kLowSize, /*is_rewritten=*/true);
    co_await SleepFor(1500us);
    files.RecordRemoteChange(InodeId{node.value}, kSize, /*is_rewritten=*/true);
    const auto lookups = device.access.lookup_results;
    EXPECT_EQ(lookups.size(), 2);
    Attributes attributes;
    attributes.size = kLowSize;
    lookups.at(1).SetValue(attributes);

    std::function<void()> on_error_reply;
    const FileCall call{node, file.handle, kThreadId, &on_error_reply};
    const BufferList page = HIVEFS_CO_TRY(co_await files.reads().ReadPages(call, GetPageRange(0)));
    EXPECT_EQ(GetTotalSize(page), kKernelPageSize);
    lookups.at(0).SetValue(attributes);
    co_await SleepFor(10s);
    EXPECT_NE(files.sizes().GetKnownSize(node), kSize);

    device.inspector.reader_state.may_be_reading = false;
    co_await SleepFor(1s);
    EXPECT_EQ(files.sizes().GetKnownSize(node), kSize);
    co_return Status();
  });
}

// The file grows twice. The first size reaches the kernel while the second removal is in progress,
// and lets a reader take the new last page.
TEST_F(FileUpdaterTest, RemovalKeepsALastPageThatAConcurrentSizeExposes) {
  RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    FileUpdater updater(mount.filesystem(), device);
    const auto node = std::make_shared<KernelFileInode>(
        KernelNodeId{2}, InodeId{2}, KernelFile(KernelFile::Summary{kKernelPageSize}));
    KernelFile& file = node->file;
    file.SetHandle(1, {.is_open = true});
    file.pages().BeginRead(GetPageRange(0));
    file.RecordRemoteChange(kKernelPageSize + 100, /*is_rewritten=*/false);
    const KernelFile::Action first_removal = file.TakeAction().value();
    file.RecordRemoteChange(kKernelPageSize + 200, /*is_rewritten=*/false);
    file.CompleteAction(first_removal);
    updater.RunActions(node);
    co_await SleepFor(1ms);
    EXPECT_EQ(device.access.evicted_pages, std::vector{GetPageRange(kKernelPageSize)});
    co_return Status();
  });
}

// The thread kThreadId splices the last page, and has never sent a request.
TEST_F(FileUpdaterTest, ThrottledExtensionWaitsForAnUnknownReader) {
  CommitFile(0, "/file", "old");
  const TestFile writer = OpenPath(0, "/file", O_RDWR);
  const TestFile reader = OpenPath(0, "/file", O_RDONLY);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node =
        HIVEFS_CO_TRY(co_await AddHandle(mount, files, writer.handle, O_RDWR));
    HIVEFS_CO_TRY(co_await AddHandle(mount, files, reader.handle, O_RDONLY));
    std::function<void()> on_error_reply;
    const FileCall read_call{node, reader.handle, 0, &on_error_reply};
    HIVEFS_CO_TRY(co_await files.reads().ReadPages(read_call, GetPageRange(0)));

    const FileCall write_call{node, writer.handle, 0, &on_error_reply};
    const WriteFlags flags{.prepare = []() -> Task<Status> {
      co_await SleepFor(1s);
      co_return Status();
    }};
    TaskScope writes;
    writes.Spawn([&]() -> Task<> {
      const Status status =
          co_await files.writes().Write(write_call, 3, Buffer::CopyFrom("new"), flags);
      EXPECT_TRUE(status.ok());
    });
    co_await SleepFor(10s);
    EXPECT_EQ(writes.size(), 1);
    device.inspector.reader_state.may_be_reading = false;
    co_await SleepFor(1s);
    EXPECT_EQ(writes.size(), 0);
    co_return Status();
  });
}

// The thread kThreadId has the first page, and sleeps on the second, which the write has locked.
TEST_F(FileUpdaterTest, MisplacedAppendIsRefusedOnlyBesideASleepingReader) {
  CommitFile(0, "/file", "old");
  const TestFile file = OpenPath(0, "/file", O_RDWR);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    device.inspector.sleeps_with_pages = true;
    device.inspector.reader_state.may_be_reading = false;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle, O_RDWR));
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(file.handle, 3, Buffer::CopyFrom("new"), {}));
    files.RecordRemoteChange(InodeId{node.value}, 6, /*is_rewritten=*/false);
    std::function<void()> on_error_reply;
    const FileCall call{node, file.handle, kThreadId + 1, &on_error_reply};
    const std::string record(kKernelPageSize, 'x');
    const auto append_record = [&] {
      return files.writes().Write(call, 3, Buffer::CopyFrom(record), {.open_flags = O_APPEND});
    };

    device.inspector.page_wait = 1;
    EXPECT_EQ((co_await append_record()).ToErrno(), EINTR);
    EXPECT_EQ(HIVEFS_CO_TRY(co_await mount.ReadFile("/file")), "oldnew");
    device.inspector.page_wait.reset();
    HIVEFS_CO_TRY(co_await append_record());
    EXPECT_EQ(HIVEFS_CO_TRY(co_await mount.ReadFile("/file")), "oldnew" + record);
    co_return Status();
  });
}

// The mount has no proof yet that the kernel has the higher size.
TEST_F(FileUpdaterTest, WriteWithinTheKernelsSizeIsNotRefused) {
  CommitFile(0, "/file", "old");
  const TestFile file = OpenPath(0, "/file", O_RDWR);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    device.inspector.sleeps_with_pages = true;
    device.inspector.reader_state.may_be_reading = false;
    device.inspector.page_wait = 1;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle, O_RDWR));
    const Buffer record = Buffer::FromString(std::string(kKernelPageSize, 'x'));
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(file.handle, kKernelPageSize, record, {}));
    files.RecordRemoteChange(InodeId{node.value}, 2 * kKernelPageSize, /*is_rewritten=*/false);
    std::function<void()> on_error_reply;
    const FileCall call{node, file.handle, kThreadId + 1, &on_error_reply};
    const auto write_record = [&] {
      files.inodes().FindOpen(node)->file.pages().BeginDrop();
      files.inodes().FindOpen(node)->file.pages().BeginRead(GetPageRange(4 * kKernelPageSize));
      return files.writes().Write(call, 1, record, {});
    };

    device.access.cached_size = 3;
    for (int count = 0; count < 2; ++count) EXPECT_EQ((co_await write_record()).ToErrno(), EINTR);
    device.access.cached_size = 2 * kKernelPageSize;
    co_return co_await write_record();
  });
}

TEST_F(FileUpdaterTest, DropOfAWithdrawnWriteTakesTheInodeLock) {
  CommitFile(0, "/file", "old");
  const TestFile file = OpenPath(0, "/file", O_RDWR);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    device.inspector.sleeps_with_pages = true;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle, O_RDWR));
    const KernelPages& pages = files.inodes().FindOpen(node)->file.pages();
    TaskScope scope;
    scope.Spawn(files.withdrawn_writes().DropWithdrawnWrite(node));
    co_await SleepFor(FileUpdater::kInodeLockTimeout / 2);
    EXPECT_FALSE(pages.WasDropped(kWholeFile));
    // The holder of the lock may be waiting for the mount, so the drop proceeds without it.
    co_await SleepFor(FileUpdater::kInodeLockTimeout);
    EXPECT_TRUE(pages.WasDropped(kWholeFile));
    co_return Status();
  });
}

TEST_F(FileUpdaterTest, ReadOfTheLastPageGetsTheBytesOfAThrottledExtension) {
  CommitFile(0, "/file", "old");
  const TestFile file = OpenPath(0, "/file", O_RDWR);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    device.inspector.sleeps_with_pages = true;
    device.inspector.reader_state.may_be_reading = false;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle, O_RDWR));
    const std::string record(kKernelPageSize, 'x');
    TaskScope writes;
    writes.Spawn([&]() -> Task<> {
      std::function<void()> on_error_reply;
      const WriteFlags flags{.prepare = []() -> Task<Status> {
        co_await SleepFor(1s);
        co_return Status();
      }};
      const FileCall call{node, file.handle, 0, &on_error_reply};
      EXPECT_TRUE((co_await files.writes().Write(call, 3, Buffer::CopyFrom(record), flags)).ok());
    });
    co_await SleepFor(500ms);
    std::function<void()> on_error_reply;
    const FileCall call{node, file.handle, kThreadId, &on_error_reply};
    const Buffer page =
        JoinBuffers(HIVEFS_CO_TRY(co_await files.reads().ReadPages(call, GetPageRange(0))));
    EXPECT_EQ(std::string_view(page.data(), page.size()), "old" + record.substr(3));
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

// A known issue: the drop sleeps on a reader's lock of the page, which lacks the write's bytes.
TEST_F(FileUpdaterTest, AWriteToAnUnreachableNodeIsExpectedToPrecedeASleepingDrop) {
  RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    constexpr FileRange kRange{0, 10};
    UnreachableDevice device;
    device.is_runnable = false;
    FileUpdater updater(mount.filesystem(), device);
    const auto node = std::make_shared<KernelFileInode>(KernelNodeId{2}, InodeId{2},
                                                        KernelFile(KernelFile::Summary{100}));
    node->file.pages().BeginCachedWrite(kRange);
    EXPECT_TRUE(co_await AwaitFor(1s, updater.DropWrittenPages(node, kRange)));
    EXPECT_EQ(device.results.size(), 1);  // The drop, which has not completed.
    co_return Status();
  });
}

// A known issue: the kernel repeats the copy by writes, and a signal can end those.
TEST_F(FileUpdaterTest, ACopyThatEndsWithinAPageIsExpectedToTakeEffectDespiteItsError) {
  CommitFile(0, "/source", "new");
  CommitFile(0, "/file", std::string(kKernelPageSize, 'x'));
  const TestFile source = OpenPath(0, "/source", O_RDONLY);
  const TestFile file = OpenPath(0, "/file", O_RDWR);
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    EvictingDevice device;
    FileCoherence files(mount.filesystem(), device);
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle, O_RDWR));
    std::function<void()> on_error_reply;
    const FileCall call{node, file.handle, 0, &on_error_reply};
    // The kernel has limited the length by a size from before the source's truncation.
    const CopyRange copy{source.handle, 0, file.handle, 0, kKernelPageSize};
    const Result<uint64_t> result = co_await files.ranges().CopyFileRange(call, copy, nullptr, {});
    EXPECT_EQ(result.status().ToErrno(), EOPNOTSUPP);
    EXPECT_TRUE(HIVEFS_CO_TRY(co_await mount.ReadFile("/file")).starts_with("newx"));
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
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle));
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
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle));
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
    const KernelNodeId node = HIVEFS_CO_TRY(co_await AddHandle(mount, files, file.handle));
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
