#include "fuse/own_calls/linux_node_access.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "fuse/caller/caller_hints.h"
#include "fuse/own_calls/page_probe.h"

namespace hivefs {
namespace {

constexpr size_t kMaxFileJobCount = 8;

// Given the descriptor of a mounted connection, the kernel shares that mount's superblock.
FileDescriptor OpenSuperblock(int descriptor) {
  FileDescriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  const std::string value = std::to_string(descriptor);
  if (fsconfig(context.get(), FSCONFIG_SET_STRING, "fd", value.c_str(), 0) != 0 ||
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return {};
  }
  return context;
}

FileDescriptor MountConnection(int descriptor) {
  const FileDescriptor context = OpenSuperblock(descriptor);
  if (!context.IsOpen()) return {};
  return FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
}

// For a call that has no "at" form. The thread gets a working directory of its own.
int CallInDirectory(int directory, const std::function<int()>& system_call) {
  if (directory == AT_FDCWD) return system_call();
  if (unshare(CLONE_FS) != 0 || fchdir(directory) != 0) return -1;
  const int result = system_call();
  std::ignore = chdir("/");
  return result;
}

// The kernel checks no permission in the "system" namespace. The mount answers with ENODATA,
// because a success would cause an inotify event.
int RemoveXattr(std::string_view name, int directory, const char* path) {
  return CallInDirectory(directory, [&] {
    lremovexattr(path, std::string(name).c_str());
    return errno == ENODATA ? 0 : -1;
  });
}

Attributes ConvertToAttributes(const struct statx& status) {
  Attributes attributes{.mode = status.stx_mode, .uid = status.stx_uid, .gid = status.stx_gid};
  attributes.size = status.stx_size;
  attributes.link_count = status.stx_nlink;
  return attributes;
}

// Returns zeros after a failure.
struct statx ReadStatus(const FileDescriptor& file, int sync_flag = AT_STATX_DONT_SYNC) {
  struct statx status{};
  statx(file.get(), "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &status);
  return status;
}

dev_t ReadDeviceNumber(const FileDescriptor& file) {
  const struct statx status = ReadStatus(file);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// Stays on the filesystem of `root`. `path` may be longer than PATH_MAX.
FileDescriptor OpenBelow(const FileDescriptor& root, const std::string& path) {
  const dev_t device_number = ReadDeviceNumber(root);
  FileDescriptor file(fcntl(root.get(), F_DUPFD_CLOEXEC, 0));
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& name : names) {
    file = FileDescriptor(openat(file.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (ReadDeviceNumber(file) != device_number) return {};
  }
  return file;
}

}  // namespace

void LinuxNodeAccess::Attach(std::string mount_point, int descriptor) {
  mount_point_ = std::move(mount_point);
  descriptor_ = descriptor;
  device_number_ = ReadDeviceNumber(FileDescriptor(open(mount_point_.c_str(), O_PATH | O_CLOEXEC)));
  readahead_threads_.Attach(descriptor);
  superblock_threads_.Attach(descriptor);
}

void LinuxNodeAccess::Detach() {
  readahead_threads_.Stop();
  superblock_threads_.Stop();
}

bool LinuxNodeAccess::IsIdle() {
  return readahead_threads_.GetWorkCount() == 0 && superblock_threads_.GetWorkCount() == 0;
}

// A detached mount also reaches a directory that a submount covers.
FileDescriptor LinuxNodeAccess::OpenPath(const std::string& path) const {
  const FileDescriptor root(open(mount_point_.c_str(), O_PATH | O_CLOEXEC));
  if (ReadDeviceNumber(root) == device_number_) {
    if (FileDescriptor file = OpenBelow(root, path); file.IsOpen()) return file;
  }
  return OpenBelow(MountConnection(descriptor_), path);
}

// The handle is that of the kernel's fuse_encode_fh, with generation 0.
FileDescriptor LinuxNodeAccess::OpenByHandle(KernelNodeId node) const {
  constexpr int kHandleType = 0x81;
  const std::array<uint32_t, 3> words{static_cast<uint32_t>(node.value >> 32),
                                      static_cast<uint32_t>(node.value), 0};
  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + sizeof(words)> buffer{};
  auto* handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = sizeof(words);
  handle->handle_type = kHandleType;
  std::memcpy(&buffer[sizeof(file_handle)], words.data(), sizeof(words));
  // The call accepts no O_PATH descriptor for the mount, and any other would cause inotify events.
  return FileDescriptor(CallInDirectory(OpenPath("").get(), [handle] {
    return open_by_handle_at(AT_FDCWD, handle, O_PATH | O_CLOEXEC);
  }));
}

Future<NodeAccess::PathTarget> LinuxNodeAccess::RefreshPath(const NodePath& path) {
  return threads_.Submit([this, path] {
    const FileDescriptor file = path.node ? OpenByHandle(path.node) : OpenPath(path.text);
    if (ReadStatus(file, AT_STATX_FORCE_SYNC).stx_ino == 0) {
      ReadStatus(OpenPath(""), AT_STATX_FORCE_SYNC);  // Confirms the reply to the last lookup.
      return PathTarget{};
    }
    const struct statx status = ReadStatus(file);
    return PathTarget{InodeId{status.stx_ino}, ConvertToAttributes(status), status.stx_blksize};
  });
}

Future<> LinuxNodeAccess::LockPath(const NodePath& path) {
  return threads_.Submit([this, path] {
    const size_t name_offset = path.text.rfind('/') + 1;
    const FileDescriptor directory =
        path.node ? OpenByHandle(path.node) : OpenPath(path.text.substr(0, name_offset));
    RemoveXattr(kProbeXattrName, directory.get(), path.node ? "." : &path.text[name_offset]);
    ReadStatus(directory, AT_STATX_FORCE_SYNC);  // Confirms the reply to the last lookup.
    return Unit{};
  });
}

Future<InodeId> LinuxNodeAccess::GetParent(KernelNodeId directory) {
  return threads_.Submit([this, directory] {
    return InodeId{ReadStatus(OpenBelow(OpenByHandle(directory), "..")).stx_ino};
  });
}

bool LinuxNodeAccess::IsOwnThread(pid_t thread_id) const {
  return tgkill(getpid(), thread_id, 0) == 0;
}

// Only this mount resolves the directory's name for this process, so a call reaches no other file.
int LinuxNodeAccess::CallOnNode(
    const std::string& node_name,
    const std::function<int(int directory, const char* path)>& system_call) const {
  const std::string path = GetDirectoryName() + "/" + node_name;
  const int result = system_call(AT_FDCWD, (mount_point_ + "/" + path).c_str());
  if (result >= 0 || errno == EWOULDBLOCK) return result;
  const FileDescriptor root = MountConnection(descriptor_);
  return root.IsOpen() ? system_call(root.get(), path.c_str()) : -1;
}

// Without O_NONBLOCK, the open would wait for the holder of a lease.
FileDescriptor LinuxNodeAccess::OpenNode(KernelNodeId node, int flags) const {
  return FileDescriptor(CallOnNode(FormatNodeName(node), [=](int directory, const char* path) {
    return openat(directory, path, flags | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC);
  }));
}

Future<std::optional<Attributes>> LinuxNodeAccess::GetAttributes(KernelNodeId node,
                                                                 uint32_t mark_count) {
  return threads_.Submit([this, name = FormatNodeName(node, mark_count)] {
    struct statx status{};
    const int result = CallOnNode(name, [&](int directory, const char* path) {
      return statx(directory, path, AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS,
                   &status);
    });
    return result == 0 ? std::optional(ConvertToAttributes(status)) : std::nullopt;
  });
}

Future<std::optional<uint64_t>> LinuxNodeAccess::GetCachedSize(KernelNodeId node) {
  return threads_.Submit([this, node] {
    const struct statx status = ReadStatus(OpenByHandle(node));
    return status.stx_ino != 0 ? std::optional<uint64_t>(status.stx_size) : std::nullopt;
  });
}

Future<> LinuxNodeAccess::LockNode(KernelNodeId node) {
  return threads_.Submit([this, node] {
    CallOnNode(FormatNodeName(node), std::bind_front(RemoveXattr, kLockXattrName));
    return Unit{};
  });
}

Future<bool> LinuxNodeAccess::SyncNode(KernelNodeId node) {
  return threads_.Submit([this, node] {
    const FileDescriptor file = OpenNode(node);
    fsync(file.get());  // Its FSYNC request, which follows the wait, fails.
    return file.IsOpen();
  });
}

Future<NodeAccess::WritebackResult> LinuxNodeAccess::WriteBackRange(
    KernelNodeId node, FileRange range, std::optional<pid_t> lease_holder) {
  return threads_.Submit([this, node, range, lease_holder] {
    using enum WritebackResult;
    if (lease_holder && MayHoldLease(*lease_holder)) return kLeased;
    const FileDescriptor file = OpenNode(node, O_RDONLY | kBarrierFlag);
    if (!file.IsOpen()) return errno == EWOULDBLOCK ? kLeased : kFailed;
    const int result = sync_file_range(file.get(), static_cast<off_t>(range.begin),
                                       static_cast<off_t>(range.end - range.begin),
                                       SYNC_FILE_RANGE_WRITE_AND_WAIT);
    return result == 0 ? kQueued : kFailed;
  });
}

// Without a buffer, the mount answers ERANGE at once. fgetxattr accepts no O_PATH descriptor.
Future<> LinuxNodeAccess::SendEmptyRequest() {
  return threads_.Submit([this] {
    const FileDescriptor root = OpenPath("");
    const std::string path = "/proc/thread-self/fd/" + std::to_string(root.get());
    getxattr(path.c_str(), std::string(kStatusXattrName).c_str(), nullptr, 0);
    return Unit{};
  });
}

// The last reference's close waits for the running notifications, so the main loop cannot make it.
Future<> LinuxNodeAccess::RetainSuperblock(std::future<void>&& release) {
  const Promise<> retained;
  superblock_threads_.Post([this, retained, release = std::move(release)] {
    const FileDescriptor context = OpenSuperblock(descriptor_);
    retained.SetValue();
    release.wait();
  });
  return retained.GetFuture();
}

Future<NodeAccess::PageState> LinuxNodeAccess::EvictPage(KernelNodeId node, FileRange page,
                                                         bool awaits_lock) {
  return threads_.Submit([this, node, awaits_lock, offset = static_cast<off_t>(page.begin)] {
    const FileDescriptor file = OpenNode(node, O_RDONLY | kProbeFlag);
    const auto evict_page = [&] {
      posix_fadvise(file.get(), offset, kKernelPageSize, POSIX_FADV_DONTNEED);
      return (awaits_lock ? ProbePageByReading : ProbePageByMapping)(file.get(), offset);
    };
    const PageState state = evict_page();
    // The page may have been locked during the first attempt.
    return awaits_lock && state == PageState::kUpToDate ? evict_page() : state;
  });
}

Future<bool> LinuxNodeAccess::FillPage(KernelNodeId node, uint64_t offset,
                                       const std::shared_ptr<RevocableBuffer>& bytes) {
  return threads_.Submit([this, node, offset, bytes] {
    // A write beyond this limit would raise SIGXFSZ.
    rlimit limit{};
    if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || offset + bytes->size() > limit.rlim_cur)
      return false;
    const FileDescriptor file = OpenNode(node, O_WRONLY);
    return pwrite(file.get(), bytes->data(), bytes->size(), static_cast<off_t>(offset)) ==
           static_cast<ssize_t>(bytes->size());
  });
}

bool LinuxNodeAccess::StartFileJob(KernelNodeId node, pid_t reader,
                                   std::function<void(int descriptor)> job) {
  if (readahead_threads_.GetWorkCount() >= kMaxFileJobCount) return false;
  readahead_threads_.Post([this, node, reader, job = std::move(job)] {
    if (MayHoldLease(reader)) return;
    const FileDescriptor file = OpenNode(node);
    if (file.IsOpen()) job(file.get());
  });
  return true;
}

bool LinuxNodeAccess::StartReadahead(KernelNodeId node, pid_t reader, FileRange range,
                                     uint64_t step_bytes) {
  return StartFileJob(node, reader, [=](int descriptor) {
    for (uint64_t offset = range.begin; offset < range.end; offset += step_bytes) {
      readahead(descriptor, static_cast<off_t>(offset), std::min(step_bytes, range.end - offset));
    }
  });
}

bool LinuxNodeAccess::StartWriteback(KernelNodeId node, pid_t reader, FileRange range) {
  return StartFileJob(node, reader, [=](int descriptor) {
    sync_file_range(descriptor, static_cast<off_t>(range.begin),
                    static_cast<off_t>(range.end - range.begin), SYNC_FILE_RANGE_WRITE);
  });
}

}  // namespace hivefs
