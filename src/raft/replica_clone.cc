#include "raft/replica_clone.h"

#include "base/units.h"
#include "raft/store_keys.h"

namespace hivefs {
namespace {

// A repair queue can have millions of rows.
constexpr uint64_t kCloneBatchBytes = 4 * kMiB;

void CopyRows(KeyValueStore& store, ShardId parent, const std::vector<ShardId>& children,
              RaftKeySpace space, const RaftLocalRowFilter& inherits_row) {
  const std::string prefix = MakeRaftDataPrefix(parent, space);
  KeyValueBatch batch;
  uint64_t batch_bytes = 0;
  for (auto row = store.Scan(prefix, GetPrefixEnd(prefix)); row->IsValid(); row->Next()) {
    const std::string_view key = row->key().substr(prefix.size());
    for (const ShardId child : children) {
      if (inherits_row && !inherits_row(child, key)) continue;
      batch.values[MakeKey(MakeRaftDataPrefix(child, space), key)] = row->value();
      batch_bytes += row->key().size() + row->value().size();
    }
    if (batch_bytes < kCloneBatchBytes) continue;
    store.Write(std::exchange(batch, {}));
    batch_bytes = 0;
  }
  store.Write(batch);
}

}  // namespace

Status CloneRaftReplica(KeyValueStore& store, ShardId parent, const std::vector<ShardId>& children,
                        const RaftLocalRowFilter& inherits_local_row) {
  const std::string applied = store.Get(MakeRaftKey(RaftKeyType::kApplied, parent)).value_or("");
  const RaftKeySpace replicated_space =
      HIVEFS_TRY(Decode<RaftAppliedRecord>(applied)).replicated_space;
  for (const ShardId child : children) DeletePartialRaftClone(store, child);
  CopyRows(store, parent, children, replicated_space, nullptr);
  CopyRows(store, parent, children, RaftKeySpace::kLocal, inherits_local_row);

  const std::string data_prefix = MakeRaftKey(RaftKeyType::kData, parent);
  KeyValueBatch batch{.deleted_ranges = {{data_prefix, GetPrefixEnd(data_prefix)}}};
  for (const RaftKeyType type : {RaftKeyType::kCheckpoint, RaftKeyType::kApplied}) {
    const std::optional<std::string> value = store.Get(MakeRaftKey(type, parent));
    batch.values[MakeRaftKey(type, parent)] = std::nullopt;
    for (const ShardId child : children) batch.values[MakeRaftKey(type, child)] = value;
  }
  store.Write(batch);
  return {};
}

void DeletePartialRaftClone(KeyValueStore& store, ShardId shard) {
  const std::string begin = MakeRaftKey(RaftKeyType::kData, shard);
  const std::string end = GetPrefixEnd(begin);
  if (store.Scan(begin, end)->IsValid()) store.Write({.deleted_ranges = {{begin, end}}});
}

}  // namespace hivefs
