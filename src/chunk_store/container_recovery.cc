#include "chunk_store/container_recovery.h"

#include <spdlog/spdlog.h>

#include "async/semaphore.h"
#include "base/key.h"

namespace hivefs {
namespace {

constexpr uint64_t kConcurrentRecoveryCount = 16;
// With more in one container, the disk has failed.
constexpr size_t kMaxUnreadableBlockCount = 8;

Task<Result<uint64_t>> GetFileSize(Disk& disk, std::string path) {
  const std::shared_ptr<File> file =
      HIVEFS_CO_TRY(co_await disk.OpenFile(std::move(path), {.read_only = true}));
  co_return co_await file->GetSize();
}

// The checkpoint has a size too, but the file may be an earlier, shorter version.
Task<Status> MeasureContainer(ContainerTable& table, ContainerId id, Semaphore& slots) {
  const Semaphore::Permit slot = co_await slots.Acquire();
  const Result<uint64_t> size = co_await GetFileSize(table.GetDisk(), table.GetPath(id));
  if (size.ok()) {
    table.GrowContainer(id, *size, false);
  } else {
    spdlog::warn("the copies in a container will be repaired: {}", size.status().message());
  }
  co_return Status();
}

Task<Status> RecoverContainer(ContainerTable& table, ContainerId id, ContainerPin pin,
                              ChunkShardRegistry& registry, Semaphore& slots,
                              bool has_log_entries) {
  const Semaphore::Permit slot = co_await slots.Acquire();
  const std::shared_ptr<File> file =
      HIVEFS_CO_TRY(co_await table.GetDisk().OpenFile(table.GetPath(id), {.direct = true}));
  // A killed process leaves groups that are readable but not yet durable.
  HIVEFS_CO_TRY(co_await file->Sync());
  if (!has_log_entries) {
    const uint64_t size = HIVEFS_CO_TRY(co_await file->GetSize());
    table.GrowContainer(id, size, false);
    co_return Status();
  }
  const Result<ContainerContents> contents =
      co_await ScanContainer(file, id, kMaxUnreadableBlockCount);
  if (!contents.ok()) co_return contents.status().WithContext(table.GetPath(id));
  if (contents->unreadable_block_count > 0) {
    spdlog::warn("skipped {} unreadable blocks of container {}", contents->unreadable_block_count,
                 table.GetPath(id));
  }
  table.GrowContainer(id, contents->size, false);
  std::vector<ChunkLocation> unsynced_locations;
  for (const ScannedRecord& record : contents->records) {
    if (record.log_index != 0 && record.location.offset >= contents->synced_size) {
      unsynced_locations.push_back(record.location);
    }
  }
  const std::vector<Result<Buffer>> reads = co_await table.ReadCopies(unsynced_locations);
  for (auto read = reads.begin(); const ScannedRecord& record : contents->records) {
    if (record.log_index == 0) continue;
    StagedCopy copy{.hash = record.hash, .location = record.location, .pin = pin};
    if (record.location.offset >= contents->synced_size) {
      const Result<Buffer>& bytes = *read++;
      if (bytes.status().code() == ErrorCode::kCorruption) continue;  // Torn.
      copy.is_unreadable = IsMediumError(bytes.status());
      if (!bytes.ok() && !copy.is_unreadable) co_return bytes.status();
    }
    registry.GetContainerState(record.shard)->staged[record.log_index].push_back(std::move(copy));
  }
  co_return Status();
}

}  // namespace

std::string MakeContainerCheckpointKey(ContainerId container) { return MakeKey('C', container); }

Task<Status> RecoverContainers(ContainerTable& table, size_t disk_index, KeyValueStore& store,
                               ChunkShardRegistry& registry, bool has_log_entries) {
  Disk& disk = table.GetDisk();
  const std::string directory = table.GetDirectory(disk_index);
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(directory));
  const std::vector<std::string> names = HIVEFS_CO_TRY(co_await disk.ListDirectory(directory));
  const DiskSpace space = HIVEFS_CO_TRY(co_await disk.GetSpace(directory));
  table.SetDiskSpace(disk_index, space);

  Semaphore slots(kConcurrentRecoveryCount);
  std::vector<Task<Status>> scans;
  for (const std::string& name : names) {
    const std::optional<ContainerId> id = ParseContainerFileName(name);
    if (!id) continue;
    ContainerPin pin = table.AddContainer(*id, disk_index);
    if (!pin) {
      co_return MakeError(ErrorCode::kInvalidArgument, "container {} is also in {}",
                          table.GetPath(*id), directory);
    }
    if (store.Get(MakeContainerCheckpointKey(*id))) {
      table.MarkCheckpointed(*id);
      scans.push_back(MeasureContainer(table, *id, slots));
    } else {
      scans.push_back(
          RecoverContainer(table, *id, std::move(pin), registry, slots, has_log_entries));
    }
  }
  co_return co_await AwaitAllOk(std::move(scans));
}

}  // namespace hivefs
