#include "fuse/fuse_mount.h"

#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "async/wait.h"
#include "fuse/mount_control.h"
#include "fuse/orphaned_connection.h"

namespace hivefs {
namespace {

constexpr uint64_t kReadaheadBytes = 4 * kMiB;

// Sends no request to a FUSE filesystem.
Result<struct statx> GetCachedAttributes(const std::string& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &attributes) != 0) {
    return Status::FromErrno(errno, "mount point " + path);
  }
  return attributes;
}

// INIT can only lower the kernel's readahead of 128 KiB.
void RaiseReadahead(const std::string& mount_point) {
  const auto attributes = GetCachedAttributes(mount_point);
  if (!attributes.ok()) return;
  const std::string path = fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb",
                                       attributes->stx_dev_major, attributes->stx_dev_minor);
  if (!(std::ofstream(path) << kReadaheadBytes / kKiB << std::flush)) {
    spdlog::info("cannot write {}; sequential reads use the kernel's default readahead", path);
  }
}

Status ProbeMountPoint(const std::string& path) {
  AbortOrphanedConnection(path);
  const Status status = QueryMountStatus(path).status();
  // The process may have been killed during the query.
  return AbortOrphanedConnection(path) ? QueryMountStatus(path).status() : status;
}

}  // namespace

Result<std::string> PrepareMountPoint(const std::string& path) {
  Status status = ProbeMountPoint(path);
  for (; status.code() == ErrorCode::kUnavailable; status = ProbeMountPoint(path)) {
    if (umount2(path.c_str(), MNT_DETACH) != 0) {
      return Status::FromErrno(
          errno, fmt::format("{0} is a disconnected mount; run `fusermount3 -uz {0}`", path));
    }
  }
  if (status.code() == ErrorCode::kTimeout) return status;
  const struct statx attributes = HIVEFS_TRY(GetCachedAttributes(path));
  if (!S_ISDIR(attributes.stx_mode)) return Status::FromErrno(ENOTDIR, "mount point " + path);
  if (status.ok() && (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return MakeError(ErrorCode::kBusy, "hivefs is already mounted at {}; unmount it first", path);
  }
  return std::filesystem::absolute(path).string();
}

FuseMount::FuseMount(Environment& environment, Filesystem& filesystem, FuseMountOptions options)
    : options_(std::move(options)),
      device_(options_.allows_polling),
      session_(environment, filesystem, device_, options_) {}

Task<Status> FuseMount::Mount() {
  const std::string options = options_.kernel_options.FormatForLibfuse();
  libfuse_session_ = session_.CreateLibfuseSession(options);
  if (libfuse_session_ == nullptr)
    co_return MakeError(ErrorCode::kInvalidArgument, "invalid mount options: {}", options);
  if (fuse_session_mount(libfuse_session_, options_.mount_point.c_str()) != 0) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "cannot mount at {}; this needs /dev/fuse, and root or the fuse3 package",
                        options_.mount_point);
  }
  const int descriptor = fuse_session_fd(libfuse_session_);
  Status status = device_.Attach(options_.mount_point, descriptor);
  if (status.ok()) status = co_await session_.Start(descriptor);
  if (status.ok()) {
    RaiseReadahead(options_.mount_point);
    status = options_.kernel_options.ApplyRemainingFlags(options_.mount_point);
  }
  if (!status.ok()) co_await Unmount();
  co_return status;
}

Task<> FuseMount::Unmount() {
  session_.RefuseRequests();
  // An invalidation may wait for a request that has not been read yet, so reading continues.
  while (!session_.IsIdle() || !device_.IsIdle()) co_await SleepFor(1ms);
  session_.StopReading();
  device_.Detach();
  fuse_session_unmount(libfuse_session_);
}

}  // namespace hivefs
