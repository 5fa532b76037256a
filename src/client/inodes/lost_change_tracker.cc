#include "client/inodes/lost_change_tracker.h"

#include <cerrno>

#include "transfer/inode_paths.h"

namespace hivefs {
namespace {

Status MakeLossError(InodeId inode) {
  return Status::FromErrno(EIO, fmt::format("changes in inode {} are lost", inode));
}

}  // namespace

// The rename of any ancestor may be the one that publishes the inode. The cache may lack some.
std::set<InodeId> LostChangeTracker::MarkUnreportedLoss(InodeId inode) {
  inodes_with_unmarked_ancestors_.insert(inode);
  std::set<InodeId> ids;
  while (ids.insert(inode).second) {
    if (const HostInodePointer cached = inodes_.Find(inode)) inode = cached->state.parent;
  }
  inodes_with_unreported_loss_.insert(ids.begin(), ids.end());
  return ids;
}

void LostChangeTracker::RecordLoss(InodeId inode) {
  pipeline_.journal().RecordLostChanges(MarkUnreportedLoss(inode));
}

void LostChangeTracker::RecordDiscardedStores(InodeId inode) {
  MarkUnreportedLoss(inode);
  pipeline_.journal().RecordLostChanges({});
}

Status LostChangeTracker::CheckNoLoss(InodeId inode) const {
  return pipeline_.journal().GetRevertedInodes().Contains(inode) ? MakeLossError(inode) : Status();
}

Task<Status> LostChangeTracker::CheckNoLossAfterSalvage(InodeId inode) const {
  HIVEFS_CO_TRY(
      co_await pipeline_.WaitUntilRegistered(router_.GetShardMap()->GetMetadataShard(inode).id));
  co_return CheckNoLoss(inode);
}

Task<Status> LostChangeTracker::ReportLoss(HostInodePointer inode) {
  const InodeId id = inode->id();
  while (inode->directory && !inodes_with_unmarked_ancestors_.empty()) {
    const std::set<InodeId> ids = inodes_with_unmarked_ancestors_;
    InodeAncestors ancestors = HIVEFS_CO_TRY(co_await FindInodeAncestors(router_, ids));
    const auto is_resolved = [&](InodeId lost) { return ids.contains(lost); };
    if (std::erase_if(inodes_with_unmarked_ancestors_, is_resolved) == 0) continue;
    inodes_with_unreported_loss_.merge(ancestors.directories);
  }
  if (inodes_with_unreported_loss_.erase(id) > 0) co_return MakeLossError(id);
  HIVEFS_CO_TRY(CheckNoLoss(id));
  if (!inode->directory) co_return Status();
  // Other hosts can move a reverted inode, so its ancestors are read for each rename.
  const RevertedInodes& reverted = pipeline_.journal().GetRevertedInodes();
  const InodeAncestors ancestors =
      HIVEFS_CO_TRY(co_await FindInodeAncestors(router_, reverted.listed_inodes()));
  const bool may_contain_loss =
      ancestors.directories.contains(id) || !ancestors.is_complete || reverted.HasOverflow();
  co_return may_contain_loss ? MakeLossError(id) : Status();
}

void LostChangeTracker::ForgetLoss(InodeId inode) {
  pipeline_.journal().EraseRevertedInode(inode);
  inodes_with_unmarked_ancestors_.erase(inode);
  inodes_with_unreported_loss_.erase(inode);
}

}  // namespace hivefs
