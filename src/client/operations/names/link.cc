#include "client/operations/names/link.h"

#include "client/operations/names/entry_changes.h"

namespace hivefs {

Task<Result<HostInodePointer>> LinkInode(NameChangeContext& context, LinkOperation operation,
                                         InterruptFlag interrupt, NameConditions conditions) {
  HostContext& host = context.host;
  const HostInodePointer parent =
      HIVEFS_CO_TRY(co_await context.reader.GetKnownDirectory(operation.parent));
  const HostInodePointer inode =
      HIVEFS_CO_TRY(co_await context.reader.GetKnownInode(operation.inode));
  co_await host.WaitForEarlierWritebacks(inode->id());
  NameChange change(context, std::move(interrupt), std::move(conditions));
  HIVEFS_CO_TRY(co_await change.LockInodes(operation, {.parent = parent, .target = inode}));
  HIVEFS_CO_TRY(co_await host.lost_changes.ReportLoss(inode));
  if (!inode->directory && IsKnownEntry(*parent, operation.name, nullptr)) {
    const bool is_journaled = HIVEFS_CO_TRY(co_await change.TryAppendRecord(operation));
    if (is_journaled) {
      SetOwnedEntry(*parent, operation.name, inode.get(), operation.time);
      ++inode->state.attributes.link_count;
      HIVEFS_CO_TRY(co_await host.pipeline->WaitUntilDurable(parent->last_name_sequence));
      co_return inode;
    }
  }
  HIVEFS_CO_TRY(co_await host.DrainForNewName(inode));
  HIVEFS_CO_TRY(co_await change.SendRequest(operation));
  co_return inode;
}

}  // namespace hivefs
