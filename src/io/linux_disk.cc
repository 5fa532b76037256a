#include "io/linux_disk.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <map>

#include "base/buffer_slices.h"
#include "base/mutex.h"
#include "io/block_alignment.h"
#include "io/io_ring.h"
#include "io/linux_event_loop.h"
#include "io/queue_depth_limiter.h"

namespace hivefs {
namespace {

// tmpfs waits for no device, but io_uring gives each of its transfers to a kernel thread. Up to
// this size, the copy on the loop costs less than the two wakeups
// (journal/decisions/1683-inline-tmpfs-io.md).
constexpr size_t kMaxInlineTmpfsBytes = kMiB;

// A transfer that io_uring leaves incomplete is repeated with blocking calls, which tell the end of
// the file, a full disk and an interruption apart. ECANCELED means that the kernel could not start
// a worker thread.
bool IsIncomplete(int result) {
  return result >= 0 || result == -EAGAIN || result == -EINTR || result == -ECANCELED;
}

enum class WriteMode : uint8_t { kUnsynced, kSynced, kSyncedAppend };

// `limiter` is null unless the write is direct, and so consists of whole blocks.
Status WriteWithinLimit(BlockingFile& file, QueueDepthLimiter* limiter, uint64_t offset,
                        const BufferList& data) {
  const uint64_t size = GetTotalSize(data);
  if (limiter == nullptr || size < QueueDepthLimiter::kMinWriteSize)
    return file.Write(offset, data);
  limiter->AcquireSlot();
  const absl::Cleanup release_slot = [limiter] { limiter->ReleaseSlot(); };
  const uint64_t part_count = 1 + ((size - 1) / QueueDepthLimiter::kMaxWriteSize);
  for (uint64_t index = 1, begin = 0; index <= part_count; ++index) {
    const uint64_t end = size / kDiskBlockSize * index / part_count * kDiskBlockSize;
    BufferList part;
    AppendSlices(data, begin, end - begin, part);
    const TimePoint start_time = GetBootTime();
    HIVEFS_TRY(file.Write(offset + begin, part));
    limiter->RecordWrite(end - begin, GetBootTime() - start_time);
    begin = end;
  }
  return {};
}

class LinuxFile final : public File {
 public:
  LinuxFile(std::shared_ptr<BlockingFile> file, bool direct, ThreadPool& threads, bool use_io_ring,
            QueueDepthLimiter* limiter)
      : file_(std::move(file)),
        threads_(threads),
        use_io_ring_(use_io_ring),
        copies_inline_(use_io_ring && IsOnTmpfs(file_->descriptor())),
        requires_alignment_(direct),
        is_direct_(direct && file_->EnableDirectIo()),
        segment_alignment_(is_direct_ ? GetSegmentAlignment(file_->descriptor()) : 0),
        limiter_(is_direct_ ? limiter : nullptr) {}

  Future<Result<Buffer>> Read(uint64_t offset, size_t length) override {
    const Promise<Result<Buffer>> promise;
    const AlignedRead read(offset, length, is_direct_ ? kDiskBlockSize : 1);
    auto read_on_thread = [file = file_, read, promise]() mutable {
      const auto size = std::exchange(file, nullptr)->Read(read.offset(), read.GetDestination());
      promise.SetValue(size.ok() ? Result<Buffer>(read.GetResult(*size)) : size.status());
    };
    IoRing* ring = IsInlineSize(length) ? nullptr : GetIoRing();
    if (ring == nullptr) {
      RunBlockingTransfer(length, std::move(read_on_thread));
      return promise.GetFuture();
    }
    ring->StartRead(file_->descriptor(), read.offset(), read.GetDestination(),
                    [file = file_, &threads = threads_, read, promise,
                     retry = std::move(read_on_thread)](int result) mutable {
                      if (result >= 0 && read.IsComplete(result)) {
                        promise.SetValue(read.GetResult(result));
                      } else if (IsIncomplete(result)) {
                        threads.Post(std::move(retry));
                      } else {
                        promise.SetValue(file->MakeIoError(-result, "read"));
                      }
                    });
    return promise.GetFuture();
  }

  Result<size_t> ReadBlocking(uint64_t offset, std::span<char> destination) override {
    return file_->Read(offset, destination);
  }

  void StartReadahead(uint64_t offset, size_t length) override {
    posix_fadvise(file_->descriptor(), static_cast<off_t>(offset), static_cast<off_t>(length),
                  POSIX_FADV_WILLNEED);
  }

  Future<Status> Write(uint64_t offset, BufferList data) override {
    return StartWrite(offset, std::move(data), WriteMode::kUnsynced);
  }

  Task<Status> WriteAndSync(uint64_t offset, BufferList data) override {
    // Without Linux commit 91562895f803 (6.7), ext4 completes a synchronous direct write before
    // the new file size is durable (journal/decisions/130-io-and-rpc-review.md).
    const uint64_t file_size = HIVEFS_CO_TRY(file_->GetSize());
    const WriteMode mode =
        offset + GetTotalSize(data) > file_size ? WriteMode::kSyncedAppend : WriteMode::kSynced;
    co_return co_await StartWrite(offset, std::move(data), mode);
  }

  Future<Status> Sync() override {
    IoRing* ring = GetIoRing();
    if (ring == nullptr) return threads_.Submit([file = file_] { return file->Sync(); });
    const Promise<Status> promise;
    ring->StartDataSync(file_->descriptor(),
                        [file = file_, &threads = threads_, promise](int result) {
                          if (result == 0) {
                            promise.SetValue();
                          } else if (IsIncomplete(result)) {
                            threads.Post([file, promise] { promise.SetValue(file->Sync()); });
                          } else {
                            promise.SetValue(file->MakeIoError(-result, "sync"));
                          }
                        });
    return promise.GetFuture();
  }

  // A kernel worker completes each io_uring write and sync, and on busy cores waits for a tick.
  Task<Status> WriteAllAndSync(std::vector<FileWrite> writes,
                               std::function<void()> after_sync) override {
    auto job = [file = file_, is_direct = is_direct_, writes = std::move(writes),
                after_sync = std::move(after_sync)]() -> Status {
      for (const auto& [offset, data] : writes)
        HIVEFS_TRY(file->Write(offset, is_direct ? AlignSegments({data}) : BufferList{data}));
      HIVEFS_TRY(file->Sync());
      after_sync();
      return {};
    };
    const Promise<Status> promise;
    threads_.Post([promise, job = std::move(job), &loop = LinuxEventLoop::GetCurrent()]() mutable {
      // The captures, such as a locked file, are released before the caller resumes.
      Status status = decltype(job)(std::move(job))();
      loop.PostBeforeSleep([promise, status = std::move(status)] { promise.SetValue(status); });
    });
    co_return co_await promise.GetFuture();
  }

  Future<Status> Truncate(uint64_t size) override {
    return threads_.Submit([file = file_, size] { return file->Truncate(size); });
  }

  Future<Status> Allocate(uint64_t size) override {
    return threads_.Submit([file = file_, size] { return file->Allocate(size); });
  }

  Future<Result<uint64_t>> GetSize() override { return MakeReadyFuture(file_->GetSize()); }

 private:
  Future<Status> StartWrite(uint64_t offset, BufferList data, WriteMode mode) {
    const size_t size = GetTotalSize(data);
    HIVEFS_CHECK(!requires_alignment_ || (offset | size) % kDiskBlockSize == 0,
                 "unaligned write of {} bytes at offset {} of {}", size, offset, file_->path());
    // io_uring would pass an append and its sync to a kernel thread separately.
    IoRing* ring = mode == WriteMode::kSyncedAppend ? nullptr : GetIoRing();
    std::vector<iovec> vectors;
    if (ring != nullptr) {
      if (is_direct_) data = AlignSegments(data);
      if (data.size() > IOV_MAX) data = {CopyToAlignedBuffer(data).Share()};
      vectors = MakeIoVectors(data);
    }
    const Promise<Status> promise;
    auto write_on_thread = [file = file_, limiter = limiter_, alignment = segment_alignment_,
                            offset, data = std::move(data), mode, promise]() mutable {
      // The copy runs here, so that it neither blocks the loop nor needs another thread.
      if (alignment != 0) data = AlignSegments(data, alignment);
      Status status = mode == WriteMode::kSynced ? file->WriteAndSync(offset, data)
                                                 : WriteWithinLimit(*file, limiter, offset, data);
      if (status.ok() && mode == WriteMode::kSyncedAppend) status = file->Sync();
      file.reset();
      promise.SetValue(std::move(status));
    };
    if (ring == nullptr) {
      RunBlockingTransfer(size, std::move(write_on_thread));
      return promise.GetFuture();
    }
    const std::span<const iovec> segments = vectors;
    ring->StartWrite(
        file_->descriptor(), offset, segments, mode == WriteMode::kSynced,
        [file = file_, &threads = threads_, size, promise, vectors = std::move(vectors),
         retry = std::move(write_on_thread)](int result) mutable {
          if (std::cmp_equal(result, size)) {
            promise.SetValue();
          } else if (IsIncomplete(result)) {
            threads.Post(std::move(retry));
          } else {
            promise.SetValue(file->MakeIoError(-result, "write"));
          }
        });
    return promise.GetFuture();
  }

  bool IsInlineSize(size_t size) const { return copies_inline_ && size <= kMaxInlineTmpfsBytes; }

  void RunBlockingTransfer(size_t size, Callback transfer) {
    if (IsInlineSize(size)) {
      transfer();
    } else {
      threads_.Post(std::move(transfer));
    }
  }

  IoRing* GetIoRing() const {
    IoRing* ring = use_io_ring_ ? LinuxEventLoop::GetCurrent().GetIoRing() : nullptr;
    return ring != nullptr && ring->HasCapacity() ? ring : nullptr;
  }

  const std::shared_ptr<BlockingFile> file_;
  ThreadPool& threads_;
  const bool use_io_ring_;
  const bool copies_inline_;  // Never with injected faults, whose delays would block the loop.
  const bool requires_alignment_;
  const bool is_direct_;
  const size_t segment_alignment_;  // 0 unless the file is direct.
  QueueDepthLimiter* const limiter_;
};

class LinuxDisk final : public Disk {
 public:
  LinuxDisk(BlockingDisk& disk, ThreadPool& threads, bool use_io_ring)
      : disk_(disk), threads_(threads), use_io_ring_(use_io_ring) {}

  Future<Result<std::shared_ptr<File>>> OpenFile(std::string path, OpenOptions options) override {
    return threads_.Submit([this, path, options] { return OpenFileBlocking(path, options); });
  }
  Result<std::shared_ptr<File>> OpenFileBlocking(std::string path, OpenOptions options) override {
    auto file = HIVEFS_TRY(disk_.OpenFile(path, options));
    // A filesystem may refuse or ignore O_DIRECT. A failed sync of the lock's previous holder has
    // then left clean pages that the disk does not have.
    if (options.direct && options.lock)
      posix_fadvise(file->descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    QueueDepthLimiter* const limiter = FindLimiter(*file);
    return std::make_shared<LinuxFile>(std::move(file), options.direct, threads_, use_io_ring_,
                                       limiter);
  }
  Future<Status> RemoveFile(std::string path) override {
    return threads_.Submit([this, path] { return disk_.RemoveFile(path); });
  }
  Future<Status> RenameFile(std::string old_path, std::string new_path) override {
    return threads_.Submit([=, this] { return disk_.RenameFile(old_path, new_path); });
  }
  Future<Status> CreateDirectories(std::string path) override {
    return threads_.Submit([path] { return BlockingDisk::CreateDirectories(path); });
  }
  Future<Status> SyncDirectory(std::string path) override {
    return threads_.Submit([this, path] { return disk_.SyncDirectory(path); });
  }
  Future<Result<std::vector<std::string>>> ListDirectory(std::string path) override {
    return threads_.Submit([path] { return BlockingDisk::ListDirectory(path); });
  }
  Future<Result<DiskSpace>> GetSpace(std::string path) override {
    return threads_.Submit([this, path] { return disk_.GetSpace(path); });
  }

 private:
  // Returns nullptr if the filesystem has no block device of its own.
  QueueDepthLimiter* FindLimiter(const BlockingFile& file) {
    struct stat attributes{};
    if (fstat(file.descriptor(), &attributes) != 0 || major(attributes.st_dev) == 0) return nullptr;
    const MutexLock lock(limiters_mutex_);
    return &limiters_[attributes.st_dev];
  }

  BlockingDisk& disk_;
  ThreadPool& threads_;
  const bool use_io_ring_;
  Mutex limiters_mutex_;
  std::map<dev_t, QueueDepthLimiter> limiters_ ABSL_GUARDED_BY(limiters_mutex_);
};

}  // namespace

std::unique_ptr<Disk> CreateLinuxDisk(BlockingDisk& disk, ThreadPool& threads, bool use_io_ring) {
  return std::make_unique<LinuxDisk>(disk, threads, use_io_ring);
}

}  // namespace hivefs
