#include <cerrno>

#include "client/filesystem.h"
#include "client/host_components.h"
#include "client/names/posix_acl.h"

namespace hivefs {

bool Filesystem::HasOnlyPermissions(InodeId inode) {
  return host_->reader.HasOnlyPermissions(inode);
}

Task<Result<AttributeReply>> Filesystem::GetAttributes(InodeId inode, pid_t thread,
                                                       bool is_permission_check) {
  MetadataReader& reader = BeginOperation().reader;
  const HostInodePointer target = HIVEFS_CO_TRY(
      co_await (is_permission_check ? reader.GetPermissions(inode) : reader.GetInode(inode)));
  // If Linux 7.3 discards the reply, stat reports no more than the size that the kernel has.
  if (target->handles.empty() ? target->kernel.MayHaveLowSize()
                              : !target->kernel.HasCurrentSize()) {
    co_await host_->kernel_updater.UpdateFile(target);
  }
  ReplyTracker& replies = GetReplyTracker();
  for (const auto& entry : replies.ListGuardedEntries(inode)) {
    if (entry->is_withdrawn) continue;
    const HostInodePointer current =
        HIVEFS_CO_TRY(co_await reader.Lookup(target, entry->reply.name));
    HIVEFS_CO_TRY(
        co_await replies.CorrectEntry(entry, current ? &current->state : nullptr, thread));
  }
  co_return reader.MakeAttributeReply(*target);
}

Task<Result<Attributes>> Filesystem::GetKnownAttributes(InodeId inode) {
  const HostInodePointer target = HIVEFS_CO_TRY(co_await host_->reader.GetKnownInode(inode));
  // To apply another size, the kernel would wait for the pages of those reads.
  if (target->kernel.size_probe_count > 0) host_->context.kernel.InvalidateAttributes(inode);
  co_return host_->reader.MakeAttributeReply(*target).attributes;
}

Task<Result<AttributeReply>> Filesystem::SetAttributes(Caller caller, InodeId inode,
                                                       AttributeChange change) {
  HostComponents& host = BeginOperation();
  const HostInodePointer target = HIVEFS_CO_TRY(co_await host.reader.GetInode(inode));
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
  if (change.size) target->kernel.truncation_size = change.size;
  HIVEFS_CO_TRY(co_await host.attributes.Apply(target, operation, caller.interrupt));
  if (change.size) target->RecordTruncation();
  const KernelFile& kernel = target->kernel;
  const bool lacks_only_this_shrink = change.size && kernel.has_shrunk && !kernel.is_updating &&
                                      kernel.size_generation == kernel.applied_size_generation + 1;
  if (!lacks_only_this_shrink) co_await host.kernel_updater.UpdateSizeBeforeReply(target);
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

Task<Status> Filesystem::ChangeXattr(Caller caller, InodeId inode, XattrChange change) {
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
  // As in chmod. A request carries no supplementary groups, so a directory keeps the bit.
  if (change.name == kAccessAclName && change.value && caller.uid != 0 &&
      caller.gid != attributes.gid && !target->directory) {
    operation.permissions = attributes.mode & ALLPERMS & ~S_ISGID;
  }
  operation.xattrs.push_back(std::move(change));
  co_return co_await host.attributes.Apply(target, std::move(operation), caller.interrupt);
}

}  // namespace hivefs
