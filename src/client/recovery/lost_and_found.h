#pragma once

#include <set>

#include "client/recovery/export_session.h"

namespace hivefs {

// The uncommitted records of one shard.
struct UnappliedRecords {
  std::vector<PendingRecord> records;
  // The inodes to export; all if it is nullopt.
  std::optional<std::set<InodeId>> selected_inodes;
  std::set<InodeId> incomplete_inodes;  // Some of their records may be lost.
  // After an eviction, the records change these copies and not the inodes themselves.
  std::optional<std::vector<RetainedFile>> retained_files;

  bool IsSelected(InodeId inode) const {
    return !selected_inodes || selected_inodes->contains(inode);
  }
};

// Returns the absolute path that each of `inodes` would have if `records` were committed.
Task<std::map<InodeId, std::string>> FindUncommittedPaths(ShardRouter& router,
                                                          const std::vector<PendingRecord>& records,
                                                          std::vector<InodeId> inodes);

// Rebuilds each file that `unapplied` names or changes, at its own path below the absolute
// `output_directory`. The name of a file that may lack changes ends in ".incomplete". A text
// file in that directory lists the changes of names and attributes.
Task<Status> ExportFiles(ExportSession& session, std::string output_directory,
                         UnappliedRecords unapplied);

}  // namespace hivefs
