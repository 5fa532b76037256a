#include "client/inodes/host_context.h"

#include <cerrno>

namespace hivefs {

Task<> HostContext::RevokeKernelGrants(InodeId group) const {
  if (kernel_names != nullptr) co_await kernel_names->RevokeGroup(group);
}

Task<> HostContext::WaitForEarlierWritebacks(std::optional<InodeId> inode) const {
  if (KernelFileCache* files = inodes.kernel_files())
    co_await files->WaitForEarlierWritebacks(inode);
}

Status HostContext::CheckWritable() const {
  return options.read_only ? Status::FromErrno(EROFS) : pipeline->GetFailure();
}

Task<Status> HostContext::DrainInode(HostInodePointer inode, CommitWaiter waiter) const {
  inode->early_rename_deadline = {};
  if (const auto content = inode->content)
    HIVEFS_CO_TRY(co_await pipeline->AwaitUnlessOutOfSpace(content->Drain(waiter)));
  co_return co_await pipeline->WaitUntilCommitted(inode->id());
}

Task<Status> HostContext::DrainForNewName(HostInodePointer inode) {
  HIVEFS_CO_TRY(co_await DrainInode(inode));
  HIVEFS_CO_TRY(co_await pipeline->WaitUntilRegistered(GetShardOf(inode->id())));
  co_return co_await lost_changes.ReportLoss(std::move(inode));
}

Task<Status> HostContext::DrainAll() {
  co_await WaitForEarlierWritebacks(std::nullopt);
  last_drain_time = GetTime();
  HIVEFS_CO_TRY(co_await contents.FlushAll());
  co_return co_await pipeline->AwaitUnlessOutOfSpace(pipeline->WaitUntilAllCommitted());
}

}  // namespace hivefs
