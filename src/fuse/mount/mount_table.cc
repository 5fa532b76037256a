#include "fuse/mount/mount_table.h"

#include <libmount/libmount.h>

#include <memory>

namespace hivefs {
namespace {

uint64_t ParseFlags(const char* options) {
  uint64_t flags = 0;
  mnt_optstr_get_flags(options, &flags, mnt_get_builtin_optmap(MNT_LINUX_MAP));
  return flags;
}

bool IsShared(libmnt_fs* mount) {
  unsigned long flags = 0;
  return mnt_fs_get_propagation(mount, &flags) == 0 && (flags & MS_SHARED) != 0;
}

}  // namespace

std::optional<MountTable> ReadMountTable(const std::string& process_directory) {
  const std::unique_ptr<libmnt_table, decltype(&mnt_unref_table)> table(
      mnt_new_table_from_file((process_directory + "/mountinfo").c_str()), mnt_unref_table);
  const std::unique_ptr<libmnt_iter, decltype(&mnt_free_iter)> iterator(
      mnt_new_iter(MNT_ITER_FORWARD), mnt_free_iter);
  if (!table || !iterator) return std::nullopt;
  MountTable mounts;
  for (libmnt_fs* mount = nullptr; mnt_table_next_fs(table.get(), iterator.get(), &mount) == 0;) {
    mounts[mnt_fs_get_id(mount)] = {.parent_id = static_cast<uint64_t>(mnt_fs_get_parent_id(mount)),
                                    .device = mnt_fs_get_devno(mount),
                                    .path = mnt_fs_get_target(mount),
                                    .flags = ParseFlags(mnt_fs_get_vfs_options(mount)),
                                    .filesystem_flags = ParseFlags(mnt_fs_get_fs_options(mount)),
                                    .is_hivefs = mnt_fs_match_fstype(mount, "fuse.hivefs") != 0,
                                    .is_shared = IsShared(mount)};
  }
  return mounts;
}

MountTable ReadOwnMountTable() { return ReadMountTable("/proc/self").value_or(MountTable()); }

}  // namespace hivefs
