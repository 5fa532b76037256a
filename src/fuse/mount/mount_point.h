#pragma once

// A mount whose process has died gives ENOTCONN. It stays at its path until the next mount is
// there, so that no application reaches the bare directory and stores its files there.

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/status.h"
#include "io/posix_file.h"

namespace hivefs {

struct MountPoint {
  std::string path;                  // Absolute.
  std::optional<dev_t> dead_device;  // Of the dead mount at `path`.
};

// Fails if the path `text` is no directory, or is the mount point of a running hivefs. The mount of
// a snapshot may cover a read-only mount, though. Any other mount leaves at most one dead mount.
Result<MountPoint> PrepareMountPoint(const std::string& text, bool is_snapshot);

// Calls move_mount(2) for the detached mount `root`. Returns false and sets errno if that fails.
bool AttachMount(const FileDescriptor& root, const std::string& path, unsigned flags = 0);

// Attaches the mount `root`, which has the MOUNT_ATTR_ bits `own_restrictions`, at `path`. Returns
// false if the dead mount stays beneath it.
Result<bool> ReplaceDeadMount(const FileDescriptor& root, uint64_t own_restrictions,
                              const std::string& path);

// Detaches the uppermost mount at `path`, if it has `device` and is dead.
void DetachDeadMount(const std::string& path, dev_t device);

// Returns the device number of the filesystem at `path`. It sends no request to a FUSE filesystem.
std::optional<dev_t> FindDevice(const std::string& path);

}  // namespace hivefs
