#pragma once

// RocksDB tolerates a MANIFEST that is cut short, but refuses to open if a power loss has left
// wrong bytes in its unsynced tail. So each sync of the MANIFEST also stores its length in the file
// SYNCED-MANIFEST, and the rest is removed before the store opens. Damage to synced bytes remains
// an error.

#include <filesystem>

#include "io/blocking_disk.h"

namespace hivefs {

// Call it after each sync of `manifest`.
Status RecordManifestLength(BlockingDisk& disk, const std::filesystem::path& manifest,
                            uint64_t length);

// The store in `directory` must not be open.
Status RemoveUnsyncedManifestTail(BlockingDisk& disk, const std::string& directory);

}  // namespace hivefs
