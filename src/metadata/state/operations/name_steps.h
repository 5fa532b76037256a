#pragma once

#include "metadata/state/tables.h"

namespace hivefs::metadata {

// The two kinds of step of which create, link, unlink and rename are composed.
Status CheckEntryStep(Tables& tables, const Inode& directory, const EntryStep& step);
void ApplyEntryStep(Tables& tables, Inode& directory, const EntryStep& step);
Status CheckLinkStep(Tables& tables, JournalId journal, const Inode& inode, const LinkStep& step);
void ApplyLinkStep(JournalId journal, Inode& inode, const LinkStep& step);

}  // namespace hivefs::metadata
