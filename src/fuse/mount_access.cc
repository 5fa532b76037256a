#include "fuse/mount_access.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <set>

#include "fuse/thread_state.h"
#include "io/posix_file.h"
#include "protocol/metadata.h"

namespace hivefs {
namespace {

// No directory entry has such a name, and the kernel passes up to 1,024 bytes.
constexpr size_t kInodeNameLength = kMaxNameLength + 1;
constexpr size_t kMaxReadaheadJobCount = 8;
constexpr uint64_t kWritebackStepBytes = kMiB;
constexpr int kMaxIdlePollCount = 8;

struct {
  std::mutex mutex;
  std::set<pid_t> ids;
} reload_threads;

// Returns 0 after an error.
uint64_t ReadKernelSize(const FileDescriptor& file, int sync_flag) {
  struct statx attributes{};
  statx(file.get(), "", AT_EMPTY_PATH | sync_flag, STATX_SIZE, &attributes);
  return attributes.stx_size;
}

FileDescriptor OpenPath(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
}

FileDescriptor OpenForReading(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
}

// Always false before Linux 6.5, which added cachestat(2).
bool HasDirtyPages(const FileDescriptor& file, uint64_t offset, uint64_t length) {
  constexpr int kCachestatNumber = 451;
  const std::array<uint64_t, 2> range{offset, length};
  struct {
    uint64_t cached, dirty, writeback, evicted, recently_evicted;
  } page_counts{};
  return syscall(kCachestatNumber, file.get(), &range, &page_counts, 0) == 0 &&
         page_counts.dirty > 0;
}

// A step that the writer has not left would be sent twice, which divides the stream of chunks.
void FollowWriter(const FileDescriptor& file, MountAccess::Writeback& writeback) {
  for (int idle_count = 0; idle_count < kMaxIdlePollCount;) {
    const uint64_t end = writeback.offset + kWritebackStepBytes;
    if (end > writeback.stored_end && !HasDirtyPages(file, end, kWritebackStepBytes)) {
      std::this_thread::sleep_for(1ms);
      ++idle_count;
      continue;
    }
    sync_file_range(file.get(), static_cast<off_t>(std::exchange(writeback.offset, end)),
                    kWritebackStepBytes, SYNC_FILE_RANGE_WRITE);
    idle_count = 0;
  }
}

void RequestSize(const FileDescriptor& file) {
  std::unique_lock lock(reload_threads.mutex);
  reload_threads.ids.insert(gettid());
  lock.unlock();
  ReadKernelSize(file, AT_STATX_FORCE_SYNC);
  lock.lock();
  reload_threads.ids.erase(gettid());
}

}  // namespace

bool MountAccess::IsReloadingSize(pid_t thread_id) {
  const std::lock_guard lock(reload_threads.mutex);
  return reload_threads.ids.contains(thread_id);
}

bool MountAccess::IsOwnThread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

std::optional<InodeId> MountAccess::ParseInodeName(pid_t thread_id, const std::string& name) {
  InodeId inode;
  const bool is_inode_name = name.size() == kInodeNameLength && IsOwnThread(thread_id) &&
                             absl::SimpleAtoi(name, &inode.value);
  return is_inode_name ? std::optional(inode) : std::nullopt;
}

std::string MountAccess::GetInodePath(InodeId inode) const {
  return fmt::format("{}/{:0{}}", mount_point_, inode.value, kInodeNameLength);
}

Future<> MountAccess::LockInode(InodeId inode) {
  return threads_.Submit([path = GetInodePath(inode)] {
    // The kernel checks no permission in the "system" namespace.
    lremovexattr(path.c_str(), std::string(kLockXattrName).c_str());
    return Unit{};
  });
}

Future<uint64_t> MountAccess::GetSize(InodeId inode) {
  return threads_.Submit(
      [path = GetInodePath(inode)] { return ReadKernelSize(OpenPath(path), AT_STATX_DONT_SYNC); });
}

KernelFileCache::SizeReload MountAccess::ReloadSize(InodeId inode) {
  const Promise<> finished;
  const Future<> applied = threads_.Submit([this, finished, path = GetInodePath(inode)] {
    const auto file = std::make_shared<FileDescriptor>(OpenPath(path));
    const uint64_t old_size = ReadKernelSize(*file, AT_STATX_DONT_SYNC);
    const auto returned = std::make_shared<std::promise<void>>();
    const std::future<void> request = returned->get_future();
    // The request's thread may block after it has set the size.
    threads_.Post([file, returned, finished] {
      RequestSize(*file);
      returned->set_value();
      finished.SetValue();
    });
    while (request.wait_for(100us) == std::future_status::timeout &&
           ReadKernelSize(*file, AT_STATX_DONT_SYNC) == old_size) {
    }
    return Unit{};
  });
  return {applied, finished.GetFuture()};
}

bool MountAccess::StartReadahead(InodeId inode, uint64_t begin, uint64_t end, uint64_t step_bytes) {
  if (readahead_threads_.GetWorkCount() >= kMaxReadaheadJobCount) return false;
  readahead_threads_.Post([=, path = GetInodePath(inode)] {
    const FileDescriptor file = OpenForReading(path);
    for (uint64_t offset = begin; offset < end; offset += step_bytes) {
      readahead(file.get(), static_cast<off_t>(offset), std::min(step_bytes, end - offset));
    }
  });
  return true;
}

void MountAccess::StartWriteback(InodeId inode, std::shared_ptr<Writeback> writeback) {
  if (writeback->is_running.exchange(true)) return;
  threads_.Post([path = GetInodePath(inode), writeback = std::move(writeback)] {
    FollowWriter(OpenForReading(path), *writeback);
    writeback->is_running = false;
  });
}

Future<int> MountAccess::ResolvePath(std::vector<std::string> names) {
  return threads_.Submit([this, names = std::move(names)] {
    constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
    FileDescriptor directory(open(mount_point_.c_str(), kFlags));
    for (const std::string& name : names) {
      const int child = openat(directory.get(), name.c_str(), kFlags | O_NOFOLLOW);
      if (child < 0) return errno;
      directory = FileDescriptor(child);
    }
    return 0;
  });
}

Future<int> MountAccess::ResolvePath(PathArgument path) {
  return threads_.Submit([path] {
    const FileDescriptor file(open(path.ReadPath().c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    return file.IsOpen() ? 0 : errno;
  });
}

Future<bool> MountAccess::ReloadPermissions(InodeId inode, const Attributes& expected) {
  return threads_.Submit([path = GetInodePath(inode), expected] {
    struct statx actual{};
    return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW,
                 STATX_BASIC_STATS, &actual) != 0 ||
           expected.HasSamePermissions(
               {.mode = actual.stx_mode, .uid = actual.stx_uid, .gid = actual.stx_gid});
  });
}

}  // namespace hivefs
