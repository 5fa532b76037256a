#include "client/inodes/ownership_loss.h"

namespace hivefs {
namespace {

// The rename of any ancestor may be the one that publishes the inode.
void RecordLostChanges(HostContext& host, HostInodePointer inode) {
  host.has_unreported_loss = true;
  while (inode && host.inodes_with_lost_changes.insert(inode->id()).second) {
    inode = host.inodes.Find(inode->state.parent);
  }
}

}  // namespace

void ApplyOwnershipLoss(HostContext& host, OwnershipManager& ownership, const OwnershipLoss& loss) {
  for (const HostInodePointer& inode : ownership.ListOwnedInodes()) {
    if (loss.parents.contains(inode->id())) {
      ownership.StartRelease(inode, ReleaseReason::kRemoteRead);
    } else if (inode->IsOwned() && (loss.is_total || loss.inodes.contains(inode->id()))) {
      if (ownership.HasUncommittedChanges(*inode)) RecordLostChanges(host, inode);
      ownership.AbandonOwnership(inode);
    }
  }
  if (!loss.is_total) return;
  for (const HostInodePointer& inode : host.inodes.ListOpenInodes()) {
    for (OpenFile* handle : inode->handles) {
      if (inode->has_locks) handle->is_stale = true;
    }
  }
}

}  // namespace hivefs
