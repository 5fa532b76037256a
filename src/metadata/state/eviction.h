#pragma once

#include "metadata/state/tables.h"

namespace hivefs::metadata {

// Releases a bounded part of an evicted journal's inodes, each file after a hidden copy of it is
// complete. Returns true once none remains.
bool ContinueEviction(Tables& tables, JournalId journal);

// Lets the copy of `inode`, if there is one, be reaped.
void DropRetainedCopy(Tables& tables, JournalId journal, InodeId inode);
// Lets the copies be reaped, and releases whatever else the journal still owns.
void DropRetainedCopies(Tables& tables, JournalId journal);

}  // namespace hivefs::metadata
