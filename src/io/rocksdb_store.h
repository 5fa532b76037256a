#pragma once

#include "io/blocking_disk.h"
#include "io/environment.h"

namespace rocksdb {
class FileSystem;
}

namespace hivefs {

// Creates the store if `directory` holds none. `files`, if not null, replaces RocksDB's file
// access.
Result<std::unique_ptr<KeyValueStore>> OpenRocksDbStore(Environment& environment,
                                                        const std::string& directory,
                                                        KeyValueOptions options, BlockingDisk& disk,
                                                        std::shared_ptr<rocksdb::FileSystem> files);

}  // namespace hivefs
