#include "chunk_store/table/abandoned_runs.h"

#include "chunk_store/table/chunk_table.h"
#include "raft/store_keys.h"

namespace hivefs {
namespace {

// Returns the first shard with a row at or after the key `begin`.
std::optional<ShardId> FindStoredShard(KeyValueStore& store, const std::string& begin) {
  const std::string prefix = MakeRaftKey(RaftKeyType::kData);
  const auto row = store.Scan(begin, GetPrefixEnd(prefix));
  if (!row->IsValid()) return std::nullopt;
  return ShardId{ParseKeyPart<uint32_t>(row->key(), prefix.size())};
}

}  // namespace

Task<> RemoveAbandonedRuns(Disk& disk, KeyValueStore& store, std::string directory) {
  RunDirectory runs(std::make_shared<TemporarySpace>(disk, directory), directory);
  std::string begin = MakeRaftKey(RaftKeyType::kData);
  while (const std::optional<ShardId> shard = FindStoredShard(store, begin)) {
    const std::string prefix = MakeRaftDataPrefix(*shard, RaftKeySpace::kLocal);
    for (const RunId id : ChunkTable::ListStoredRuns(store, prefix)) runs.RetainRun(*shard, id);
    begin = GetPrefixEnd(MakeRaftKey(RaftKeyType::kData, *shard));
  }
  co_await runs.RemoveGarbage([]() -> Task<bool> { co_return true; }());
}

}  // namespace hivefs
