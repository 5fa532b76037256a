#include "protocol/permission_check.h"

#include <algorithm>
#include <cerrno>

#include "protocol/inode_update.h"
#include "protocol/posix_acl.h"

namespace hivefs {
namespace {

std::optional<InodePermissions> FindChecked(const PermissionCheck& check, InodeId inode) {
  const auto found = check.inodes.find(inode);
  return found == check.inodes.end() ? std::nullopt : std::optional(found->second);
}

InodePermissions GetLatestPermissions(const PermissionCheck& check, const Inode& inode) {
  const auto found = check.owned_inodes.find(inode.id);
  const bool is_owned = found != check.owned_inodes.end() && found->second.ownership == inode.owner;
  return is_owned ? found->second.permissions : GetInodePermissions(inode);
}

// True if the caller has the S_IRWXO bits `access`, whatever its groups, or has lost none of them
// since the kernel's check.
bool KeepsAccess(const PermissionCheck& check, const Inode& inode, uint32_t access) {
  const InodePermissions current = GetLatestPermissions(check, inode);
  const uint32_t bits = current.uid == check.uid ? access << 6 : access << 3 | access;
  if ((current.mode & bits) == bits && (current.uid == check.uid || current.acl_hash == 0)) {
    return true;
  }
  const auto checked = FindChecked(check, inode.id);
  return checked && checked->uid == current.uid && checked->gid == current.gid &&
         checked->acl_hash == current.acl_hash && (checked->mode & ~current.mode & bits) == 0;
}

// True if the caller may remove only its own inodes from a directory.
bool RestrictsRemoval(const PermissionCheck& check, const InodePermissions& directory) {
  return (directory.mode & S_ISVTX) != 0 && directory.uid != check.uid;
}

std::optional<uint32_t> GetInheritedGroup(const InodePermissions& directory) {
  return (directory.mode & S_ISGID) != 0 ? std::optional(directory.gid) : std::nullopt;
}

// The rule of fs.protected_hardlinks.
bool MayStillLink(const PermissionCheck& check, const Inode& inode) {
  if (inode.attributes.uid == check.uid) return true;
  if (FindChecked(check, inode.id) == GetInodePermissions(inode)) return true;
  return inode.IsRegularFile() && !GetPermissionsWithoutSetId(inode.attributes.mode) &&
         KeepsAccess(check, inode, S_IROTH | S_IWOTH);
}

Status RefuseUnless(bool is_permitted) {
  return is_permitted ? Status()
                      : Status::FromErrno(ESTALE, "the kernel's permission check is outdated");
}

}  // namespace

InodePermissions GetInodePermissions(const Inode& inode) {
  const Attributes& attributes = inode.attributes;
  return {attributes.mode, attributes.uid, attributes.gid, HashAcl(inode, kAccessAclName)};
}

Status RecheckAccess(const PermissionCheck& check, const Inode& inode, uint32_t access) {
  return RefuseUnless(KeepsAccess(check, inode, access));
}

Status RecheckDirectory(const PermissionCheck& check, const Inode& directory, bool removes_entry) {
  const InodePermissions current = GetLatestPermissions(check, directory);
  const InodePermissions checked = FindChecked(check, directory.id).value_or(InodePermissions{});
  if (removes_entry && RestrictsRemoval(check, current)) {
    HIVEFS_TRY(RefuseUnless(RestrictsRemoval(check, checked)));
  }
  if (check.creates_set_group_id_file) {
    HIVEFS_TRY(RefuseUnless(GetInheritedGroup(checked) == GetInheritedGroup(current)));
  }
  return RefuseUnless(KeepsAccess(check, directory, S_IWOTH | S_IXOTH));
}

Status RecheckLink(const PermissionCheck& check, const Inode& inode, InodeId old_parent,
                   InodeId new_parent) {
  if (!old_parent) return RefuseUnless(MayStillLink(check, inode));
  if (RestrictsRemoval(check, FindChecked(check, old_parent).value_or(InodePermissions{}))) {
    HIVEFS_TRY(RefuseUnless(GetLatestPermissions(check, inode).uid == check.uid ||
                            std::ranges::count(check.unowned_inodes, inode.id) > 0));
  }
  const bool changes_dot_dot = inode.IsDirectory() && new_parent && new_parent != old_parent;
  return RefuseUnless(!changes_dot_dot || KeepsAccess(check, inode, S_IWOTH));
}

}  // namespace hivefs
