#pragma once

// Replicated flock and fcntl locks.

#include "metadata/state/tables.h"

namespace hivefs::metadata {

std::vector<FileLock> ReadLocks(Tables& tables, InodeId inode);
std::optional<FileLock> FindConflictingLock(const std::vector<FileLock>& locks,
                                            const FileLock& lock);
// EAGAIN on a conflict; ENOLCK if the inode has too many locks.
Status CheckLock(Tables& tables, InodeId inode, const FileLock& lock);
// Replaces the holder's locks in the range of `lock`.
void SetLock(Tables& tables, InodeId inode, const FileLock& lock);
void RemoveJournalLocks(Tables& tables, JournalId journal);
// Ends the shared locks of `journal`, and gives its exclusive ones to kInheritedLockOwner.
void InheritJournalLocks(Tables& tables, JournalId journal);
std::vector<InodeId> ListInheritedLockInodes(Tables& tables, JournalId journal);

// Returns EROFS unless a host with a read-only credential may make `request`.
Status CheckReadOnlyRequest(const ExecuteRequest& request);

}  // namespace hivefs::metadata
