#pragma once

// The kernel checks a caller's permission before it asks for a change, and other hosts can act
// before that change applies. These functions test that the kernel's check still holds. They do not
// know the caller's groups and capabilities, so they fail with ESTALE: the kernel then checks
// again.

#include <map>
#include <optional>
#include <vector>

#include "base/status.h"
#include "protocol/inode.h"

namespace hivefs {

struct InodePermissions {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t acl_hash = 0;  // Of the access ACL; 0 without one.

  bool operator==(const InodePermissions&) const = default;
};

InodePermissions GetInodePermissions(const Inode& inode);

// What a host has for an inode that it owns, with its uncommitted changes.
struct OwnedPermissions {
  Ownership ownership;
  InodePermissions permissions;
};

// What the kernel has accepted for a caller other than root.
struct PermissionCheck {
  uint32_t uid = 0;
  // Of the operation's directories, a linked or written file, and the directories that get another
  // parent.
  std::map<InodeId, InodePermissions> inodes;
  // Other users' inodes, which only a privileged caller can have been allowed to remove from a
  // sticky directory.
  std::vector<InodeId> unowned_inodes;
  bool creates_set_group_id_file = false;
  // These replace the committed permissions while the ownership lasts.
  std::map<InodeId, OwnedPermissions> owned_inodes;
};

// For a call that needs the S_IRWXO bits `access` to `inode`.
Status RecheckAccess(const PermissionCheck& check, const Inode& inode, uint32_t access);
// For a change of an entry of `directory`. `removes_entry` is false if the name is absent.
Status RecheckDirectory(const PermissionCheck& check, const Inode& directory, bool removes_entry);
// For a link of `inode` that leaves `old_parent` and enters `new_parent`. Either may be 0.
Status RecheckLink(const PermissionCheck& check, const Inode& inode, InodeId old_parent,
                   InodeId new_parent);

// What must hold when a change of names applies. Otherwise it fails with ESTALE.
struct NameConditions {
  InodeId expected_orphan;  // If set, the change removes the last link of this inode.
  std::optional<PermissionCheck> permission_check;
  std::map<InodeId, Timestamp> observed_change_times;  // See ExecuteRequest.
};

}  // namespace hivefs
