#pragma once

#include "fault/settings_file.h"
#include "fault/undo_store.h"

namespace hivefs {

// Returns a disk that records its unsynced changes in `undo_store` and injects DiskFaults.
std::unique_ptr<BlockingDisk> CreateFaultyDisk(std::unique_ptr<UndoStore> undo_store,
                                               FaultSettingsFile& settings);

}  // namespace hivefs
