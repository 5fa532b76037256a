#include <cerrno>

#include "client/filesystem.h"
#include "client/host_components.h"
#include "client/operations/posix_acl.h"

namespace hivefs {

Task<Result<AttributeReply>> Filesystem::GetAttributes(InodeId inode) {
  MetadataReader& reader = BeginOperation().reader;
  const HostInodePointer target = HIVEFS_CO_TRY(co_await reader.GetInode(inode));
  co_return reader.MakeAttributeReply(*target);
}

Task<Result<Attributes>> Filesystem::GetKnownAttributes(InodeId inode) {
  co_return HIVEFS_CO_TRY(co_await host_->reader.GetKnownInode(inode))->state.attributes;
}

Task<Result<AttributeReply>> Filesystem::SetAttributes(Caller caller, InodeId inode,
                                                       AttributeChange change) {
  HostComponents& host = BeginOperation();
  if (change.handle) HIVEFS_CO_TRY(host.GetUsableFile(change.handle));
  const HostInodePointer target = HIVEFS_CO_TRY(co_await host.reader.GetInode(inode));
  // The truncation that reverts a failed write is valid only during the current ownership.
  std::optional<OwnershipPin> pin;
  if (change.handle && target->AcceptsRecords()) pin.emplace(*target);
  const Timestamp now = host.context.GetWallTime();
  if (change.access_time_is_now) change.access_time = now;
  if (change.modify_time_is_now || (change.size && !change.modify_time)) change.modify_time = now;
  const SetAttributesOperation operation{.inode = inode,
                                         .permissions = change.permissions,
                                         .uid = change.uid,
                                         .gid = change.gid,
                                         .size = change.size,
                                         .access_time = change.access_time,
                                         .modify_time = change.modify_time,
                                         .time = now};
  HIVEFS_CO_TRY(co_await host.attributes.Apply(target, operation, caller.interrupt));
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
                                     bool clears_set_group_id) {
  HostComponents& host = BeginOperation();
  const HostInodePointer target = HIVEFS_CO_TRY(co_await host.reader.GetInode(inode));
  const Attributes& attributes = target->state.attributes;
  SetAttributesOperation operation{.inode = inode, .time = host.context.GetWallTime()};
  // Removing an absent ACL succeeds.
  if (change.name == kAccessAclName || change.name == kDefaultAclName) {
    change.condition = XattrCondition::kNone;
  } else if (!change.value) {
    change.condition = XattrCondition::kPresent;
  }
  if (clears_set_group_id) operation.permissions = attributes.mode & ALLPERMS & ~S_ISGID;
  operation.xattrs.push_back(std::move(change));
  HIVEFS_CO_TRY(co_await host.attributes.Apply(target, std::move(operation), caller.interrupt));
  co_return Status();
}

}  // namespace hivefs
