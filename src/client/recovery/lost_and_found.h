#pragma once

#include <set>

#include "client/recovery/export_session.h"

namespace hivefs {

// The uncommitted records of one shard.
struct UnappliedRecords {
  JournalId journal;
  std::vector<PendingRecord> records;
  // The inodes to export; all if it is nullopt.
  std::optional<std::set<InodeId>> selected_inodes;
  std::set<InodeId> incomplete_inodes;    // Some of their records may be lost.
  std::set<Sequence> replayed_sequences;  // These records precede the damage, and do commit.
  // After an eviction, the records change these copies and not the inodes themselves.
  std::optional<std::vector<RetainedFile>> retained_files;
  bool is_outdated = false;  // Another copy of the journal has been mounted since the records.
  bool follows_gap = false;  // The records may not continue the committed state.

  bool IsSelected(InodeId inode) const {
    return !selected_inodes || selected_inodes->contains(inode);
  }
  bool IsSelected(const PendingRecord& record) const {
    return !record.IsSkipRecord() && (!selected_inodes || record.ChangesAnyInode(*selected_inodes));
  }
};

// Returns a new name for the directory of an export from `journal`.
std::string GenerateExportName(JournalId journal);

// Rebuilds each file that `unapplied` names or changes, at its own path below the directory
// `directory_name` in /lost+found. The name of a file that may differ from the host's last version
// ends in ".incomplete". A text file in that directory lists the changes of names and attributes.
Task<Status> ExportFiles(ExportSession& session, std::string directory_name,
                         UnappliedRecords unapplied);

}  // namespace hivefs
