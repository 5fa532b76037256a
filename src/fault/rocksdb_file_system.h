#pragma once

#include "io/fault_injector.h"

namespace hivefs {

// Routes RocksDB's writes, directory changes and table reads through `disk`. Its lock file and its
// diagnostic log, which it never reads, are not covered.
std::shared_ptr<rocksdb::FileSystem> CreateRocksDbFileSystem(BlockingDisk& disk);

}  // namespace hivefs
