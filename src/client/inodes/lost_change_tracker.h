#pragma once

#include <set>

#include "client/inodes/inode_cache.h"
#include "client/push/record_pipeline.h"

namespace hivefs {

// Tracks the inodes whose uncommitted changes the host has lost, so that no call continues on a
// reverted file or publishes one. Each such call fails with EIO.
class LostChangeTracker {
 public:
  LostChangeTracker(ShardRouter& router, RecordPipeline& pipeline, InodeCache& inodes)
      : router_(router), pipeline_(pipeline), inodes_(inodes) {}

  void RecordLoss(InodeId inode);
  // The inode is not reverted and stays usable, so only its first rename or link fails, and the
  // first rename of each ancestor.
  void RecordDiscardedStores(InodeId inode);
  void ForgetLoss(InodeId inode);

  // Fails if changes of `inode` will never commit.
  Status CheckNoLoss(InodeId inode) const;
  // Calls CheckNoLoss once a salvage in progress has ended, for a change that will be a request.
  Task<Status> CheckNoLossAfterSalvage(InodeId inode) const;
  // Like CheckNoLoss, for a rename or a link. For a directory, it covers all inodes below it.
  Task<Status> ReportLoss(HostInodePointer inode);

 private:
  // Returns `inode` and its cached ancestors.
  std::set<InodeId> MarkUnreportedLoss(InodeId inode);

  ShardRouter& router_;
  RecordPipeline& pipeline_;
  InodeCache& inodes_;
  // The first rename or link of each of these fails even after the operator has acknowledged the
  // loss, because that acknowledgement may have come too early.
  std::set<InodeId> inodes_with_unreported_loss_;
  // Inodes with lost changes. The inode cache may have lacked some of their ancestors, so
  // ReportLoss fetches those from the hive and adds them to `inodes_with_unreported_loss_`.
  std::set<InodeId> inodes_with_unmarked_ancestors_;
};

}  // namespace hivefs
