#pragma once

#include <sys/mount.h>

#include <string>

#include "base/status.h"
#include "client/inodes/filesystem_types.h"
#include "io/posix_file.h"

namespace hivefs {

// Returns the MOUNT_ATTR_ bits for the MS_ bits `flags`, such as MS_RDONLY.
unsigned ConvertToRestrictions(uint64_t flags);
SyncMode ConvertToSyncMode(uint64_t flags);

// The mount options that the kernel implements.
class KernelMountOptions {
 public:
  // Returns false unless `name` is a flag such as "ro" or "noexec".
  bool SetFlag(std::string_view name);
  // The first field in /proc/mounts, which `mount -a` compares with that in fstab.
  void SetSource(std::string source) { source_ = std::move(source); }
  bool IsReadOnly() const { return (flags_ & MS_RDONLY) != 0; }
  SyncMode GetSyncMode() const { return ConvertToSyncMode(flags_); }
  // Returns the MOUNT_ATTR_ bits of flags such as "ro".
  unsigned GetRestrictions() const { return ConvertToRestrictions(flags_); }

  // Returns a detached mount of the open /dev/fuse `descriptor`.
  Result<FileDescriptor> MountDevice(int descriptor) const;
  Status Remount(const std::string& mount_point) const;

 private:
  std::string source_ = "hivefs";
  uint64_t flags_ = MS_NOSUID | MS_NODEV | MS_NOATIME;
};

}  // namespace hivefs
