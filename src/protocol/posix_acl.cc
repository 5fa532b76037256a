#include "protocol/posix_acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <cstring>

#include "protocol/metadata.h"

namespace hivefs {
namespace {

static_assert(std::endian::native == std::endian::little, "the ACL format is little-endian");

constexpr int kClassBitCount = 3;

// A decoded ACL. The permission bits of the mode are three of its entries.
class Acl {
 public:
  static Result<Acl> Parse(const std::string& value) {
    Acl acl;
    const size_t entry_bytes = value.size() - sizeof(kHeader);
    if (value.size() <= sizeof(kHeader) || entry_bytes % sizeof(posix_acl_xattr_entry) != 0 ||
        std::memcmp(value.data(), &kHeader, sizeof(kHeader)) != 0) {
      return Status::FromErrno(EINVAL, "ACL size or version");
    }
    acl.entries_.resize(entry_bytes / sizeof(posix_acl_xattr_entry));
    std::memcpy(acl.entries_.data(), value.data() + sizeof(kHeader), entry_bytes);
    const bool has_mask = acl.FindIndex(ACL_MASK) < acl.entries_.size();
    acl.class_indexes_ = {acl.FindIndex(ACL_OTHER),
                          acl.FindIndex(has_mask ? ACL_MASK : ACL_GROUP_OBJ),
                          acl.FindIndex(ACL_USER_OBJ)};
    if (std::ranges::max(acl.class_indexes_) == acl.entries_.size()) {
      return Status::FromErrno(EINVAL, "ACL without an owner, group or other entry");
    }
    return acl;
  }

  uint32_t GetPermissions() const {
    uint32_t permissions = 0;
    for (size_t index = 0; index < class_indexes_.size(); ++index) {
      permissions |= (entries_[class_indexes_[index]].e_perm & S_IRWXO) << (index * kClassBitCount);
    }
    return permissions;
  }

  void SetPermissions(uint32_t permissions) {
    for (size_t index = 0; index < class_indexes_.size(); ++index) {
      entries_[class_indexes_[index]].e_perm = (permissions >> (index * kClassBitCount)) & S_IRWXO;
    }
  }

  const std::vector<posix_acl_xattr_entry>& entries() const { return entries_; }

  bool IsEquivalentToMode() const { return entries_.size() == class_indexes_.size(); }

  std::string Serialize() const {
    return std::string(reinterpret_cast<const char*>(&kHeader), sizeof(kHeader))
        .append(reinterpret_cast<const char*>(entries_.data()),
                entries_.size() * sizeof(posix_acl_xattr_entry));
  }

 private:
  static constexpr posix_acl_xattr_header kHeader{POSIX_ACL_XATTR_VERSION};

  size_t FindIndex(uint16_t tag) const {
    return std::ranges::find(entries_, tag, &posix_acl_xattr_entry::e_tag) - entries_.begin();
  }

  std::vector<posix_acl_xattr_entry> entries_;
  std::array<size_t, 3> class_indexes_{};  // Other, group, owner.
};

}  // namespace

AclValues GetAclValues(const Inode& inode) {
  const auto get_value = [&](const char* name) {
    const auto found = inode.xattrs.find(name);
    return found == inode.xattrs.end() ? std::string() : found->second;
  };
  return {get_value(kAccessAclName), get_value(kDefaultAclName)};
}

uint64_t HashAcl(const Inode& inode, const char* name) {
  const auto found = inode.xattrs.find(name);
  return found == inode.xattrs.end() ? 0 : GetEntryCookie(found->second);
}

bool GrantsWriteAccess(const Attributes& attributes, const std::string& access_acl, uint32_t uid,
                       const std::set<uint32_t>& groups, bool has_all_groups) {
  if (uid == attributes.uid) return (attributes.mode & S_IWUSR) != 0;
  const bool is_in_mask = (attributes.mode & S_IWGRP) != 0;
  std::vector<posix_acl_xattr_entry> entries{{.e_tag = ACL_GROUP_OBJ, .e_perm = ACL_WRITE}};
  // Linux ignores an ACL whose mask is empty.
  if (const Result<Acl> acl = Acl::Parse(access_acl);
      acl.ok() && (attributes.mode & S_IRWXG) != 0) {
    entries = acl->entries();
  }
  bool is_other = has_all_groups;
  // The entries of users precede those of groups.
  for (const posix_acl_xattr_entry& entry : entries) {
    const bool grants_write = (entry.e_perm & ACL_WRITE) != 0 && is_in_mask;
    if (entry.e_tag == ACL_USER && entry.e_id == uid) return grants_write;
    if ((entry.e_tag == ACL_GROUP_OBJ && groups.contains(attributes.gid)) ||
        (entry.e_tag == ACL_GROUP && groups.contains(entry.e_id))) {
      if (grants_write) return true;
      is_other = false;
    }
  }
  return is_other && (attributes.mode & S_IWOTH) != 0;
}

InheritedPermissions GetInheritedPermissions(const Inode& parent) {
  const bool has_group = (parent.attributes.mode & S_ISGID) != 0;
  return {has_group ? std::optional(parent.attributes.gid) : std::nullopt,
          HashAcl(parent, kDefaultAclName)};
}

Status InheritPermissions(const Inode& parent, uint32_t umask, CreateOperation& operation) {
  if ((parent.attributes.mode & S_ISGID) != 0) {
    operation.gid = parent.attributes.gid;
    if (S_ISDIR(operation.mode)) operation.mode |= S_ISGID;
  }
  if (S_ISLNK(operation.mode)) return {};
  const auto default_acl = parent.xattrs.find(kDefaultAclName);
  if (default_acl == parent.xattrs.end()) {
    operation.mode &= ~(umask & ACCESSPERMS);
    return {};
  }
  Acl acl = HIVEFS_TRY(Acl::Parse(default_acl->second));
  operation.mode &= acl.GetPermissions() | ~ACCESSPERMS;
  acl.SetPermissions(operation.mode);
  if (!acl.IsEquivalentToMode()) operation.xattrs[kAccessAclName] = acl.Serialize();
  if (S_ISDIR(operation.mode)) operation.xattrs.insert(*default_acl);
  return {};
}

Status ReconcileAclAndMode(const Inode& inode, SetAttributesOperation& operation) {
  const auto change = std::ranges::find(operation.xattrs, kAccessAclName, &XattrChange::name);
  if (change != operation.xattrs.end()) {
    if (!change->value) return {};
    const Acl acl = HIVEFS_TRY(Acl::Parse(*change->value));
    operation.permissions =
        (operation.permissions.value_or(inode.attributes.mode) & ALLPERMS & ~ACCESSPERMS) |
        acl.GetPermissions();
    if (acl.IsEquivalentToMode()) change->value.reset();
    return {};
  }
  const auto stored = inode.xattrs.find(kAccessAclName);
  if (!operation.permissions || stored == inode.xattrs.end()) return {};
  Acl acl = HIVEFS_TRY(Acl::Parse(stored->second));
  acl.SetPermissions(*operation.permissions);
  operation.xattrs.push_back({kAccessAclName, acl.Serialize()});
  return {};
}

}  // namespace hivefs
