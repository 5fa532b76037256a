#include "raft/abandoned_replica.h"

#include <spdlog/spdlog.h>

#include "base/units.h"

namespace hivefs {
namespace {

constexpr uint64_t kCopyBatchBytes = 4 * kMiB;
constexpr uint64_t kCopyStoreMemoryBytes = 16 * kMiB;
// The node's own store and log share the disk, and a store blocks its writer while that is full.
constexpr uint64_t kMinAvailableBytesDuringCopy = 2 * kCopyStoreMemoryBytes;

Task<Status> CheckSpaceForCopy(Disk& disk, std::string directory, uint64_t workspace_bytes) {
  const DiskSpace space = HIVEFS_CO_TRY(co_await disk.GetSpace(directory));
  if (space.available_bytes >= kMinAvailableBytesDuringCopy + workspace_bytes) co_return Status();
  co_return MakeError(ErrorCode::kNoSpace, "{} has only {} bytes available for a copy of it",
                      directory, space.available_bytes);
}

Task<Status> CopyReplicaRows(Environment& environment, RaftReplicaRows rows,
                             std::shared_ptr<KeyValueStore> target, std::string directory) {
  const std::string data_prefix = MakeRaftKey(RaftKeyType::kData, rows.shard);
  // An interrupted copy has left data rows, but no records.
  target->Write({.deleted_ranges = {{data_prefix, GetPrefixEnd(data_prefix)}}});
  const auto copy_batch = [cursor = rows.data_cursor, target] {
    KeyValueBatch batch;
    for (uint64_t size = 0; size < kCopyBatchBytes && cursor->IsValid(); cursor->Next()) {
      size += cursor->key().size() + cursor->value().size();
      batch.values.emplace(cursor->key(), cursor->value());
    }
    target->Write(batch);
    return Unit{};
  };
  while (rows.data_cursor->IsValid()) {
    HIVEFS_CO_TRY(co_await CheckSpaceForCopy(environment.GetDisk(), directory,
                                             target->GetWorkspace().total_bytes));
    co_await environment.RunOnWorker(copy_batch);
  }
  target->Write(rows.records);
  co_return co_await target->Flush();
}

}  // namespace

RaftReplicaRows OpenRaftReplicaRows(KeyValueStore& store, ShardId shard) {
  const std::string data_prefix = MakeRaftKey(RaftKeyType::kData, shard);
  RaftReplicaRows rows{.shard = shard,
                       .data_cursor = store.Scan(data_prefix, GetPrefixEnd(data_prefix))};
  for (const std::string& key :
       {MakeRaftKey(RaftKeyType::kLogAnchor), MakeRaftKey(RaftKeyType::kCheckpoint, shard),
        MakeRaftKey(RaftKeyType::kApplied, shard)}) {
    rows.records.values[key] = store.Get(key);
  }
  return rows;
}

Task<Status> SetAsideRaftReplica(Environment& environment, RaftReplicaRows rows,
                                 std::string directory_prefix) {
  const std::string applied_key = MakeRaftKey(RaftKeyType::kApplied, rows.shard);
  const ShardId shard = rows.shard;
  for (int number = 1;; ++number) {
    const std::string directory = directory_prefix + std::to_string(number);
    HIVEFS_CO_TRY(co_await environment.GetDisk().CreateDirectories(directory + "/store"));
    HIVEFS_CO_TRY(co_await CheckSpaceForCopy(environment.GetDisk(), directory, 0));
    const std::shared_ptr<KeyValueStore> target = HIVEFS_CO_TRY(environment.OpenKeyValueStore(
        directory + "/store", {.memory_bytes = kCopyStoreMemoryBytes}));
    const std::optional<std::string> applied = target->Get(applied_key);
    // A crash may have separated the copy from the deletion of the replica.
    if (applied && applied != rows.records.values.at(applied_key)) continue;
    HIVEFS_CO_TRY(co_await CopyReplicaRows(environment, std::move(rows), target, directory));
    spdlog::warn(
        "set aside the replica of shard {} in {}, because it has entries that were given up", shard,
        directory);
    co_return Status();
  }
}

}  // namespace hivefs
