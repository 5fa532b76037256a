#pragma once

// POSIX access control lists, stored as extended attributes in the kernel's format. The kernel
// enforces them; the filesystem keeps the mode in step and applies default ACLs.

#include <array>
#include <set>
#include <string_view>

#include "base/status.h"
#include "protocol/operations.h"

namespace hivefs {

inline constexpr const char* kAccessAclName = "system.posix_acl_access";
inline constexpr const char* kDefaultAclName = "system.posix_acl_default";

inline bool IsAclName(std::string_view name) {
  return name == kAccessAclName || name == kDefaultAclName;
}

// The access ACL and the default ACL of an inode. An absent one is empty.
using AclValues = std::array<std::string, 2>;
AclValues GetAclValues(const Inode& inode);
// Returns 0 if `inode` lacks the ACL `name`. Log entries have these values.
uint64_t HashAcl(const Inode& inode, const char* name);

// Returns whether the mode and `access_acl` let an unprivileged user write. If `groups` may lack
// some of the user's groups, the result is true only if the others cannot change it.
bool GrantsWriteAccess(const Attributes& attributes, const std::string& access_acl, uint32_t uid,
                       const std::set<uint32_t>& groups, bool has_all_groups);

// What InheritPermissions reads from a directory.
struct InheritedPermissions {
  std::optional<uint32_t> gid;
  uint64_t acl_hash = 0;

  bool operator==(const InheritedPermissions&) const = default;
};
InheritedPermissions GetInheritedPermissions(const Inode& parent);

// Sets the group, permissions and ACLs that a new inode gets from `parent` or from `umask`.
Status InheritPermissions(const Inode& parent, uint32_t umask, CreateOperation& operation);

// Completes `operation`, which may change either the permissions or the access ACL of `inode`, so
// that both agree afterwards.
Status ReconcileAclAndMode(const Inode& inode, SetAttributesOperation& operation);

}  // namespace hivefs
