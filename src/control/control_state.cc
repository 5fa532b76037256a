#include "control/control_state.h"

#include <variant>

#include "base/codec.h"
#include "protocol/shard_map_validation.h"

namespace hivefs {
namespace {

constexpr std::string_view kShardMapKey = "map";
constexpr std::string_view kGcProgressKey = "gc";
// Every initial node has this version as its seed, so it is not stored.
constexpr uint64_t kInitialMapVersion = 1;

Task<Status> CommitCommand(Replica& replica, ControlCommand command) {
  const std::any result = HIVEFS_CO_TRY(co_await replica.Propose(EncodeToBuffer(command), {}));
  if (std::any_cast<bool>(result)) co_return Status();
  co_return MakeError(ErrorCode::kUnavailable, "the shard map changed concurrently");
}

}  // namespace

ControlState::ControlState(ShardRouter& router, Replica& replica)
    : router_(router), replica_(replica) {
  LoadFromStore();
}

bool ControlState::ApplyCommand(const ControlCommand& command) {
  if (const auto* map = std::get_if<ShardMap>(&command)) {
    // The validation compares only what all valid maps share, so every replica gets one result.
    if (map->version <= map_version_ || !ValidateNextShardMap(*router_.GetShardMap(), *map).ok())
      return false;
    replica_.GetStore().Put(kShardMapKey, EncodeToString(*map));
  } else {
    replica_.GetStore().Put(kGcProgressKey, EncodeToString(std::get<GcProgress>(command)));
  }
  LoadFromStore();
  return true;
}

void ControlState::LoadFromStore() {
  map_version_ = kInitialMapVersion;
  if (const auto value = replica_.GetStore().Get(kShardMapKey)) {
    ShardMap map = *Decode<ShardMap>(*value);
    map_version_ = map.version;
    router_.UpdateShardMap(std::move(map));
  }
  const auto value = replica_.GetStore().Get(kGcProgressKey);
  gc_progress_ = value ? *Decode<GcProgress>(*value) : GcProgress{};
}

std::string ControlState::NormalizeRow(std::string_view key, std::string_view value) {
  const auto encode = [value](const auto& decoded) {
    return decoded.ok() ? EncodeToString(*decoded) : std::string(value);
  };
  return key == kShardMapKey ? encode(Decode<ShardMap>(value)) : encode(Decode<GcProgress>(value));
}

Task<Result<ShardMap>> ControlState::UpdateShardMap(std::function<Status(ShardMap&)> modify) {
  const Semaphore::Permit permit = co_await map_update_mutex_.Acquire();
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  const std::shared_ptr<const ShardMap> current_map = router_.GetShardMap();
  ShardMap map = *current_map;
  HIVEFS_CO_TRY(modify(map));
  if (map != *current_map) {
    ++map.version;
    HIVEFS_CO_TRY(ValidateNextShardMap(*current_map, map));
    HIVEFS_CO_TRY(co_await CommitCommand(replica_, map));
  }
  co_return map;
}

Task<Status> ControlState::CommitGcProgress(GcProgress progress) {
  return CommitCommand(replica_, progress);
}

}  // namespace hivefs
