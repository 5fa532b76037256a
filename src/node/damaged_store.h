#pragma once

// A node that finds its key-value store or a chunk table damaged writes a marker file and exits.
// The next start moves both, and the Raft log, to a quarantine directory. It then continues as on
// an empty first disk that has kept its containers. `directory` is the first data directory.

#include "io/disk.h"

namespace hivefs {

// Blocks the calling thread, which may be any. If a power loss drops the marker, the node finds the
// damage again.
Status MarkStoreDamaged(Disk& disk, const std::string& directory);
bool IsStoreMarkedDamaged(Disk& disk, const std::string& directory);

// Deletes no file. The marker goes last, so the next start completes an interrupted call.
Task<Status> QuarantineStore(Disk& disk, std::string directory);

}  // namespace hivefs
