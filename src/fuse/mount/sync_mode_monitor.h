#pragma once

#include <sys/types.h>

#include "client/inodes/filesystem_types.h"
#include "io/posix_file.h"

namespace hivefs {

// Follows the flags `sync` and `dirsync` of a mount. The kernel tells a FUSE filesystem neither
// these nor a remount, and applies them only to writes.
class SyncModeMonitor {
 public:
  // `mode` holds while /proc lists no mount of `device`.
  SyncModeMonitor(dev_t device, SyncMode mode);

  // It reads the mount table only if that has changed.
  SyncMode GetMode();

 private:
  void ReadMode();

  const dev_t device_;
  const FileDescriptor mount_table_;
  SyncMode mode_;
};

}  // namespace hivefs
