#pragma once

// A host may give a new file its name before it has committed the content (journal/143-frames.md).
// Until then the entry is incomplete. Other hosts recall the file; if its owner is silent, they see
// no entry and cannot change it.

#include "metadata/tables.h"

namespace hivefs::metadata {

// Returns the journal whose records `entry` still awaits, or 0.
JournalId FindAwaitedJournal(Tables& tables, const StoredEntry& entry);
bool IsEntryHidden(Tables& tables, const StoredEntry& entry, JournalId reader);

struct EntryPage {
  std::vector<DirectoryEntry> entries;       // Without views.
  std::map<uint64_t, InodeId> hidden_files;  // By cookie.
  uint64_t end_cookie = UINT64_MAX;          // Of the next entry, if there is one.
};

EntryPage ScanVisibleEntries(Tables& tables, const ReadDirectoryRequest& request);

// Unlinks `inode` if its entry is incomplete. Call it before an eviction releases the inode.
void RemoveIncompleteEntry(Tables& tables, const Inode& inode);

}  // namespace hivefs::metadata
