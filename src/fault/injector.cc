#include "fault/injector.h"

#include "fault/faulty_disk.h"
#include "fault/faulty_network.h"
#include "fault/rocksdb_file_system.h"

namespace hivefs {
namespace {

class DirectoryFaultInjector final : public FaultInjector {
 public:
  DirectoryFaultInjector(const std::string& fault_directory, std::unique_ptr<UndoStore> undo_store)
      : settings_(std::filesystem::absolute(fault_directory)),
        disk_(CreateFaultyDisk(std::move(undo_store), settings_)) {}

  BlockingDisk& GetDisk() override { return *disk_; }
  std::shared_ptr<rocksdb::FileSystem> GetRocksDbFileSystem() override {
    return CreateRocksDbFileSystem(*disk_);
  }
  std::unique_ptr<Network> WrapNetwork(std::unique_ptr<Network> network) override {
    return CreateFaultyNetwork(std::move(network), settings_);
  }

 private:
  FaultSettingsFile settings_;
  const std::unique_ptr<BlockingDisk> disk_;
};

}  // namespace

Result<std::shared_ptr<FaultInjector>> CreateFaultInjector(const std::string& fault_directory) {
  if (fault_directory.empty()) return nullptr;
  HIVEFS_TRY(ReadFaultSettings(fault_directory));
  auto undo_store = HIVEFS_TRY(UndoStore::Open(fault_directory));
  return std::make_shared<DirectoryFaultInjector>(fault_directory, std::move(undo_store));
}

}  // namespace hivefs
