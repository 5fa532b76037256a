#include "client/inodes/host_context.h"

#include <cerrno>

#include "transfer/inode_paths.h"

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
  return pipeline->journal().GetRevertedInodes().Contains(inode) ? MakeLossError(inode) : Status();
}

Task<Status> HostContext::CheckNoLostChangesAfterSalvage(InodeId inode) const {
  HIVEFS_CO_TRY(co_await pipeline->WaitUntilRegistered(GetShardOf(inode)));
  co_return CheckNoLostChanges(inode);
}

Task<Status> HostContext::ReportLostChanges(HostInodePointer inode) {
  const InodeId id = inode->id();
  while (inode->directory && !inodes_with_unmarked_ancestors.empty()) {
    const std::set<InodeId> ids = inodes_with_unmarked_ancestors;
    InodeAncestors ancestors = HIVEFS_CO_TRY(co_await FindInodeAncestors(*router, ids));
    const auto is_resolved = [&](InodeId lost) { return ids.contains(lost); };
    if (std::erase_if(inodes_with_unmarked_ancestors, is_resolved) == 0) continue;
    inodes_with_unreported_loss.merge(ancestors.directories);
  }
  if (inodes_with_unreported_loss.erase(id) > 0) co_return MakeLossError(id);
  HIVEFS_CO_TRY(CheckNoLostChanges(id));
  if (!inode->directory) co_return Status();
  // Other hosts can move a reverted inode, so its ancestors are read for each rename.
  const RevertedInodes& reverted = pipeline->journal().GetRevertedInodes();
  const InodeAncestors ancestors =
      HIVEFS_CO_TRY(co_await FindInodeAncestors(*router, reverted.listed_inodes()));
  const bool may_contain_loss =
      ancestors.directories.contains(id) || !ancestors.is_complete || reverted.HasOverflow();
  co_return may_contain_loss ? MakeLossError(id) : Status();
}

void HostContext::ForgetLostChanges(InodeId inode) {
  pipeline->journal().EraseRevertedInode(inode);
  inodes_with_unmarked_ancestors.erase(inode);
  inodes_with_unreported_loss.erase(inode);
}

Task<Status> HostContext::DrainForNewName(HostInodePointer inode) {
  HIVEFS_CO_TRY(co_await DrainInode(inode));
  HIVEFS_CO_TRY(co_await pipeline->WaitUntilRegistered(GetShardOf(inode->id())));
  co_return co_await ReportLostChanges(std::move(inode));
}

Task<Status> HostContext::DrainAll() {
  last_drain_time = GetTime();
  HIVEFS_CO_TRY(co_await contents.FlushAll());
  co_return co_await pipeline->AwaitUnlessOutOfSpace(pipeline->WaitUntilAllCommitted());
}

}  // namespace hivefs
