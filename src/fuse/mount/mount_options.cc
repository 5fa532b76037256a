#include "fuse/mount/mount_options.h"

#include <unistd.h>

#include <array>

namespace hivefs {
namespace {

constexpr size_t kMaxOptionLength = 255;  // The limit of fsconfig(2).

struct MountFlag {
  uint64_t bit;
  const char* set_name;
  const char* clear_name;
  unsigned mount_attribute = 0;
};

constexpr auto kMountFlags = std::to_array<MountFlag>({
    {MS_RDONLY, "ro", "rw", MOUNT_ATTR_RDONLY},
    {MS_NOSUID, "nosuid", "suid", MOUNT_ATTR_NOSUID},
    {MS_NODEV, "nodev", "dev", MOUNT_ATTR_NODEV},
    {MS_NOEXEC, "noexec", "exec", MOUNT_ATTR_NOEXEC},
    {MS_SYNCHRONOUS, "sync", "async"},
    {MS_DIRSYNC, "dirsync", nullptr},
    {MS_NOSYMFOLLOW, "nosymfollow", "symfollow", MOUNT_ATTR_NOSYMFOLLOW},
});

}  // namespace

unsigned ConvertToRestrictions(uint64_t flags) {
  unsigned restrictions = 0;
  for (const MountFlag& flag : kMountFlags) {
    if ((flags & flag.bit) != 0) restrictions |= flag.mount_attribute;
  }
  return restrictions;
}

SyncMode ConvertToSyncMode(uint64_t flags) {
  if ((flags & MS_SYNCHRONOUS) != 0) return SyncMode::kAll;
  return (flags & MS_DIRSYNC) != 0 ? SyncMode::kDirectories : SyncMode::kNone;
}

bool KernelMountOptions::SetFlag(std::string_view name) {
  for (const MountFlag& flag : kMountFlags) {
    if (name != flag.set_name && (flag.clear_name == nullptr || name != flag.clear_name)) continue;
    flags_ = name == flag.set_name ? flags_ | flag.bit : flags_ & ~flag.bit;
    return true;
  }
  return false;
}

Result<FileDescriptor> KernelMountOptions::MountDevice(int descriptor) const {
  const FileDescriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  bool is_valid = context.IsOpen();
  const auto set_option = [&](const char* key, const std::string& value = {}) {
    is_valid =
        is_valid && fsconfig(context.get(), value.empty() ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING,
                             key, value.empty() ? nullptr : value.c_str(), 0) == 0;
  };
  set_option("source", source_.substr(0, kMaxOptionLength));
  set_option("subtype", "hivefs");
  set_option("fd", std::to_string(descriptor));
  set_option("rootmode", "40000");
  set_option("user_id", std::to_string(getuid()));
  set_option("group_id", std::to_string(getgid()));
  set_option("default_permissions");
  set_option("allow_other");
  const unsigned attributes = MOUNT_ATTR_NOATIME | GetRestrictions();
  for (const MountFlag& flag : kMountFlags) {
    if ((flags_ & flag.bit) == 0) continue;
    if ((flag.bit & (MS_RDONLY | MS_SYNCHRONOUS | MS_DIRSYNC)) != 0) set_option(flag.set_name);
  }
  if (is_valid && fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, attributes));
    if (root.IsOpen()) return root;
  }
  return Status::FromErrno(errno, "cannot create a FUSE mount");
}

Status KernelMountOptions::Remount(const std::string& mount_point) const {
  if (mount(nullptr, mount_point.c_str(), nullptr, MS_REMOUNT | flags_, nullptr) == 0) return {};
  return Status::FromErrno(errno, "cannot set the mount flags of " + mount_point);
}

}  // namespace hivefs
