#include "client/host_context.h"

#include <cerrno>

namespace hivefs {

Status HostContext::CheckWritable() const {
  return options.read_only ? Status::FromErrno(EROFS) : pipeline->GetFailure();
}

Task<Status> HostContext::DrainInode(HostInodePointer inode) const {
  inode->early_rename_deadline = {};
  if (const auto content = inode->content)
    HIVEFS_CO_TRY(co_await pipeline->AwaitUnlessOutOfSpace(content->Drain()));
  co_return co_await pipeline->WaitUntilCommitted(inode->id());
}

Task<Status> HostContext::DrainAll() {
  HIVEFS_CO_TRY(co_await contents.FlushAll());
  co_return co_await pipeline->AwaitUnlessOutOfSpace(pipeline->WaitUntilAllCommitted());
}

}  // namespace hivefs
