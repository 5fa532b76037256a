#include "client/inodes/host_context.h"

#include <cerrno>

namespace hivefs {
namespace {

Status MakeLossError(InodeId inode) {
  return Status::FromErrno(EIO, fmt::format("changes in inode {} are lost", inode));
}

}  // namespace

Task<> HostContext::RevokeKernelGrants(InodeId group) const {
  if (kernel_names != nullptr) co_await kernel_names->RevokeGroup(group);
}

Status HostContext::CheckWritable() const {
  return options.read_only ? Status::FromErrno(EROFS) : pipeline->GetFailure();
}

Task<Status> HostContext::DrainInode(HostInodePointer inode) const {
  inode->early_rename_deadline = {};
  if (const auto content = inode->content)
    HIVEFS_CO_TRY(co_await pipeline->AwaitUnlessOutOfSpace(content->Drain()));
  co_return co_await pipeline->WaitUntilCommitted(inode->id());
}

Status HostContext::CheckNoLostChanges(InodeId inode) const {
  return inodes_with_lost_changes.contains(inode) ? MakeLossError(inode) : Status();
}

Task<Status> HostContext::CheckNoLostChangesAfterSalvage(InodeId inode) const {
  HIVEFS_CO_TRY(co_await pipeline->WaitUntilRegistered(GetShardOf(inode)));
  co_return CheckNoLostChanges(inode);
}

Status HostContext::ReportLostChanges(InodeId inode) {
  return inodes_with_unreported_loss.erase(inode) > 0 ? MakeLossError(inode)
                                                      : CheckNoLostChanges(inode);
}

void HostContext::ForgetLostChanges(InodeId inode) {
  inodes_with_lost_changes.erase(inode);
  inodes_with_unreported_loss.erase(inode);
}

Task<Status> HostContext::DrainForNewName(HostInodePointer inode) {
  HIVEFS_CO_TRY(co_await DrainInode(inode));
  HIVEFS_CO_TRY(co_await pipeline->WaitUntilRegistered(GetShardOf(inode->id())));
  co_return ReportLostChanges(inode->id());
}

Task<Status> HostContext::DrainAll() {
  HIVEFS_CO_TRY(co_await contents.FlushAll());
  co_return co_await pipeline->AwaitUnlessOutOfSpace(pipeline->WaitUntilAllCommitted());
}

}  // namespace hivefs
