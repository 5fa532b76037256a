#pragma once

// RocksDB tolerates a MANIFEST that is cut short, but refuses to open if a power loss has left
// wrong bytes in its unsynced tail. So each sync of the MANIFEST also stores its length in the file
// SYNCED-MANIFEST, and the rest is removed before the store opens. Damage to synced bytes remains
// an error.

#include <rocksdb/file_system.h>

#include "io/blocking_disk.h"

namespace hivefs {

// Returns `files` with the recording of the synced length added.
std::shared_ptr<rocksdb::FileSystem> TrackSyncedManifestLength(
    std::shared_ptr<rocksdb::FileSystem> files, BlockingDisk& disk);

// The store in `directory` must not be open.
Status RemoveUnsyncedManifestTail(BlockingDisk& disk, const std::string& directory);

rocksdb::IOStatus ToRocksDbStatus(const Status& status);

}  // namespace hivefs
