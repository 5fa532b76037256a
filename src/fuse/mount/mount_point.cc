#include "fuse/mount/mount_point.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>

#include "fuse/mount/mount_control.h"
#include "fuse/mount/mount_copies.h"
#include "fuse/mount/mount_table.h"
#include "fuse/mount/orphaned_connection.h"

namespace hivefs {
namespace {

Result<struct statx> GetCachedAttributes(const std::string& path) {
  struct statx attributes{};
  const int flags = AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT;
  if (statx(AT_FDCWD, path.c_str(), flags, STATX_TYPE | STATX_MNT_ID, &attributes) != 0) {
    return Status::FromErrno(errno, "mount point " + path);
  }
  return attributes;
}

Result<HostStatus> ProbeMountPoint(const std::string& path) {
  AbortOrphanedConnection(path);
  const Result<HostStatus> status = QueryMountStatus(path);
  // The process may have been killed during the query.
  return AbortOrphanedConnection(path) ? QueryMountStatus(path) : status;
}

// True if the mount `mount_id` is on top of a hivefs mount with the same mount point.
bool CoversHivefsMount(uint64_t mount_id) {
  MountTable mounts = ReadOwnMountTable();
  const MountEntry& upper = mounts[mount_id];
  const MountEntry& lower = mounts[upper.parent_id];
  return lower.is_hivefs && lower.path == upper.path;
}

bool SetPropagation(const FileDescriptor& mount, uint64_t type) {
  mount_attr attributes{.propagation = type};
  return mount_setattr(mount.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) == 0;
}

// The unmount of `root` reaches a namespace that is created later only if the mount `dead_mount_id`
// beneath it is shared. That mount's earlier copies are not in its new peer group.
bool CoverWithoutPropagation(const FileDescriptor& root, const std::string& path,
                             uint64_t dead_mount_id) {
  const bool is_shared = ReadOwnMountTable()[dead_mount_id].is_shared;
  const FileDescriptor dead_mount(open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLOEXEC));
  if (!dead_mount.IsOpen() || !SetPropagation(dead_mount, MS_PRIVATE) || !AttachMount(root, path))
    return false;
  return !is_shared || (SetPropagation(dead_mount, MS_SHARED) && SetPropagation(root, MS_SHARED));
}

// The result has no dot component, whose resolution would send a request to the new mount.
Result<std::string> NormalizeMountPath(const std::string& text) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(text, error);
  // Only ".." needs the filesystem, and the components after it may be a dead mount.
  for (const std::filesystem::path& component : std::exchange(path, {})) {
    path /= component;
    if (!error && component == "..") path = std::filesystem::canonical(path, error);
  }
  if (error) return Status::FromErrno(error.value(), "mount point " + text);
  path = path.lexically_normal();
  return (path.has_filename() ? path : path.parent_path()).string();
}

}  // namespace

Result<MountPoint> PrepareMountPoint(const std::string& text, bool is_snapshot) {
  const std::string path = HIVEFS_TRY(NormalizeMountPath(text));
  while (true) {
    const Result<HostStatus> running_mount = ProbeMountPoint(path);
    const Status& status = running_mount.status();
    if (status.code() == ErrorCode::kTimeout) return status;
    const bool is_dead = status.code() == ErrorCode::kUnavailable;
    const struct statx attributes = HIVEFS_TRY(GetCachedAttributes(path));
    const bool is_mount_root = (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
    // An earlier snapshot may be mounted beneath a dead one, and must stay hidden.
    if (is_dead && (!is_mount_root || (!is_snapshot && CoversHivefsMount(attributes.stx_mnt_id)))) {
      if (umount2(path.c_str(), MNT_DETACH) != 0) {
        return Status::FromErrno(
            errno,
            fmt::format("{} is on a disconnected mount; detach that with `umount -l`", path));
      }
      continue;
    }
    if (!is_dead && !S_ISDIR(attributes.stx_mode)) {
      return Status::FromErrno(ENOTDIR, "mount point " + path);
    }
    if (status.ok() && is_mount_root && !(is_snapshot && running_mount->is_read_only)) {
      return MakeError(ErrorCode::kBusy, "hivefs is already mounted at {}; unmount it first", path);
    }
    if (!is_dead) return MountPoint{path};
    const dev_t device = makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
    return MountPoint{path, device};
  }
}

bool AttachMount(const FileDescriptor& root, const std::string& path, unsigned flags) {
  return move_mount(root.get(), "", AT_FDCWD, path.c_str(),
                    flags | MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_SYMLINKS) == 0;
}

// A mount on top of a shared one also appears on its bind mounts, without their flags. One beneath
// it propagates through the parent, and so reaches only the copies of the mount point.
Result<bool> ReplaceDeadMount(const FileDescriptor& root, uint64_t own_restrictions,
                              const std::string& path) {
  constexpr unsigned kMoveMountBeneath = 0x200;  // Linux 6.5.
  const uint64_t dead_mount_id = HIVEFS_TRY(GetCachedAttributes(path)).stx_mnt_id;
  const auto copies = FindRestrictedCopies(dead_mount_id);
  if (!copies.ok())
    spdlog::warn("other mount namespaces keep the dead mount: {}", copies.status().message());
  const uint64_t inherited = copies.ok() ? copies->unreachable_restrictions & ~own_restrictions : 0;
  if (inherited != 0) HIVEFS_TRY(SetRestrictions(root, inherited, /*is_set=*/true));
  const auto remove_inherited = [&] {
    return inherited != 0 ? RemoveInheritedRestrictions(root, inherited, *copies) : Status();
  };
  if (copies.ok() && AttachMount(root, path, kMoveMountBeneath)) {
    if (umount2(path.c_str(), MNT_DETACH) == 0) {
      Status result = remove_inherited();
      for (const RestrictedCopy& copy : copies->reachable) {
        if (const Status status = RestoreRestrictions(copy, root); !status.ok()) result = status;
      }
      HIVEFS_TRY(result.WithContext("cannot restore the mount's flags in another namespace"));
      return true;
    }
  } else if (CoverWithoutPropagation(root, path, dead_mount_id)) {
    HIVEFS_TRY(remove_inherited());
    return false;
  }
  return Status::FromErrno(errno, "cannot replace the dead mount at " + path);
}

void DetachDeadMount(const std::string& path, dev_t device) {
  if (FindDevice(path) == device &&
      QueryMountStatus(path).status().code() == ErrorCode::kUnavailable) {
    umount2(path.c_str(), MNT_DETACH);
  }
}

std::optional<dev_t> FindDevice(const std::string& path) {
  const Result<struct statx> attributes = GetCachedAttributes(path);
  if (!attributes.ok()) return std::nullopt;
  return makedev(attributes->stx_dev_major, attributes->stx_dev_minor);
}

}  // namespace hivefs
