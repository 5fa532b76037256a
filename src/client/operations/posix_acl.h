#pragma once

// POSIX access control lists, stored as extended attributes in the kernel's format. The kernel
// enforces them; the filesystem keeps the mode in step and applies default ACLs.

#include <string_view>

#include "base/status.h"
#include "protocol/operations.h"

namespace hivefs {

inline constexpr const char* kAccessAclName = "system.posix_acl_access";
inline constexpr const char* kDefaultAclName = "system.posix_acl_default";

// Sets the group, permissions and ACLs that a new inode gets from `parent` or from `umask`.
Status InheritPermissions(const Inode& parent, uint32_t umask, CreateOperation& operation);

// Completes `operation`, which may change either the permissions or the access ACL of `inode`, so
// that both agree afterwards.
Status ReconcileAclAndMode(const Inode& inode, SetAttributesOperation& operation);

}  // namespace hivefs
