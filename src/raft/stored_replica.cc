#include "raft/stored_replica.h"

#include "base/codec.h"
#include "protocol/shard_split.h"
#include "raft/recovery/history.h"

namespace hivefs {
namespace {

struct Tombstone {
  uint64_t term = 0;
  RaftMemberships memberships;
};

RaftStoredReplica MakeReplicaWithoutLog(RaftAppliedRecord applied, uint64_t term,
                                        RaftDiskCondition disk_condition) {
  const RaftPosition position = applied.state.position;
  return {.state = {.replica_id = GenerateRandom(),
                    .hard_state = {.term = std::max(term, position.term),
                                   .disk_condition = disk_condition},
                    .commit_index = position.index,
                    .log = RaftEntryLog(position)},
          .applied = std::move(applied)};
}

Result<RaftStoredReplica> DecodeReplica(std::string_view checkpoint, std::string_view applied) {
  RaftStoredReplica replica;
  replica.state = HIVEFS_TRY(RaftDurableState::DecodeCheckpoint(checkpoint));
  replica.applied = HIVEFS_TRY(Decode<RaftAppliedRecord>(applied));
  if (replica.state.log.Contains(replica.applied.state.position)) return replica;
  // Only durable entries are applied, so the log has lost synced records.
  return MakeReplicaWithoutLog(std::move(replica.applied), replica.state.hard_state.term,
                               RaftDiskCondition::kDamaged);
}

}  // namespace

Result<RaftStoredReplica> LoadRaftReplica(KeyValueStore& store, ShardId shard,
                                          std::vector<NodeId> initial_voters) {
  std::optional<Tombstone> tombstone;
  for (ShardId owner = shard; owner && !tombstone; owner = GetParentShard(owner)) {
    if (const auto bytes = store.Get(MakeRaftKey(RaftKeyType::kTombstone, owner)))
      tombstone = HIVEFS_TRY(Decode<Tombstone>(*bytes));
  }
  RaftStoredReplica replica;
  if (const auto checkpoint = store.Get(MakeRaftKey(RaftKeyType::kCheckpoint, shard))) {
    const std::string applied = store.Get(MakeRaftKey(RaftKeyType::kApplied, shard)).value_or("");
    replica = HIVEFS_TRY(DecodeReplica(*checkpoint, applied));
  } else if (tombstone) {
    replica = MakeReplicaWithoutLog({}, tombstone->term, RaftDiskCondition::kRemovedFromGroup);
  } else {
    const RaftPosition position = initial_voters.empty() ? RaftPosition{} : kRaftBootstrapPosition;
    const RaftMembership membership{.position = position, .voters = std::move(initial_voters)};
    replica = MakeReplicaWithoutLog({.state = {.position = position, .membership = membership}}, 0,
                                    RaftDiskCondition::kEmpty);
  }
  if (tombstone) replica.state.memberships_at_removal = std::move(tombstone->memberships);
  return replica;
}

bool CanKeepRaftRows(const RaftAppliedRecord& applied,
                     std::optional<RaftPosition> common_position) {
  return common_position &&
         applied.last_change_index.value_or(applied.state.position.index) <= common_position->index;
}

Result<RaftStoredReplica> ResetRaftReplica(KeyValueStore& store, ShardId shard,
                                           std::optional<RaftPosition> common_position) {
  auto [state, applied, parent] = HIVEFS_TRY(LoadRaftReplica(store, shard, {}));
  KeyValueBatch batch;
  RaftPosition& position = applied.state.position;
  if (CanKeepRaftRows(applied, common_position)) {
    position = std::min(position, *common_position);
    if (applied.state.history) TruncateRaftHistory(*applied.state.history, position.index);
  } else {
    applied = {};
    batch.deleted_ranges = {{MakeRaftDataPrefix(shard, RaftKeySpace::kReplicatedEven),
                             MakeRaftDataPrefix(shard, RaftKeySpace::kLocal)}};
  }
  RaftStoredReplica replica =
      MakeReplicaWithoutLog(std::move(applied), state.hard_state.term, RaftDiskCondition::kDamaged);
  batch.values[MakeRaftKey(RaftKeyType::kCheckpoint, shard)] = replica.state.EncodeCheckpoint();
  batch.values[MakeRaftKey(RaftKeyType::kApplied, shard)] = EncodeToString(replica.applied);
  store.Write(batch);
  return replica;
}

Status DeleteRaftReplica(KeyValueStore& store, ShardId shard) {
  const auto [state, applied, parent] = HIVEFS_TRY(LoadRaftReplica(store, shard, {}));
  const RaftMemberships memberships = state.log.GetLastIndex() == 0
                                          ? state.memberships_at_removal
                                          : state.FindMemberships(applied.state);
  const std::string data_prefix = MakeRaftKey(RaftKeyType::kData, shard);
  KeyValueBatch batch{.deleted_ranges = {{data_prefix, GetPrefixEnd(data_prefix)}}};
  batch.values[MakeRaftKey(RaftKeyType::kCheckpoint, shard)] = std::nullopt;
  batch.values[MakeRaftKey(RaftKeyType::kApplied, shard)] = std::nullopt;
  batch.values[MakeRaftKey(RaftKeyType::kTombstone, shard)] =
      EncodeToString(Tombstone{.term = state.hard_state.term, .memberships = memberships});
  store.Write(batch);
  return {};
}

std::vector<ShardId> ListRaftTombstones(KeyValueStore& store) {
  std::vector<ShardId> shards;
  const std::string prefix = MakeRaftKey(RaftKeyType::kTombstone);
  for (auto row = store.Scan(prefix, GetPrefixEnd(prefix)); row->IsValid(); row->Next())
    shards.push_back({ParseKeyPart<uint32_t>(row->key(), prefix.size())});
  return shards;
}

}  // namespace hivefs
