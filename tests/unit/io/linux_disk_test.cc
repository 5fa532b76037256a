#include "io/linux_disk.h"

#include <sys/mman.h>
#include <unistd.h>

#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

// The parameters are use_io_ring and direct.
class LinuxDiskTest : public LinuxTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  // The signature of `body` is Task<>(Disk&, File&).
  template <typename Body>
  void RunWithFile(Body body) {
    BlockingDisk blocking_disk;
    ThreadPool threads("test", 4);
    RunOnLinux({}, [&](Environment&) -> Task<> {
      const auto [use_io_ring, direct] = GetParam();
      const auto disk = CreateLinuxDisk(blocking_disk, threads, use_io_ring);
      const auto file = TakeValue(co_await disk->OpenFile(
          GetPath("file"), {.create = true, .direct = direct, .lock = true}));
      co_await body(*disk, *file);
      threads.Stop();
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Modes, LinuxDiskTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(LinuxDiskTest, ReadsUnalignedRangesUpToTheEnd) {
  RunWithFile([](Disk&, File& file) -> Task<> {
    const Buffer data = Buffer::FromString(GenerateBytes(3 * kDiskBlockSize, 1));
    TakeValue(co_await file.WriteAndSync(0, {data.Slice(0, 7), Buffer(), data.Slice(7)}));
    TakeValue(co_await file.Truncate(10000));
    TakeValue(co_await file.Sync());
    EXPECT_EQ(TakeValue(co_await file.GetSize()), 10000);
    EXPECT_EQ(TakeValue(co_await file.Read(4090, 100)), data.Slice(4090, 100));
    EXPECT_EQ(TakeValue(co_await file.Read(9000, 50000)), data.Slice(9000, 1000));
    EXPECT_TRUE(TakeValue(co_await file.Read(10001, 10)).empty());
    TakeValue(co_await file.Allocate(20000));
    EXPECT_EQ(TakeValue(co_await file.Read(10000, 20000)).view(), std::string(10000, '\0'));
  });
}

using TmpfsDiskTest = LinuxTest;

TEST_F(TmpfsDiskTest, SmallTmpfsTransfersNeedNoThread) {
  const FileDescriptor memory_file(memfd_create("test", MFD_CLOEXEC));
  BlockingDisk blocking_disk;
  ThreadPool threads("test", 1);
  RunOnLinux({}, [&](Environment&) -> Task<> {
    const auto disk = CreateLinuxDisk(blocking_disk, threads, /*use_io_ring=*/true);
    const auto file = TakeValue(co_await disk->OpenFile(
        fmt::format("/proc/self/fd/{}", memory_file.get()), {.direct = true}));
    const Buffer data = Buffer::FromString(GenerateBytes(3 * kMiB, 5));
    TakeValue(co_await file->WriteAndSync(0, {data.Slice(0, 2 * kMiB)}));
    threads.Stop();
    TakeValue(co_await file->WriteAndSync(2 * kMiB, {data.Slice(2 * kMiB)}));
    const Future<Result<Buffer>> read = file->Read(kMiB + 7, kMiB);
    // The read has already happened.
    EXPECT_EQ(ftruncate(memory_file.get(), 0), 0);
    EXPECT_EQ(TakeValue(co_await read), data.Slice(kMiB + 7, kMiB));
  });
}

TEST_P(LinuxDiskTest, RunsTheCallbackOnlyAfterAllWritesAndTheirSync) {
  RunWithFile([](Disk&, File& file) -> Task<> {
    const Buffer data = Buffer::FromString(GenerateBytes(3 * kDiskBlockSize, 4));
    int call_count = 0;
    const std::function<void()> count_call = [&] { ++call_count; };
    std::vector<FileWrite> writes{{kDiskBlockSize, data.Slice(kDiskBlockSize)},
                                  {0, data.Slice(0, kDiskBlockSize)}};
    TakeValue(co_await file.WriteAllAndSync(writes, count_call));
    EXPECT_EQ(TakeValue(co_await file.Read(0, data.size())), data);
    writes.back().offset = uint64_t{1} << 63;
    EXPECT_FALSE((co_await file.WriteAllAndSync(writes, count_call)).ok());
    EXPECT_EQ(call_count, 1);
  });
}

TEST_P(LinuxDiskTest, RunsMoreOperationsThanTheRingHolds) {
  RunWithFile([](Disk&, File& file) -> Task<> {
    const Buffer data = Buffer::FromString(GenerateBytes(1200 * kDiskBlockSize, 2));
    std::vector<Future<Status>> writes;
    for (size_t offset = 0; offset < data.size(); offset += kDiskBlockSize) {
      writes.push_back(file.Write(offset, {data.Slice(offset, kDiskBlockSize)}));
    }
    for (const Future<Status>& write : writes) TakeValue(co_await write);
    EXPECT_EQ(TakeValue(co_await file.Read(0, data.size())), data);
  });
}

TEST_P(LinuxDiskTest, AppendsMoreThanOneWriteMayHold) {
  RunWithFile([](Disk&, File& file) -> Task<> {
    const Buffer data = Buffer::FromString(GenerateBytes((5 * kMiB) + (3 * kDiskBlockSize), 3));
    TakeValue(co_await file.WriteAndSync(kDiskBlockSize, {data}));
    EXPECT_EQ(TakeValue(co_await file.Read(kDiskBlockSize, 6 * kMiB)), data);
  });
}

// Models ext4 before Linux 6.7, where a synchronous write does not make the new size durable.
class SizeTrackingDisk final : public BlockingDisk {
 public:
  Result<std::shared_ptr<BlockingFile>> OpenFile(const std::string& path,
                                                 OpenOptions options) override {
    return std::make_shared<TrackedFile>(path, TakeValue(OpenWithOptions(path, options)), *this);
  }
  uint64_t durable_size() const { return durable_size_; }

 private:
  class TrackedFile final : public BlockingFile {
   public:
    TrackedFile(std::string path, FileDescriptor descriptor, SizeTrackingDisk& disk)
        : BlockingFile(std::move(path), std::move(descriptor)), disk_(disk) {}
    Status WriteAndSync(uint64_t offset, const BufferList& data) override {
      return Write(offset, data);
    }
    Status Sync() override {
      disk_.durable_size_ = HIVEFS_TRY(GetSize());
      return {};
    }

   private:
    SizeTrackingDisk& disk_;
  };

  uint64_t durable_size_ = 0;
};

TEST_F(LinuxTest, SyncedAppendMakesTheFileSizeDurable) {
  SizeTrackingDisk blocking_disk;
  ThreadPool threads("test", 1);
  RunOnLinux({}, [&](Environment&) -> Task<> {
    const auto disk = CreateLinuxDisk(blocking_disk, threads, /*use_io_ring=*/false);
    const auto file = TakeValue(co_await disk->OpenFile(GetPath("file"), {.create = true}));
    TakeValue(co_await file->WriteAndSync(0, {Buffer::CopyFrom("appended")}));
    EXPECT_EQ(blocking_disk.durable_size(), 8);
    threads.Stop();
  });
}

TEST_P(LinuxDiskTest, ChangesDirectoriesAndNamesPathsInErrors) {
  RunWithFile([this](Disk& disk, File&) -> Task<> {
    EXPECT_EQ((co_await disk.OpenFile(GetPath("file"), {.lock = true})).status().ToErrno(),
              EWOULDBLOCK);
    EXPECT_FALSE((co_await disk.CreateDirectories(GetPath("file"))).ok());
    TakeValue(co_await disk.CreateDirectories(GetPath("a/b/")));
    TakeValue(co_await disk.RenameFile(GetPath("file"), GetPath("a/b/c")));
    EXPECT_THAT(TakeValue(co_await disk.ListDirectory(GetPath("a/b"))), testing::ElementsAre("c"));
    const Status error = co_await disk.RemoveFile(GetPath("file"));
    EXPECT_EQ(error.ToErrno(), ENOENT);
    EXPECT_THAT(error.message(), testing::HasSubstr(GetPath("file")));
  });
}

}  // namespace
}  // namespace hivefs
