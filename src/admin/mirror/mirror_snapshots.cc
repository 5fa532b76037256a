#include "admin/mirror/mirror_snapshots.h"

#include <absl/strings/numbers.h>

#include <ranges>

#include "admin/mirror/mirror_losses.h"
#include "protocol/mirror_names.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// The number in the name of a copy is an epoch, and so does not start with 0.
bool IsEmptyBaseName(std::string_view name, std::string_view prefix) {
  return name.substr(prefix.size()).starts_with('0');
}

// True if the live tree of a mirror without a target has all rows of `base`. A shard's log has its
// state after its imports, so a shard that has lost an import has also lost that state.
Task<Result<bool>> HasLiveCopy(ShardRouter& mirror, MirroredSnapshot base) {
  const auto map = mirror.GetShardMap();
  const auto replies = HIVEFS_CO_TRY(CollectValues(co_await CallShards(
      mirror, map->metadata_shards, GetMirrorStateRequest{}, GetTime() + kMirrorCallTimeout)));
  const auto count_shards = [&](const std::string& name) {
    return std::ranges::count_if(replies, [&](const GetMirrorStateReply& reply) {
      return reply.state && reply.state->base.name == name;
    });
  };
  if (count_shards(base.name) == std::ssize(replies)) co_return true;
  // Release 0.4.0 records a base only on the root's shard.
  co_return count_shards(MakeEmptyBase(map->pool).name) == std::ssize(replies) - 1 &&
      ComputeLossDigest(co_await CollectNodeReports(mirror)) == kNoLossDigest;
}

}  // namespace

Task<Result<MirrorSnapshots>> MirrorSnapshots::List(ShardRouter& pool, PoolId mirror_pool) {
  SnapshotSurvey survey =
      HIVEFS_CO_TRY(co_await SurveySnapshots(pool, kRootProject, kMirrorCallTimeout));
  HIVEFS_CO_TRY(survey.shard_error);
  MirrorSnapshots result;
  result.prefix_ = GetMirrorPrefix(mirror_pool);
  for (SurveyedSnapshot& snapshot : survey.snapshots) {
    const SnapshotInfo& info = snapshot.info;
    if (info.id.project == kRootProject && info.state == SnapshotState::kComplete &&
        info.name.starts_with(result.prefix_)) {
      result.snapshots_.push_back(std::move(snapshot));
    }
  }
  co_return result;
}

std::optional<SnapshotInfo> MirrorSnapshots::FindByName(std::string_view name) const {
  for (const SurveyedSnapshot& snapshot : snapshots_) {
    if (snapshot.info.name == name && snapshot.lost_shards.empty()) return snapshot.info;
  }
  return std::nullopt;
}

std::optional<SnapshotInfo> MirrorSnapshots::FindOriginal(const MirroredSnapshot& copy) const {
  std::optional<SnapshotInfo> snapshot = FindByName(copy.name);
  return snapshot && snapshot->id.number == copy.source_number ? snapshot : std::nullopt;
}

std::optional<SnapshotInfo> MirrorSnapshots::FindNewest() const {
  for (const SurveyedSnapshot& snapshot : std::views::reverse(snapshots_)) {
    if (snapshot.lost_shards.empty()) return snapshot.info;
  }
  return std::nullopt;
}

bool MirrorSnapshots::HasName(std::string_view name) const {
  return std::ranges::any_of(
      snapshots_, [&](const SurveyedSnapshot& snapshot) { return snapshot.info.name == name; });
}

uint64_t MirrorSnapshots::GetLastEpoch() const {
  uint32_t last_epoch = 0;
  for (const SurveyedSnapshot& snapshot : snapshots_) {
    uint32_t epoch = 0;
    if (absl::SimpleAtoi(snapshot.info.name.substr(prefix_.size()), &epoch))
      last_epoch = std::max(last_epoch, epoch);
  }
  return last_epoch;
}

Task<Result<std::vector<std::string>>> MirrorSnapshots::RemoveEarlier(
    ShardRouter& pool, std::string newest, size_t keep_count,
    std::vector<std::string> kept_names) const {
  std::vector<std::string> held_names;
  size_t later_count = 0;
  size_t later_intact_count = 0;
  for (const SurveyedSnapshot& snapshot : std::views::reverse(snapshots_)) {
    const std::string& name = snapshot.info.name;
    if (later_count == 0 && name != newest) continue;
    const bool is_intact = snapshot.lost_shards.empty();
    // A damaged copy expires as usual, but does not make an intact one expire.
    const bool is_recent = (is_intact ? later_intact_count : later_count) < keep_count;
    ++later_count;
    later_intact_count += is_intact ? 1 : 0;
    if ((is_recent && !IsEmptyBaseName(name, prefix_)) || std::ranges::count(kept_names, name) > 0)
      continue;
    const bool is_removed = HIVEFS_CO_TRY(co_await RemoveMirrorSnapshot(pool, snapshot.info.id));
    if (!is_removed) held_names.push_back(name);
  }
  co_return held_names;
}

Task<Result<bool>> RemoveMirrorSnapshot(ShardRouter& pool, SnapshotId snapshot) {
  const RemoveSnapshotRequest request{snapshot, /*ignores_mirror_hold=*/true};
  const Status status = (co_await CallForMirror(pool, kControlShard, request)).status();
  if (status.code() != ErrorCode::kFailedPrecondition) HIVEFS_CO_TRY(status);
  co_return status.ok();
}

MirroredSnapshot MakeEmptyBase(PoolId mirror_pool) { return {GetMirrorPrefix(mirror_pool) + "0"}; }

Task<Result<LastCopy>> FindLastCopy(ShardRouter& mirror, const MirrorSnapshots& snapshots,
                                    MirrorState state, bool accepts_live_tree) {
  if (auto base = snapshots.FindByName(state.base.name)) co_return LastCopy{state.base, base};
  if (accepts_live_tree && !state.target) {
    const bool has_live_copy = HIVEFS_CO_TRY(co_await HasLiveCopy(mirror, state.base));
    if (has_live_copy) co_return LastCopy{state.base};
  }
  const PoolId pool = mirror.GetShardMap()->pool;
  const std::optional<SnapshotInfo> newest = snapshots.FindNewest();
  if (!newest) co_return LastCopy{MakeEmptyBase(pool)};
  if (IsEmptyBaseName(newest->name, GetMirrorPrefix(pool)))
    co_return LastCopy{{newest->name}, newest};
  // The state has the source's number and time only for the base. No snapshot of the source has
  // both this name and this number, so the next run compares all rows.
  co_return LastCopy{{newest->name, newest->id.number, newest->create_time}, newest};
}

}  // namespace hivefs
