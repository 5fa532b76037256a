#include "client/inodes/ownership_loss.h"

#include <spdlog/spdlog.h>

namespace hivefs {
namespace {

// All mappings of a node share its pages, and the kernel writes those back through any writable
// handle. So a stale mapping must not share its node with later handles.
void IsolateStaleMappings(HostContext& host, HostInode& inode) {
  KernelFileCache* files = host.inodes.kernel_files();
  if (files != nullptr && files->RetireMappedNode(inode.id())) inode.MarkHandlesStale();
}

// A reader would continue in the committed version, or find an early end of the file. The kernel
// answers reads from the node's pages and size, so later handles must not update those.
void IsolateDiscardedVersion(HostContext& host, HostInode& inode) {
  if (inode.handles.empty()) return;
  inode.MarkHandlesStale();
  host.nodes.Retire(inode.id());
}

}  // namespace

void ApplyOwnershipLoss(HostContext& host, OwnershipManager& ownership, const OwnershipLoss& loss) {
  // The records may be those of an earlier mount, whose inodes this one does not own.
  for (const InodeId id : loss.inodes) host.lost_changes.RecordLoss(id);
  for (const InodeId id : loss.parents) host.lost_changes.RecordLoss(id);
  for (const HostInodePointer& inode : ownership.ListOwnedInodes()) {
    if (loss.parents.contains(inode->id())) {
      ownership.StartRelease(inode, ReleaseReason::kRemoteRead);
    } else if (inode->IsOwned() && (loss.is_total || loss.inodes.contains(inode->id()))) {
      const bool loses_changes =
          loss.inodes.contains(inode->id()) || ownership.HasUncommittedChanges(*inode);
      ownership.AbandonOwnership(inode);
      if (loses_changes) {
        spdlog::warn("inode {} has lost uncommitted changes", inode->id());
        host.lost_changes.RecordLoss(inode->id());
        IsolateDiscardedVersion(host, *inode);
      } else {
        IsolateStaleMappings(host, *inode);
      }
    }
  }
  if (!loss.is_total) return;
  for (const HostInodePointer& inode : host.inodes.ListLockedInodes()) {
    inode->MarkHandlesStale();
    IsolateStaleMappings(host, *inode);
  }
}

}  // namespace hivefs
