#include "fuse/mount_options.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <array>

namespace hivefs {
namespace {

struct MountFlag {
  uint64_t bit;
  const char* set_name;
  const char* clear_name;
};

constexpr auto kMountFlags = std::to_array<MountFlag>({
    {MS_RDONLY, "ro", "rw"},
    {MS_NOSUID, "nosuid", "suid"},
    {MS_NODEV, "nodev", "dev"},
    {MS_NOEXEC, "noexec", "exec"},
    {MS_SYNCHRONOUS, "sync", "async"},
    {MS_DIRSYNC, "dirsync", nullptr},
    {MS_NOSYMFOLLOW, "nosymfollow", "symfollow"},
});

}  // namespace

bool KernelMountOptions::SetFlag(std::string_view name) {
  if (name == "allow_other") return allows_other_users_ = true;
  for (const MountFlag& flag : kMountFlags) {
    if (name != flag.set_name && (flag.clear_name == nullptr || name != flag.clear_name)) continue;
    flags_ = name == flag.set_name ? flags_ | flag.bit : flags_ & ~flag.bit;
    return true;
  }
  return false;
}

SyncMode KernelMountOptions::GetSyncMode() const {
  if ((flags_ & MS_SYNCHRONOUS) != 0) return SyncMode::kAll;
  return (flags_ & MS_DIRSYNC) != 0 ? SyncMode::kDirectories : SyncMode::kNone;
}

std::string KernelMountOptions::FormatForLibfuse() const {
  std::string options = "subtype=hivefs,default_permissions,noatime,fsname=" +
                        absl::StrReplaceAll(source_, {{"\\", "\\\\"}, {",", "\\,"}});
  // For other users than root, allow_other needs a setting in /etc/fuse.conf.
  if (allows_other_users_ || geteuid() == 0) options += ",allow_other";
  for (const MountFlag& flag : kMountFlags) {
    const char* name = (flags_ & flag.bit) != 0 ? flag.set_name : flag.clear_name;
    if (name != nullptr && flag.bit != MS_NOSYMFOLLOW) absl::StrAppend(&options, ",", name);
  }
  return options;
}

Status KernelMountOptions::ApplyRemainingFlags(const std::string& mount_point) const {
  return (flags_ & MS_NOSYMFOLLOW) != 0 ? Remount(mount_point) : Status();
}

Status KernelMountOptions::MountDevice(int descriptor, const std::string& mount_point) const {
  const std::string options =
      fmt::format("fd={},rootmode=40000,user_id={},group_id={},default_permissions,allow_other",
                  descriptor, getuid(), getgid());
  if (mount(source_.c_str(), mount_point.c_str(), "fuse.hivefs", flags_, options.c_str()) == 0)
    return {};
  return Status::FromErrno(errno, "cannot mount at " + mount_point);
}

Status KernelMountOptions::Remount(const std::string& mount_point) const {
  if (mount(nullptr, mount_point.c_str(), nullptr, MS_REMOUNT | flags_, nullptr) == 0) return {};
  return Status::FromErrno(errno, "cannot set the mount flags of " + mount_point);
}

}  // namespace hivefs
