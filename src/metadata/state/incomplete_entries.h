#pragma once

// A host may name a new file before it has committed the content (journal/decisions/143-frames.md).
// Until then the entry is incomplete. Other hosts recall the file; if its owner is silent, they see
// no entry and cannot change it. A file that the host creates meanwhile must not appear before it,
// so it awaits the same record (client/operations/names/name_order.h).

#include <set>

#include "metadata/state/tables.h"

namespace hivefs::metadata {

// Returns the journal whose records `entry` still awaits, or 0.
JournalId FindAwaitedJournal(Tables& tables, const StoredEntry& entry);
bool IsEntryHidden(Tables& tables, const StoredEntry& entry, JournalId reader);

struct EntryPage {
  std::vector<DirectoryEntry> entries;           // Without views.
  std::map<uint64_t, InodeId> incomplete_files;  // Of other hosts, by cookie.
  uint64_t end_cookie = UINT64_MAX;              // Of the next entry, if there is one.
};

// The entries omit the incomplete files, except for `listed_files`.
EntryPage ScanVisibleEntries(Tables& tables, const ReadDirectoryRequest& request,
                             const std::set<InodeId>& listed_files);

// Unlinks `inode` if its entry is incomplete. Call it before the inode is released.
void RemoveIncompleteEntry(Tables& tables, const Inode& inode);

// Records in the journal's state that a new entry awaits `record`. `inode` is the file whose own
// record that is, or 0.
void TrackIncompleteEntry(Tables& tables, RecordId record, InodeId inode);
// Call it before the stored watermark reaches `record`. Unlinks the files whose awaited record a
// damaged or restored journal has lost.
void ResolveIncompleteEntries(Tables& tables, const Record& record, JournalState& journal);

}  // namespace hivefs::metadata
