#pragma once

#include "io/blocking_disk.h"
#include "io/network.h"

namespace rocksdb {
class FileSystem;
}

namespace hivefs {

// Replaces the disk and the network of a LinuxEnvironment with ones that can fail.
class FaultInjector {
 public:
  virtual ~FaultInjector() = default;

  virtual BlockingDisk& GetDisk() = 0;
  // Routes RocksDB's table reads through GetDisk.
  virtual std::shared_ptr<rocksdb::FileSystem> GetRocksDbFileSystem() = 0;
  virtual std::unique_ptr<Network> WrapNetwork(std::unique_ptr<Network> network) = 0;
};

}  // namespace hivefs
