#include "admin/mirror/mirror.h"

#include "admin/mirror/tree_difference.h"
#include "admin/snapshots.h"
#include "async/wait.h"
#include "chunking/hash.h"
#include "config/quantity.h"
#include "protocol/mirror_names.h"

namespace hivefs {
namespace {

// Returns the complete snapshots of `pool` whose names start with `prefix`, oldest first.
Task<Result<std::vector<SnapshotInfo>>> ListMirrorSnapshots(ShardRouter& pool, std::string prefix) {
  auto snapshots =
      HIVEFS_CO_TRY(co_await CallForMirror(pool, kControlShard, ListSnapshotsRequest{})).snapshots;
  std::erase_if(snapshots, [&](const SnapshotInfo& snapshot) {
    return snapshot.id.project != kRootProject || snapshot.state != SnapshotState::kComplete ||
           !snapshot.name.starts_with(prefix);
  });
  co_return snapshots;
}

Task<Result<std::optional<SnapshotInfo>>> FindMirrorSnapshot(ShardRouter& pool, std::string name) {
  for (SnapshotInfo& snapshot : HIVEFS_CO_TRY(co_await ListMirrorSnapshots(pool, name))) {
    if (snapshot.name == name) co_return std::optional(std::move(snapshot));
  }
  co_return std::nullopt;
}

// Returns nullopt if the source has lost or removed `copied`.
Task<Result<std::optional<SnapshotInfo>>> FindSourceSnapshot(ShardRouter& source,
                                                             MirroredSnapshot copied) {
  auto snapshot = HIVEFS_CO_TRY(co_await FindMirrorSnapshot(source, copied.name));
  co_return snapshot && snapshot->id.number == copied.source_number ? snapshot : std::nullopt;
}

Task<Status> SetSnapshotHold(ShardRouter& pool, SnapshotId snapshot, bool is_held) {
  co_return (co_await CallForMirror(pool, kControlShard, HoldSnapshotRequest{snapshot, is_held}))
      .status();
}

Task<Status> RemoveHeldSnapshot(ShardRouter& pool, SnapshotId snapshot) {
  HIVEFS_CO_TRY(co_await SetSnapshotHold(pool, snapshot, /*is_held=*/false));
  co_return (co_await CallForMirror(pool, kControlShard, RemoveSnapshotRequest{snapshot})).status();
}

Task<Result<SnapshotInfo>> CreateMirrorSnapshot(ShardRouter& pool, std::string name) {
  const CreateSnapshotRequest request{kRootProject, std::move(name), GenerateRandom()};
  co_return co_await CallForMirror(pool, kControlShard, request);
}

// Returns the mirror's held snapshot of `state.base`, which an interrupted run may not have taken.
Task<Result<SnapshotId>> RequireBaseSnapshot(ShardRouter& mirror, MirrorState state) {
  std::optional<SnapshotInfo> base =
      HIVEFS_CO_TRY(co_await FindMirrorSnapshot(mirror, state.base.name));
  if (!base && state.target) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "the mirror's snapshot {} was removed during a copy, so its files are of "
                        "no one instant; copy the source to a new pool",
                        state.base.name);
  }
  // The cut of an interrupted run can still have the name.
  for (const TimePoint deadline = GetTime() + kMirrorCallTimeout; !base;) {
    const auto created = co_await CreateMirrorSnapshot(mirror, state.base.name);
    base = HIVEFS_CO_TRY(co_await FindMirrorSnapshot(mirror, state.base.name));
    if (base) break;
    if (created.status().code() != ErrorCode::kAlreadyExists || GetTime() >= deadline)
      HIVEFS_CO_TRY(created.status().WithContext("the mirror"));
    co_await SleepFor(100ms);
  }
  HIVEFS_CO_TRY(co_await SetSnapshotHold(mirror, base->id, /*is_held=*/true));
  co_return base->id;
}

// Keeps the snapshot `newest`, and `keep_count` - 1 of the earlier copies without a hold.
Task<Status> RemoveEarlierCopies(ShardRouter& pool, std::string prefix, std::string newest,
                                 size_t keep_count) {
  const auto snapshots = HIVEFS_CO_TRY(co_await ListMirrorSnapshots(pool, prefix));
  const auto end = std::ranges::find(snapshots, newest, &SnapshotInfo::name);
  if (end == snapshots.end()) co_return Status();  // A later run has replaced it.
  for (auto snapshot = snapshots.begin(); snapshot != end; ++snapshot) {
    if (std::cmp_less(end - snapshot, keep_count) && snapshot->name != prefix + "0") {
      HIVEFS_CO_TRY(co_await SetSnapshotHold(pool, snapshot->id, /*is_held=*/false));
    } else {
      HIVEFS_CO_TRY(co_await RemoveHeldSnapshot(pool, snapshot->id));
    }
  }
  co_return Status();
}

Status CheckMirrorSource(const MirrorState& state, ShardRouter& source) {
  if (state.is_promoting) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the mirror's promotion has begun; finish it with `hivefs mirror promote`");
  }
  if (state.source_pool == source.GetShardMap()->pool) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "this is a mirror of pool {:016x}, but --source is pool {:016x}",
                   state.source_pool, source.GetShardMap()->pool);
}

// Returns the state of the pool, which it makes a mirror if it is none.
Task<Result<MirrorState>> BeginMirrorRun(MirrorWriter& writer, ShardRouter& mirror,
                                         ShardRouter& source) {
  if (mirror.GetShardMap()->pool == source.GetShardMap()->pool)
    co_return MakeError(ErrorCode::kInvalidArgument, "--config and --source are the same pool");
  HIVEFS_CO_TRY((co_await RequireSnapshotLevels(source)).WithContext("the source"));
  HIVEFS_CO_TRY((co_await RequireSnapshotLevels(mirror)).WithContext("the mirror"));
  // A wrong --source must not fence a running copy.
  if (const auto known = co_await GetMirrorState(mirror); known.ok())
    HIVEFS_CO_TRY(CheckMirrorSource(*known, source));
  std::optional<MirrorState> state = HIVEFS_CO_TRY(co_await writer.Begin());
  const MirrorState initial{source.GetShardMap()->pool,
                            {GetMirrorPrefix(mirror.GetShardMap()->pool) + "0"}};
  // The root's shard refuses first if the pool is in use.
  if (!state) HIVEFS_CO_TRY(co_await writer.SetState(state.emplace(initial)));
  HIVEFS_CO_TRY(CheckMirrorSource(*state, source));
  if (state->base.source_number == kEmptyTree && !state->target)
    HIVEFS_CO_TRY(co_await writer.SetShardStates(initial));
  co_return *std::move(state);
}

Task<Status> DiscardPartialCopy(MirrorWriter& writer, MirrorState& state, SnapshotId base) {
  if (!state.target) co_return Status();
  HIVEFS_CO_TRY(co_await writer.RevertTree(base.number));
  state.target.reset();
  co_return co_await writer.SetState(state);
}

// Finishes an interrupted copy, or else copies a new snapshot of `source`.
Task<Result<MirrorRunResult>> CopySnapshot(Environment& environment, ShardRouter& mirror,
                                           ShardRouter& source, size_t keep_count,
                                           StepCallback report_step) {
  report_step("preparing the mirror");
  MirrorWriter writer(environment, mirror);
  MirrorState state = HIVEFS_CO_TRY(co_await BeginMirrorRun(writer, mirror, source));
  const SnapshotId base = HIVEFS_CO_TRY(co_await RequireBaseSnapshot(mirror, state));
  const std::string prefix = GetMirrorPrefix(mirror.GetShardMap()->pool);

  std::optional<SnapshotInfo> target;
  if (state.target) target = HIVEFS_CO_TRY(co_await FindSourceSnapshot(source, *state.target));
  const bool is_resumed = target.has_value();
  if (!is_resumed) {
    HIVEFS_CO_TRY(co_await DiscardPartialCopy(writer, state, base));
    report_step("taking a snapshot of the source");
    const auto created =
        co_await CreateMirrorSnapshot(source, fmt::format("{}{}", prefix, writer.epoch()));
    HIVEFS_CO_TRY(created.status().WithContext("the source"));
    target = *created;
    state.target = {target->name, target->id.number, target->create_time};
    HIVEFS_CO_TRY(co_await writer.SetState(state));
  }
  HIVEFS_CO_TRY(co_await SetSnapshotHold(source, target->id, /*is_held=*/true));

  // The rows of a project that only one of two snapshots omits differ without a change.
  const auto source_base = HIVEFS_CO_TRY(co_await FindSourceSnapshot(source, state.base));
  const bool is_incremental =
      source_base && source_base->omitted_projects == target->omitted_projects;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    for (const MirrorProgress& progress = writer.progress();; co_await SleepFor(1s)) {
      report_step(fmt::format("copying: {} names and {}", progress.link_count,
                              FormatSize(progress.copied_bytes)));
    }
  });
  const Status status =
      co_await writer.CopyTree(base.number, is_incremental ? source_base->id.number : kEmptyTree,
                               {source, target->id.number});
  scope.CancelAll();
  if (status.code() == ErrorCode::kCorruption) {
    // Each later run would resume this snapshot and fail, also after the damaged file's removal.
    HIVEFS_CO_TRY(co_await RemoveHeldSnapshot(source, target->id));
    co_return status.WithContext(
        "the source is damaged; remove or rewrite the files that its `hivefs fsck --deep` names");
  }
  HIVEFS_CO_TRY(status);

  report_step("taking a snapshot of the mirror");
  state.base = *std::exchange(state.target, std::nullopt);
  HIVEFS_CO_TRY(co_await writer.SetState(state));
  HIVEFS_CO_TRY(co_await RequireBaseSnapshot(mirror, state));
  HIVEFS_CO_TRY(co_await RemoveEarlierCopies(mirror, prefix, state.base.name, keep_count));
  HIVEFS_CO_TRY(co_await RemoveEarlierCopies(source, prefix, state.base.name, 1));
  co_return MirrorRunResult{state.base, ListLackingHostNames(*target), writer.progress(),
                            is_resumed, target->omitted_projects.size()};
}

}  // namespace

Task<Result<MirrorState>> GetMirrorState(ShardRouter& mirror) {
  const ShardId shard = mirror.GetShardMap()->GetMetadataShard(kRootInode).id;
  auto reply = HIVEFS_CO_TRY(co_await CallForMirror(mirror, shard, GetMirrorStateRequest{}));
  if (reply.state) co_return *std::move(reply.state);
  co_return MakeError(ErrorCode::kFailedPrecondition,
                      "the pool of --config is not a mirror, or has been promoted");
}

Task<Result<MirrorRunResult>> RunMirror(Environment& environment, ShardRouter& mirror,
                                        ShardRouter& source, size_t keep_count,
                                        StepCallback report_step) {
  MirrorProgress total;
  // A resumed snapshot lacks the writes between its creation and this call.
  for (bool has_resumed = false;; has_resumed = true) {
    MirrorRunResult result =
        HIVEFS_CO_TRY(co_await CopySnapshot(environment, mirror, source, keep_count, report_step));
    total.link_count += result.progress.link_count;
    total.copied_bytes += result.progress.copied_bytes;
    if (result.is_resumed) continue;
    result.is_resumed = has_resumed;
    result.progress = total;
    co_return result;
  }
}

Task<Result<MirrorVerification>> VerifyMirror(ShardRouter& mirror, ShardRouter& source) {
  const MirrorState state = HIVEFS_CO_TRY(co_await GetMirrorState(mirror));
  HIVEFS_CO_TRY(CheckMirrorSource(state, source));
  const auto original = HIVEFS_CO_TRY(co_await FindSourceSnapshot(source, state.base));
  const auto copy = HIVEFS_CO_TRY(co_await FindMirrorSnapshot(mirror, state.base.name));
  if (!original || !copy) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "the pools have no common snapshot; run `hivefs mirror run`");
  }
  const PoolTree expected{source, original->id.number};
  const PoolTree actual{mirror, copy->id.number};
  TreeDifference difference(expected, actual, {mirror, kEmptyTree});
  difference.AddInode(kRootInode);
  MirrorVerification result{state.base};
  // No link is listed twice, so equal sets cancel out.
  std::array<uint64_t, 4> checksum{};
  const auto add_links = [&](bool is_source, ChangedRows rows) -> Task<Status> {
    for (const SnapshotLink& link : rows.added_links) {
      const auto words = std::bit_cast<decltype(checksum)>(ComputeChunkHash(EncodeToString(link)));
      std::ranges::transform(checksum, words, checksum.begin(), std::bit_xor());
    }
    if (is_source) {
      result.link_count += rows.added_links.size();
      difference.AddChanges(rows);
    }
    co_return Status();
  };
  HIVEFS_CO_TRY(co_await expected.VisitChanges(kEmptyTree, std::bind_front(add_links, true)));
  HIVEFS_CO_TRY(co_await actual.VisitChanges(kEmptyTree, std::bind_front(add_links, false)));
  result.have_equal_links = checksum == decltype(checksum){};
  HIVEFS_CO_TRY(
      co_await difference.VisitImports([&](std::vector<ImportedInode> inodes) -> Task<Status> {
        for (const ImportedInode& inode : inodes) result.differing_inodes.insert(inode.id);
        co_return Status();
      }));
  co_return result;
}

Task<Result<MirroredSnapshot>> PromoteMirror(Environment& environment, ShardRouter& mirror,
                                             bool allows_empty) {
  if (HIVEFS_CO_TRY(co_await GetMirrorState(mirror)).base.source_number == kEmptyTree &&
      !allows_empty) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "no copy has completed, so the promoted pool would be empty; finish "
                        "`hivefs mirror run`, or pass --allow-empty");
  }
  MirrorWriter writer(environment, mirror);
  HIVEFS_CO_TRY(co_await writer.Begin());
  MirrorState state = HIVEFS_CO_TRY(co_await GetMirrorState(mirror));
  // Without a partial copy it needs no new snapshot, which a full pool would refuse.
  if (state.target) {
    const SnapshotId base = HIVEFS_CO_TRY(co_await RequireBaseSnapshot(mirror, state));
    HIVEFS_CO_TRY(co_await DiscardPartialCopy(writer, state, base));
  }
  state.is_promoting = true;
  HIVEFS_CO_TRY(co_await writer.SetState(state));
  for (const SnapshotInfo& snapshot : HIVEFS_CO_TRY(
           co_await ListMirrorSnapshots(mirror, GetMirrorPrefix(mirror.GetShardMap()->pool)))) {
    HIVEFS_CO_TRY(co_await SetSnapshotHold(mirror, snapshot.id, /*is_held=*/false));
  }
  HIVEFS_CO_TRY(co_await writer.SetShardStates(std::nullopt));
  co_return state.base;
}

}  // namespace hivefs
