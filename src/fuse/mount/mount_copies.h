#pragma once

// The copies of a mount in all mount namespaces. Its successor propagates without their flags.

#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/posix_file.h"

namespace hivefs {

struct RestrictedCopy {
  FileDescriptor mount_namespace;
  FileDescriptor root;  // `path` is relative to this directory.
  std::string path;
  uint64_t restrictions = 0;
};

struct RestrictedCopies {
  std::vector<RestrictedCopy> reachable;
  // No path reaches the others, as below a covered directory, so their successors must inherit
  // these restrictions from the new mount.
  uint64_t unreachable_restrictions = 0;
  std::set<uint64_t> unreachable_parent_ids;
};

// Returns the copies that /proc shows with restrictions beyond those of the mount `mount_id`. Fails
// if it cannot enter the namespace of a reachable one.
Result<RestrictedCopies> FindRestrictedCopies(uint64_t mount_id);

// Sets or clears the MOUNT_ATTR_ bits `restrictions` of `mount`.
Status SetRestrictions(const FileDescriptor& mount, uint64_t restrictions, bool is_set);

// Clears `restrictions` of `new_mount`, and of each of its copies that permits that, except for
// the successors of the unreachable `copies`. It precedes RestoreRestrictions.
Status RemoveInheritedRestrictions(const FileDescriptor& new_mount, uint64_t restrictions,
                                   const RestrictedCopies& copies);

// Restricts the copy of `new_mount` that has replaced `copy`, if any. It precedes the reply to
// INIT, for which each walk into the new mount waits.
Status RestoreRestrictions(const RestrictedCopy& copy, const FileDescriptor& new_mount);

}  // namespace hivefs
