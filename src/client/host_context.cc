#include "client/host_context.h"

#include <cerrno>

namespace hivefs {

Status HostContext::CheckWritable(InodeId inode) const {
  if (options.read_only) return Status::FromErrno(EROFS);
  if (pipeline->GetInheritedOwnership(inode) == InheritedOwnership::kLocked) {
    return Status::FromErrno(EBUSY, fmt::format("inode {} has damaged journal records", inode));
  }
  return pipeline->GetFailure();
}

Task<Status> HostContext::DrainInode(HostInodePointer inode) const {
  if (const auto content = inode->content) HIVEFS_CO_TRY(co_await content->Drain());
  co_return co_await pipeline->WaitUntilCommitted(inode->id());
}

Task<Status> HostContext::DrainAll() {
  HIVEFS_CO_TRY(co_await contents.FlushAll());
  co_return co_await pipeline->WaitUntilAllCommitted();
}

}  // namespace hivefs
