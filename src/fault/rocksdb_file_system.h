#pragma once

#include "io/fault_injector.h"

namespace hivefs {

// Routes RocksDB's table reads through `disk`.
std::shared_ptr<rocksdb::FileSystem> CreateRocksDbFileSystem(BlockingDisk& disk);

}  // namespace hivefs
