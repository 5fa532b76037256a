#include "control/control_state.h"

#include <variant>

#include "base/codec.h"
#include "protocol/shard_map_validation.h"

namespace hivefs {
namespace {

constexpr std::string_view kShardMapKey = "map";
constexpr std::string_view kGcProgressKey = "gc";
constexpr std::string_view kLossProgressKey = "loss";
// Every initial node has this version as its seed, so it is not stored.
constexpr uint64_t kInitialMapVersion = 1;

Task<Status> CommitCommand(Replica& replica, ControlCommand command) {
  const std::any result = HIVEFS_CO_TRY(co_await replica.Propose(EncodeToBuffer(command), {}));
  if (std::any_cast<bool>(result)) co_return Status();
  co_return MakeError(ErrorCode::kUnavailable, "the shard map changed concurrently");
}

// Adds the revocations of `current` to `next`, which has only the new ones.
Status MergeRevocations(const ShardMap& current, ShardMap& next) {
  for (const auto& [key, time] : std::exchange(next.revocation_times, current.revocation_times)) {
    const auto [entry, is_new] = next.revocation_times.emplace(key, time);
    entry->second = std::max(entry->second, time);
    const bool is_host = key.find('/') == std::string::npos;  // See Identity::GetRevocationKey.
    if (is_new && is_host && next.revocation_times.size() > kMaxRevokedNameCount) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       "the pool has reached its limit of {} revoked names; `hivefs host forget {} "
                       "--journal ID` drops a journal without a revocation",
                       kMaxRevokedNameCount, key);
    }
  }
  return {};
}

}  // namespace

ControlState::ControlState(ShardRouter& router, Replica& replica)
    : router_(router), replica_(replica) {
  LoadMapAndProgress();
}

bool ControlState::ApplyCommand(const ControlCommand& command) {
  if (const auto* change = std::get_if<SnapshotCatalogCommand>(&command)) {
    snapshots_.ApplyCommand(*change);
    return true;
  }
  if (const auto* change = std::get_if<ProjectCatalogCommand>(&command)) {
    if (change->erased_project)
      snapshots_.ApplyCommand({.schedule = std::pair(*change->erased_project, SnapshotSchedule())});
    return projects_.ApplyCommand(*change);
  }
  if (const auto* map = std::get_if<ShardMap>(&command)) {
    // The validation compares only what all valid maps share, so every replica gets one result.
    if (map->version <= map_version_ || !ValidateNextShardMap(*router_.GetShardMap(), *map).ok())
      return false;
    replica_.GetStore().Put(kShardMapKey, EncodeToString(*map));
  } else if (const auto* loss = std::get_if<LossProgress>(&command)) {
    replica_.GetStore().Put(kLossProgressKey, EncodeToString(*loss));
  } else {
    replica_.GetStore().Put(kGcProgressKey, EncodeToString(std::get<GcProgress>(command)));
  }
  LoadMapAndProgress();
  return true;
}

void ControlState::LoadFromStore() {
  LoadMapAndProgress();
  snapshots_.LoadFromStore();
  projects_.LoadFromStore();
}

void ControlState::LoadMapAndProgress() {
  map_version_ = kInitialMapVersion;
  if (const auto value = replica_.GetStore().Get(kShardMapKey)) {
    ShardMap map = *Decode<ShardMap>(*value);
    map_version_ = map.version;
    router_.UpdateShardMap(std::move(map));
  }
  const auto value = replica_.GetStore().Get(kGcProgressKey);
  gc_progress_ = value ? *Decode<GcProgress>(*value) : GcProgress{};
  const auto loss = replica_.GetStore().Get(kLossProgressKey);
  loss_progress_ = loss ? *Decode<LossProgress>(*loss) : LossProgress{};
}

Result<std::string> ControlState::NormalizeRow(std::string_view key, std::string_view value) {
  if (SnapshotCatalog::IsCatalogKey(key)) return SnapshotCatalog::NormalizeRow(key, value);
  if (ProjectCatalog::IsCatalogKey(key))
    return EncodeToString(HIVEFS_TRY(Decode<ProjectInfo>(value)));
  if (key == kShardMapKey) return EncodeToString(HIVEFS_TRY(Decode<ShardMap>(value)));
  if (key == kLossProgressKey) return EncodeToString(HIVEFS_TRY(Decode<LossProgress>(value)));
  return EncodeToString(HIVEFS_TRY(Decode<GcProgress>(value)));
}

std::map<std::string, Timestamp> ControlState::ListMissingRevocations(const ShardMap& map) {
  const auto value = replica_.GetStore().Get(kShardMapKey);
  if (!value) return {};
  std::map<std::string, Timestamp> times = Decode<ShardMap>(*value)->revocation_times;
  std::erase_if(times, [&](const auto& stored) {
    const auto entry = map.revocation_times.find(stored.first);
    return entry != map.revocation_times.end() && entry->second >= stored.second;
  });
  return times;
}

Task<Status> ControlState::ModifyShardMap(std::function<Status(ShardMap&)> modify,
                                          uint64_t min_version) {
  const Semaphore::Permit permit = co_await map_update_mutex_.Acquire();
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  const std::shared_ptr<const ShardMap> current_map = router_.GetShardMap();
  if (map_without_revocations_.version != current_map->version) {
    map_without_revocations_ = *current_map;
    map_without_revocations_.revocation_times.clear();
  }
  ShardMap map = map_without_revocations_;
  if (current_map->version > map_version_)
    map.revocation_times = ListMissingRevocations(*current_map);
  HIVEFS_CO_TRY(modify(map));
  if (map == map_without_revocations_ && map.version >= min_version) co_return Status();
  map.version = std::max({map.version + 1, map_version_ + 1, min_version});
  HIVEFS_CO_TRY(MergeRevocations(*current_map, map));
  HIVEFS_CO_TRY(ValidateNextShardMap(*current_map, map));
  co_return co_await CommitCommand(replica_, std::move(map));
}

Task<Result<ShardMap>> ControlState::UpdateShardMap(std::function<Status(ShardMap&)> modify) {
  HIVEFS_CO_TRY(co_await ModifyShardMap(std::move(modify)));
  co_return *router_.GetShardMap();
}

Task<Status> ControlState::CommitGcProgress(GcProgress progress) {
  return CommitCommand(replica_, progress);
}

Task<Status> ControlState::CommitLossProgress(LossProgress progress) {
  return CommitCommand(replica_, progress);
}

Task<Status> ControlState::CommitProjectChange(ProjectCatalogCommand command) {
  return CommitCommand(replica_, std::move(command));
}

Task<Status> ControlState::CommitSnapshotChange(SnapshotCatalogCommand command) {
  return CommitCommand(replica_, std::move(command));
}

}  // namespace hivefs
