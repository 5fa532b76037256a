#pragma once

// The copies of a mount in other mount namespaces. Its successor propagates without their flags.

#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/posix_file.h"

namespace hivefs {

struct MountEntry {
  std::string parent_id;
  std::string device;
  std::string path;
  uint64_t restrictions = 0;  // MOUNT_ATTR_RDONLY and similar bits.
  bool is_hivefs = false;
};

// Returns the mounts of a process by their ids. `process_directory` is in /proc.
std::map<std::string, MountEntry> ReadMountTable(const std::string& process_directory);

struct RestrictedCopy {
  FileDescriptor mount_namespace;
  FileDescriptor root;  // `path` is relative to this directory.
  std::string path;
  uint64_t restrictions = 0;
};

// Returns the copies that /proc shows with restrictions beyond those of the mount `mount_id`. Fails
// if RestoreRestrictions could not reach one of them.
Result<std::vector<RestrictedCopy>> FindRestrictedCopies(uint64_t mount_id);

// Restricts the copy of `new_mount` that has replaced `copy`, if any. It precedes the reply to
// INIT, for which each walk into the new mount waits.
Status RestoreRestrictions(const RestrictedCopy& copy, const FileDescriptor& new_mount);

}  // namespace hivefs
