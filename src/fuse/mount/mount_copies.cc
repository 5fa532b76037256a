#include "fuse/mount/mount_copies.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <functional>
#include <future>

#include "fuse/mount/mount_options.h"
#include "fuse/mount/mount_table.h"

namespace hivefs {
namespace {

namespace fs = std::filesystem;

// A concurrent mount or rename anywhere can make a cached lookup fail with EAGAIN.
constexpr int kMaxLookupAttemptCount = 1000;

dev_t ReadCachedDevice(const FileDescriptor& file) {
  struct statx status{};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// Another user may control the path, so its lookup must not wait for a filesystem.
Result<FileDescriptor> OpenCopy(const RestrictedCopy& copy) {
  const open_how options{.flags = O_PATH | O_CLOEXEC,
                         .resolve = RESOLVE_CACHED | RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
  for (int attempt = 1;; ++attempt) {
    FileDescriptor file(static_cast<int>(
        syscall(SYS_openat2, copy.root.get(), copy.path.c_str(), &options, sizeof(options))));
    if (file.IsOpen()) return file;
    if (errno != EAGAIN || attempt == kMaxLookupAttemptCount)
      return Status::FromErrno(errno, copy.path);
  }
}

Status CallInNamespace(const RestrictedCopy& copy, const std::function<Status()>& function) {
  const auto run_call = [&] {
    const bool has_entered =
        unshare(CLONE_FS) == 0 && setns(copy.mount_namespace.get(), CLONE_NEWNS) == 0;
    return has_entered ? function() : Status::FromErrno(errno, copy.path);
  };
  return std::async(std::launch::async, run_call).get();
}

// Fails with ENOENT if `process` has exited.
Result<RestrictedCopy> OpenView(const fs::path& process, std::string path, uint64_t restrictions) {
  RestrictedCopy copy{.path = std::move(path), .restrictions = restrictions};
  copy.root = HIVEFS_TRY(OpenDescriptor(process / "root", O_PATH));
  copy.mount_namespace = HIVEFS_TRY(OpenDescriptor(process / "ns/mnt", O_RDONLY));
  return copy;
}

using CopyVisitor =
    std::function<Status(const fs::path& process, uint64_t id, const MountEntry& entry)>;

// Calls `visit` at least once for each mount of `device` that /proc shows. ENOENT from it means
// that the process has exited.
Status VisitCopies(dev_t device, const CopyVisitor& visit) {
  std::set<std::pair<fs::path, fs::path>> views;  // A table has only the mounts below its root.
  std::error_code error;
  for (const fs::path& process : fs::directory_iterator("/proc", error)) {
    const fs::path name = fs::read_symlink(process / "ns/mnt", error);
    if (!error && !views.emplace(name, fs::read_symlink(process / "root", error)).second) continue;
    const MountTable mounts = ReadMountTable(process).value_or(MountTable());
    for (const auto& [id, entry] : mounts) {
      if (entry.device != device) continue;
      // Nothing propagates to a mount point inside the dead mount, and no lookup can reach it.
      const auto parent = mounts.find(entry.parent_id);
      if (parent != mounts.end() && parent->second.device == device) continue;
      const Status status = visit(process, id, entry);
      if (status.ToErrno() == ENOENT) {
        views.clear();  // The next process with this view replaces it.
        break;
      }
      HIVEFS_TRY(status);
    }
  }
  return {};
}

// Has no effect unless a copy of `new_mount` has replaced `copy`.
Status SetCopyRestrictions(const RestrictedCopy& copy, const FileDescriptor& new_mount,
                           bool is_set) {
  const FileDescriptor file = HIVEFS_TRY(OpenCopy(copy));
  if (ReadCachedDevice(file) != ReadCachedDevice(new_mount)) return {};
  return CallInNamespace(copy, [&] {
    return SetRestrictions(file, copy.restrictions, is_set).WithContext(copy.path);
  });
}

}  // namespace

Result<RestrictedCopies> FindRestrictedCopies(uint64_t mount_id) {
  const MountEntry original = ReadOwnMountTable()[mount_id];
  std::set<uint64_t> known_ids;
  RestrictedCopies copies;
  const auto add_copy = [&](const fs::path& process, uint64_t id,
                            const MountEntry& entry) -> Status {
    const uint64_t restrictions = ConvertToRestrictions(entry.flags & ~original.flags);
    if (restrictions == 0 || known_ids.contains(id)) return {};
    RestrictedCopy copy = HIVEFS_TRY(OpenView(process, entry.path, restrictions));
    const Result<FileDescriptor> file = OpenCopy(copy);
    if (file.ok() && ReadCachedDevice(*file) == original.device) {
      HIVEFS_TRY(CallInNamespace(copy, [] { return Status(); }));
      copies.reachable.push_back(std::move(copy));
    } else {
      copies.unreachable_restrictions |= restrictions;
      copies.unreachable_parent_ids.insert(entry.parent_id);
    }
    known_ids.insert(id);
    return {};
  };
  HIVEFS_TRY(VisitCopies(original.device, add_copy));
  return copies;
}

Status SetRestrictions(const FileDescriptor& mount, uint64_t restrictions, bool is_set) {
  mount_attr attributes{};
  (is_set ? attributes.attr_set : attributes.attr_clr) = restrictions;
  if (mount_setattr(mount.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) == 0)
    return {};
  return Status::FromErrno(errno, "mount_setattr");
}

Status RemoveInheritedRestrictions(const FileDescriptor& new_mount, uint64_t restrictions,
                                   const RestrictedCopies& copies) {
  HIVEFS_TRY(SetRestrictions(new_mount, restrictions, /*is_set=*/false));
  const auto clear_copy = [&](const fs::path& process, uint64_t /*id*/,
                              const MountEntry& entry) -> Status {
    if ((ConvertToRestrictions(entry.flags) & restrictions) == 0 ||
        copies.unreachable_parent_ids.contains(entry.parent_id)) {
      return {};
    }
    const Result<RestrictedCopy> copy = OpenView(process, entry.path, restrictions);
    if (copy.status().ToErrno() == ENOENT) return copy.status();
    // The kernel locks the inherited flags in the namespace of another user namespace.
    const Status status =
        copy.ok() ? SetCopyRestrictions(*copy, new_mount, /*is_set=*/false) : copy.status();
    if (!status.ok()) {
      spdlog::warn("the mount namespace of {} keeps the flags of a covered copy: {}",
                   process.string(), status.message());
    }
    return {};
  };
  return VisitCopies(ReadCachedDevice(new_mount), clear_copy);
}

Status RestoreRestrictions(const RestrictedCopy& copy, const FileDescriptor& new_mount) {
  return SetCopyRestrictions(copy, new_mount, /*is_set=*/true);
}

}  // namespace hivefs
