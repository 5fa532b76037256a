#include "fuse/caller/caller_mounts.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "fuse/mount/mount_table.h"

namespace hivefs {

bool MayHaveMountBelow(pid_t thread_id, dev_t device, const std::set<std::string>& names) {
  const std::optional<MountTable> mounts = ReadMountTable(fmt::format("/proc/{}", thread_id));
  if (!mounts) return true;
  for (const auto& [id, mount] : *mounts) {
    absl::string_view path = mount.path;
    // After chroot(2), the table omits the mount that contains the root, which may be of `device`.
    if (const auto parent = mounts->find(mount.parent_id); parent != mounts->end()) {
      if (parent->second.device != device) continue;
      path = absl::StripPrefix(path, parent->second.path);
    }
    for (const absl::string_view name : absl::StrSplit(path, '/')) {
      if (names.contains(std::string(name))) return true;
    }
  }
  return false;
}

}  // namespace hivefs
