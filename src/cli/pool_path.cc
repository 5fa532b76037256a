#include "cli/pool_path.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "cli/pool_command.h"
#include "fuse/mount/mount_control.h"
#include "fuse/mount/mount_table.h"
#include "transfer/inode_paths.h"

namespace hivefs {
namespace {

struct LocalDirectory {
  std::filesystem::path path;
  InodeId inode;
};

// Returns the directories of `path` that are on its innermost hivefs mount, from that mount's root.
// Fails if another mount inside that one covers the pool's files at `path`.
Result<std::vector<LocalDirectory>> ListMountedAncestors(std::filesystem::path path) {
  std::set<dev_t> devices;
  for (const auto& [id, mount] : ReadOwnMountTable()) {
    if (mount.is_hivefs) devices.insert(mount.device);
  }
  std::vector<LocalDirectory> ancestors;
  std::filesystem::path covering_mount;
  for (; path.has_relative_path(); path = path.parent_path()) {
    struct statx status{};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_TYPE, &status) != 0)
      continue;
    const bool is_mount_root = (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
    if (!S_ISDIR(status.stx_mode) ||
        !devices.contains(makedev(status.stx_dev_major, status.stx_dev_minor))) {
      if (is_mount_root) covering_mount = path;
      continue;
    }
    if (!covering_mount.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the path is on another mount, {:?}, which covers the pool's files there",
                       covering_mount.native());
    }
    ancestors.insert(ancestors.begin(), {path, {status.stx_ino}});
    if (is_mount_root) break;
  }
  return ancestors;
}

}  // namespace

Task<Result<std::string>> ResolvePoolPath(ShardRouter& router, std::string path) {
  std::error_code error;
  const std::filesystem::path local_path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  const std::vector<LocalDirectory> ancestors = HIVEFS_CO_TRY(ListMountedAncestors(local_path));
  if (ancestors.empty()) co_return path;
  const PoolId pool = router.GetShardMap()->pool;
  const HostStatus mount = HIVEFS_CO_TRY(QueryMountStatus(ancestors.front().path));
  // Its paths would select the live files.
  if (mount.is_snapshot_mount) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "{:?} is in a mount of a snapshot; give a path of the live filesystem",
                        path);
  }
  if (mount.pool.value_or(pool) != pool) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "{:?} is in a mount of another pool than that of --config", path);
  }
  const auto& [directory, inode] = ancestors.front();
  const auto paths = co_await FindInodePaths(router, {inode}, GetTime() + kCommandTimeout);
  if (const InodePath& found = paths.at(inode); found.is_current && found.text.starts_with('/')) {
    const std::filesystem::path rest = local_path.lexically_relative(directory);
    co_return (rest == "." ? std::filesystem::path(found.text) : found.text / rest).native();
  }
  co_return MakeError(ErrorCode::kNotFound,
                      "the pool did not return the path of the directory that is mounted at {:?}; "
                      "it may have been removed",
                      ancestors.front().path.native());
}

}  // namespace hivefs
