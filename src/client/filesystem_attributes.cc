#include <cerrno>

#include "client/filesystem.h"
#include "client/host_components.h"
#include "protocol/posix_acl.h"

namespace hivefs {

Task<Result<AttributeReply>> Filesystem::GetAttributes(InodeId inode) {
  MetadataReader& reader = BeginOperation().reader;
  const HostInodePointer target = HIVEFS_CO_TRY(co_await reader.GetInode(inode));
  co_return reader.MakeAttributeReply(*target);
}

std::optional<AttributeReply> Filesystem::FindLeasedPermissions(InodeId directory) {
  const HostInodePointer inode = host_->context.inodes.Find(directory);
  if (!inode || !host_->context.leases.CheckInterest(inode->permission_interest) ||
      host_->reader.FindCurrentInode(directory)) {
    return std::nullopt;
  }
  return host_->reader.MakeAttributeReply(*inode);
}

Task<Result<Inode>> Filesystem::GetInodeState(InodeId inode) {
  co_return HIVEFS_CO_TRY(co_await BeginOperation().reader.GetInode(inode))->state;
}

Task<Result<Attributes>> Filesystem::GetKnownAttributes(InodeId inode) {
  co_return HIVEFS_CO_TRY(co_await host_->reader.GetKnownInode(inode))->state.attributes;
}

std::optional<AclValues> Filesystem::FindKnownAcls(InodeId inode) const {
  const HostInodePointer target = host_->context.inodes.Find(inode);
  if (!target || target->state.attributes.mode == 0) return std::nullopt;
  return GetAclValues(target->state);
}

Task<Result<AttributeReply>> Filesystem::SetAttributes(Caller caller, InodeId inode,
                                                       AttributeChange change) {
  HostComponents& host = BeginOperation();
  if (change.handle) HIVEFS_CO_TRY(host.GetUsableFile(change.handle));
  const HostInodePointer target = HIVEFS_CO_TRY(co_await host.reader.GetInode(inode));
  if (!change.handle && change.size == 0U) {
    if (HIVEFS_CO_TRY(co_await host.handles.IsEmptyUnderOtherOwner(target))) {
      co_return host.reader.MakeAttributeReply(*target);
    }
  }
  NameOrder& order = host.names.order;
  if (!change.size && order.MayDefer() && host.context.CheckWritable().ok()) {
    co_await host.names.prefetcher.PrepareAttributeChange(target);
  }
  // The truncation that reverts a failed write is valid only during the current ownership.
  std::optional<OwnershipPin> pin;
  if (change.handle && target->AcceptsRecords()) pin.emplace(*target);
  const bool needs_write_permission =
      change.size ? !change.handle : change.access_time_is_now && change.modify_time_is_now;
  const AttributeDerivation derivation{
      .clears_set_id_bits = change.clears_set_id_bits,
      .clears_set_group_id = change.clears_set_group_id,
      .access_time_is_now = change.access_time_is_now,
      .modify_time_is_now = change.modify_time_is_now || (change.size && !change.modify_time),
      .checked_owner = change.checked_owner,
      .write_check = needs_write_permission ? caller.permission_check : std::nullopt};
  const SetAttributesOperation operation{.inode = inode,
                                         .permissions = change.permissions,
                                         .uid = change.uid,
                                         .gid = change.gid,
                                         .size = change.size,
                                         .access_time = change.access_time,
                                         .modify_time = change.modify_time,
                                         .derivation = derivation};
  HIVEFS_CO_TRY(co_await host.attributes.Apply(target, operation, caller.interrupt));
  if (target->is_acquired_ahead) order.RecordDeferredChanges(target->id());
  co_return host.reader.MakeAttributeReply(*target);
}

Task<Result<std::string>> Filesystem::ReadSymlink(InodeId inode) {
  const HostInodePointer target =
      HIVEFS_CO_TRY(co_await BeginOperation().reader.GetKnownInode(inode));
  if (!S_ISLNK(target->state.attributes.mode)) co_return Status::FromErrno(EINVAL);
  co_return target->state.symlink_target;
}

Task<Result<std::string>> Filesystem::GetXattr(InodeId inode, std::string name) {
  const HostInodePointer target =
      HIVEFS_CO_TRY(co_await BeginOperation().reader.GetPermissions(inode));
  const auto found = target->state.xattrs.find(name);
  if (found == target->state.xattrs.end()) co_return Status(ErrorCode::kErrno, {}, ENODATA);
  co_return found->second;
}

Task<Result<std::vector<std::string>>> Filesystem::ListXattrs(InodeId inode) {
  const HostInodePointer target = HIVEFS_CO_TRY(co_await BeginOperation().reader.GetInode(inode));
  std::vector<std::string> names;
  for (const auto& [name, value] : target->state.xattrs) names.push_back(name);
  co_return names;
}

Task<Status> Filesystem::ChangeXattr(Caller caller, InodeId inode, XattrChange change,
                                     AttributeDerivation derivation) {
  HostComponents& host = BeginOperation();
  if (change.value) HIVEFS_CO_TRY(co_await host.context.pipeline->CheckMetadataSpace(inode));
  const HostInodePointer target = HIVEFS_CO_TRY(co_await host.reader.GetInode(inode));
  if (change.name.starts_with("user.")) derivation.write_check = caller.permission_check;
  SetAttributesOperation operation{.inode = inode, .derivation = derivation};
  // Removing an absent ACL succeeds.
  if (IsAclName(change.name)) {
    change.condition = XattrCondition::kNone;
  } else if (!change.value) {
    change.condition = XattrCondition::kPresent;
  }
  operation.xattrs.push_back(std::move(change));
  HIVEFS_CO_TRY(co_await host.attributes.Apply(target, std::move(operation), caller.interrupt));
  if (target->is_acquired_ahead) host.names.order.RecordDeferredChanges(inode);
  co_return Status();
}

}  // namespace hivefs
