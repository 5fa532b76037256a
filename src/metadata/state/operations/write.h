#pragma once

#include "metadata/state/tables.h"

namespace hivefs::metadata {

Status CheckWriteStep(const Inode& inode, const WriteOperation& write);
void ApplyWriteStep(Tables& tables, Inode& inode, const WriteOperation& write);
// Notes that the chunk boundaries in [begin, end) may differ from those of a sequential write.
void AddRechunkRange(Inode& inode, uint64_t begin, uint64_t end);

}  // namespace hivefs::metadata
