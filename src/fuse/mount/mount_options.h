#pragma once

#include <sys/mount.h>

#include <string>

#include "base/status.h"
#include "client/inodes/filesystem_types.h"
#include "io/posix_file.h"

namespace hivefs {

// Returns the MOUNT_ATTR_ bit of a flag such as "ro", or 0.
unsigned GetMountAttribute(std::string_view flag_name);

// The mount options that the kernel implements.
class KernelMountOptions {
 public:
  // Returns false unless `name` is a flag such as "ro" or "noexec".
  bool SetFlag(std::string_view name);
  // The first field in /proc/mounts, which `mount -a` compares with that in fstab.
  void SetSource(std::string source) { source_ = std::move(source); }
  bool IsReadOnly() const { return (flags_ & MS_RDONLY) != 0; }
  SyncMode GetSyncMode() const;
  // Returns the MOUNT_ATTR_ bits of flags such as "ro".
  unsigned GetRestrictions() const;

  // Returns the comma-separated options for libfuse.
  std::string FormatForLibfuse() const;
  // Gives a new mount the flags that libfuse does not know.
  Status ApplyRemainingFlags(const std::string& mount_point) const;
  // Returns a detached mount of the open /dev/fuse `descriptor`. Needs root.
  Result<FileDescriptor> MountDevice(int descriptor) const;
  Status Remount(const std::string& mount_point) const;

 private:
  std::string source_ = "hivefs";
  uint64_t flags_ = MS_NOSUID | MS_NODEV | MS_NOATIME;
  bool allows_other_users_ = false;
};

}  // namespace hivefs
