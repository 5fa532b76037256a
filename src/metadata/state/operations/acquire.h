#pragma once

#include "metadata/state/tables.h"

namespace hivefs::metadata {

Status CheckAcquireStep(Tables& tables, JournalId journal, const Inode& inode);
void ApplyAcquireStep(JournalId journal, Inode& inode);

}  // namespace hivefs::metadata
