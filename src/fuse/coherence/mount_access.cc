#include "fuse/coherence/mount_access.h"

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
constexpr size_t kMaxFileJobCount = 8;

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

bool MountAccess::StartFileJob(InodeId inode, std::function<void(int descriptor)> job) {
  if (readahead_threads_.GetWorkCount() >= kMaxFileJobCount) return false;
  readahead_threads_.Post([path = GetInodePath(inode), job = std::move(job)] {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    if (file.IsOpen()) job(file.get());
  });
  return true;
}

bool MountAccess::StartReadahead(InodeId inode, uint64_t begin, uint64_t end, uint64_t step_bytes) {
  return StartFileJob(inode, [=](int descriptor) {
    for (uint64_t offset = begin; offset < end; offset += step_bytes) {
      readahead(descriptor, static_cast<off_t>(offset), std::min(step_bytes, end - offset));
    }
  });
}

bool MountAccess::StartWriteback(InodeId inode, uint64_t begin, uint64_t end) {
  return StartFileJob(inode, [=](int descriptor) {
    sync_file_range(descriptor, static_cast<off_t>(begin), static_cast<off_t>(end - begin),
                    SYNC_FILE_RANGE_WRITE);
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
