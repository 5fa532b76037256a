#include "fuse/caller/caller_mounts.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <libmount/libmount.h>

#include <map>
#include <memory>

namespace hivefs {

bool MayHaveMountBelow(pid_t thread_id, dev_t device, const std::set<std::string>& names) {
  const std::unique_ptr<libmnt_table, decltype(&mnt_unref_table)> table(
      mnt_new_table_from_file(fmt::format("/proc/{}/mountinfo", thread_id).c_str()),
      mnt_unref_table);
  const std::unique_ptr<libmnt_iter, decltype(&mnt_free_iter)> iterator(
      mnt_new_iter(MNT_ITER_FORWARD), mnt_free_iter);
  if (!table || !iterator) return true;
  std::map<int, libmnt_fs*> mounts;
  for (libmnt_fs* mount = nullptr; mnt_table_next_fs(table.get(), iterator.get(), &mount) == 0;) {
    mounts[mnt_fs_get_id(mount)] = mount;
  }
  for (const auto& [id, mount] : mounts) {
    absl::string_view path = mnt_fs_get_target(mount);
    // After chroot(2), the table omits the mount that contains the root, which may be of `device`.
    if (const auto parent = mounts.find(mnt_fs_get_parent_id(mount)); parent != mounts.end()) {
      if (mnt_fs_get_devno(parent->second) != device) continue;
      path = absl::StripPrefix(path, mnt_fs_get_target(parent->second));
    }
    for (const absl::string_view name : absl::StrSplit(path, '/')) {
      if (names.contains(std::string(name))) return true;
    }
  }
  return false;
}

}  // namespace hivefs
