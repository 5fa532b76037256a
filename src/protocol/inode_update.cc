#include "protocol/inode_update.h"

#include <cerrno>

#include "base/overloaded.h"
#include "protocol/posix_acl.h"

namespace hivefs {
namespace {

constexpr uint64_t kDirectorySize = 4096;

Status ValidateName(std::string_view name) {
  if (name.size() > kMaxNameLength) return Status::FromErrno(ENAMETOOLONG);
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return Status::FromErrno(EINVAL, "entry name");
  }
  return {};
}

Status ValidateRange(const RangeUpdate& range, uint64_t min_size) {
  if (range.offset > kMaxFileSize || range.length > kMaxFileSize - range.offset) {
    return Status::FromErrno(EFBIG);
  }
  uint64_t offset = range.offset;
  const uint64_t end = std::min(range.offset + range.length, min_size);
  for (const Extent& extent : range.extents) {
    if (extent.file_offset < offset || extent.file_offset >= end || extent.length == 0 ||
        extent.GetEnd() > end ||
        uint64_t{extent.chunk_offset} + extent.length > extent.chunk_size) {
      return Status::FromErrno(EINVAL, fmt::format("extent at file offset {}", extent.file_offset));
    }
    offset = extent.GetEnd();
  }
  return {};
}

Status ValidateXattrBytes(size_t byte_count) {
  return byte_count <= kMaxXattrBytes ? Status() : Status::FromErrno(ENOSPC, "extended attributes");
}

// Checks `changes` as if each were applied in turn, without a copy of the inode's xattrs.
Status CheckXattrChanges(const std::vector<XattrChange>& changes, const Inode& inode) {
  if (changes.empty()) return {};
  size_t byte_count = CountXattrBytes(inode.xattrs);
  std::map<std::string_view, const std::string*> values;  // Null if the xattr is absent.
  for (const XattrChange& change : changes) {
    const auto stored = inode.xattrs.find(change.name);
    const std::string*& value =
        values.try_emplace(change.name, stored == inode.xattrs.end() ? nullptr : &stored->second)
            .first->second;
    const bool exists = value != nullptr;
    if (exists && change.condition == XattrCondition::kAbsent) return Status::FromErrno(EEXIST);
    if (!exists && change.condition == XattrCondition::kPresent) return Status::FromErrno(ENODATA);
    if (exists) byte_count -= change.name.size() + value->size();
    value = change.value ? &*change.value : nullptr;
    if (value != nullptr) byte_count += change.name.size() + value->size();
  }
  return ValidateXattrBytes(byte_count);
}

}  // namespace

size_t CountXattrBytes(const std::map<std::string, std::string>& xattrs) {
  size_t byte_count = 0;
  for (const auto& [name, value] : xattrs) byte_count += name.size() + value.size();
  return byte_count;
}

Status ValidateWrite(const WriteOperation& write) {
  if (write.min_size > kMaxFileSize) return Status::FromErrno(EFBIG);
  for (const RangeUpdate& range : write.ranges) HIVEFS_TRY(ValidateRange(range, write.min_size));
  return {};
}

bool AddsMetadata(const Operation& operation) {
  if (const auto* change = std::get_if<SetAttributesOperation>(&operation)) {
    return std::ranges::any_of(change->xattrs,
                               [](const XattrChange& xattr) { return xattr.value.has_value(); });
  }
  return std::holds_alternative<CreateOperation>(operation) ||
         std::holds_alternative<LinkOperation>(operation);
}

Status ValidateOperation(const Operation& operation) {
  return std::visit(
      Overloaded{[](const CreateOperation& create) {
                   if (create.symlink_target.size() > kMaxSymlinkLength) {
                     return Status::FromErrno(ENAMETOOLONG);
                   }
                   if ((create.mode & S_IFMT) == 0) return Status::FromErrno(EINVAL, "file type");
                   HIVEFS_TRY(ValidateXattrBytes(CountXattrBytes(create.xattrs)));
                   return ValidateName(create.name);
                 },
                 [](const LinkOperation& link) { return ValidateName(link.name); },
                 [](const UnlinkOperation& unlink) { return ValidateName(unlink.name); },
                 [](const RenameOperation& rename) {
                   HIVEFS_TRY(ValidateName(rename.name));
                   return ValidateName(rename.new_name);
                 },
                 [](const SetAttributesOperation& change) {
                   return change.size > kMaxFileSize ? Status::FromErrno(EFBIG) : Status();
                 },
                 [](const WriteOperation& write) { return ValidateWrite(write); },
                 [](const SetLockOperation& change) {
                   const bool is_valid =
                       change.lock.start <= change.lock.last && change.lock.last <= INT64_MAX;
                   return is_valid ? Status() : Status::FromErrno(EINVAL, "lock range");
                 },
                 [](const auto& /*other*/) { return Status(); }},
      operation);
}

Inode MakeInode(const CreateOperation& operation, InodeId id, JournalId journal) {
  const bool is_directory = S_ISDIR(operation.mode);
  return {.id = id,
          .attributes = {.mode = operation.mode,
                         .uid = operation.uid,
                         .gid = operation.gid,
                         .link_count = is_directory ? 2U : 1U,
                         .device = operation.device,
                         .size = is_directory ? kDirectorySize : operation.symlink_target.size(),
                         .access_time = operation.time,
                         .modify_time = operation.time,
                         .change_time = operation.time},
          .owner = operation.acquire ? Ownership{journal, 1} : Ownership{},
          .parent = operation.parent,
          .name = operation.name,
          .cache_group = is_directory ? id : operation.parent,
          .symlink_target = operation.symlink_target,
          .xattrs = operation.xattrs,
          .project = operation.project};
}

std::optional<uint32_t> GetPermissionsWithoutSetId(uint32_t mode) {
  const uint32_t bits = S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0);
  return S_ISDIR(mode) || (mode & bits) == 0 ? std::nullopt
                                             : std::optional(mode & ALLPERMS & ~bits);
}

Timestamp AdjustOperationTime(Timestamp time, Timestamp observed_change_time, const Inode& inode) {
  const Timestamp last = inode.attributes.change_time;
  if (last == observed_change_time || last <= time) return time;
  // With an equal time, a program that has read the other change would miss this one.
  return last.nanoseconds + 1 < std::nano::den ? Timestamp{last.seconds, last.nanoseconds + 1}
                                               : Timestamp{last.seconds + 1, 0};
}

bool KeepsLaterChangeTime(const Operation& operation) {
  const auto* change = std::get_if<SetAttributesOperation>(&operation);
  if (change == nullptr) return std::holds_alternative<WriteOperation>(operation);
  return change->permissions || change->uid || change->gid || change->size || change->access_time ||
         change->modify_time || !change->xattrs.empty();
}

Result<SetAttributesOperation> ResolveDerivation(SetAttributesOperation operation,
                                                 const Inode& inode) {
  if (!operation.derivation) return operation;
  const AttributeDerivation derivation = *operation.derivation;
  operation.derivation.reset();
  const Attributes& current = inode.attributes;
  const OwnerIds checked_owner =
      derivation.checked_owner.value_or(OwnerIds{current.uid, current.gid});
  if (checked_owner.uid != current.uid) {
    return Status::FromErrno(ESTALE, "the file's owner has changed since the permission check");
  }
  if (const auto& check = derivation.write_check) {
    // The file's owner may always set its times.
    const bool is_exempt = check->uid == current.uid && !operation.size && operation.xattrs.empty();
    if (!is_exempt) HIVEFS_TRY(RecheckAccess(*check, inode, S_IWOTH));
  }
  operation.time = AdjustOperationTime(operation.time, derivation.observed_change_time, inode);
  if (derivation.access_time_is_now) operation.access_time = operation.time;
  if (derivation.modify_time_is_now) operation.modify_time = operation.time;
  if (derivation.clears_set_id_bits && !operation.permissions) {
    operation.permissions = GetPermissionsWithoutSetId(current.mode);
  }
  if (derivation.clears_set_group_id) {
    operation.permissions = operation.permissions.value_or(current.mode & ALLPERMS) & ~S_ISGID;
  }
  HIVEFS_TRY(ReconcileAclAndMode(inode, operation));
  if ((operation.permissions.value_or(0) & S_ISGID) != 0 && checked_owner.gid != current.gid) {
    return Status::FromErrno(ESTALE, "the file's group has changed since the permission check");
  }
  return operation;
}

Status CheckSetAttributes(const SetAttributesOperation& operation, const Inode& inode) {
  if (operation.derivation) {
    return CheckSetAttributes(HIVEFS_TRY(ResolveDerivation(operation, inode)), inode);
  }
  if (operation.size && !inode.IsRegularFile()) {
    return Status::FromErrno(inode.IsDirectory() ? EISDIR : EINVAL);
  }
  return CheckXattrChanges(operation.xattrs, inode);
}

Status ApplySetAttributes(const SetAttributesOperation& operation, Inode& inode) {
  if (operation.derivation) {
    return ApplySetAttributes(HIVEFS_TRY(ResolveDerivation(operation, inode)), inode);
  }
  HIVEFS_TRY(CheckSetAttributes(operation, inode));
  for (const XattrChange& change : operation.xattrs) {
    if (change.value) {
      inode.xattrs[change.name] = *change.value;
    } else {
      inode.xattrs.erase(change.name);
    }
  }
  Attributes& attributes = inode.attributes;
  if (operation.permissions) {
    attributes.mode = (attributes.mode & S_IFMT) | (*operation.permissions & ALLPERMS);
  }
  attributes.uid = operation.uid.value_or(attributes.uid);
  attributes.gid = operation.gid.value_or(attributes.gid);
  attributes.size = operation.size.value_or(attributes.size);
  attributes.access_time = operation.access_time.value_or(attributes.access_time);
  attributes.modify_time = operation.modify_time.value_or(attributes.modify_time);
  attributes.change_time = operation.time;
  return {};
}

void ApplyWriteAttributes(const WriteOperation& operation, Inode& inode) {
  inode.attributes.size = std::max(inode.attributes.size, operation.min_size);
  if (operation.time) {
    inode.attributes.modify_time = *operation.time;
    inode.attributes.change_time = *operation.time;
  }
}

}  // namespace hivefs
