// The steps of `hivefs mirror run`: docs/development/mirror-internals.md.

#include "admin/mirror/mirror.h"
#include "admin/mirror/mirror_losses.h"
#include "admin/snapshots.h"
#include "async/wait.h"
#include "config/quantity.h"
#include "protocol/mirror_names.h"

namespace hivefs {
namespace {

// What the attempts of one command share.
struct MirrorRun {
  Environment& environment;
  ShardRouter& mirror;
  ShardRouter& source;
  size_t keep_count = 0;
  StepCallback report_step;
  MirrorRunResult result;
  std::string own_target_name;         // Of the last snapshot that this command took of the source.
  bool abandons_target = false;        // The inherited partial copy cannot be finished.
  bool collects_garbage = false;       // The next attempt first frees the mirror's space.
  bool has_collected_garbage = false;  // Since the present target was chosen.
};

// Copies one snapshot of the source, under one epoch.
class CopyAttempt {
 public:
  explicit CopyAttempt(MirrorRun& run) : run_(run) {}

  // Returns true if the mirror has a snapshot that this command took, and false if another attempt
  // must follow.
  Task<Result<bool>> Run() {
    run_.report_step("preparing the mirror");
    HIVEFS_CO_TRY(co_await Begin());
    if (std::exchange(run_.collects_garbage, false)) {
      // Begin has released the Prepares of the failed attempt. The copy fails again without space.
      co_await AwaitFor(kMirrorCallTimeout,
                        SettlePool(mirror_, /*scrubs=*/false, run_.report_step));
      run_.has_collected_garbage = true;
    }
    losses_ = HIVEFS_CO_TRY(co_await SurveyMirrorLosses(mirror_));
    HIVEFS_CO_TRY(co_await ChooseBase());
    HIVEFS_CO_TRY(co_await ChooseTarget());
    if (const Status status = co_await CopyTarget(); !status.ok())
      co_return co_await HandleCopyError(status);
    // A loss during the copy can have removed what it has imported or found stored.
    if (HIVEFS_CO_TRY(co_await HasNewLoss())) co_return false;
    if (const Status status = co_await CommitTarget(); !status.ok())
      co_return co_await HandleCopyError(status);
    if (HIVEFS_CO_TRY(co_await HasNewLoss())) co_return false;

    HIVEFS_CO_TRY(co_await RemoveEarlierSnapshots(mirror_, run_.keep_count, {}));
    MirrorRunResult& result = run_.result;
    result.held_source_snapshots = HIVEFS_CO_TRY(co_await RemoveEarlierSnapshots(source_, 1, {}));
    result.snapshot = state_.base;
    result.lacking_hosts = ListLackingHostNames(target_);
    result.omitted_project_count = target_.omitted_projects.size();
    result.is_resumed |= IsTargetInherited();
    // An inherited snapshot lacks the writes between its creation and this command.
    co_return !IsTargetInherited();
  }

 private:
  bool IsTargetInherited() const { return target_.name != run_.own_target_name; }
  MirrorState MakeInitialState() const {
    return {source_.GetShardMap()->pool, MakeEmptyBase(pool_)};
  }

  // Makes the pool a mirror if it is none.
  Task<Status> Begin() {
    if (pool_ == source_.GetShardMap()->pool)
      co_return MakeError(ErrorCode::kInvalidArgument, "--config and --source are the same pool");
    HIVEFS_CO_TRY((co_await RequireSnapshotLevels(source_)).WithContext("the source"));
    HIVEFS_CO_TRY((co_await RequireSnapshotLevels(mirror_)).WithContext("the mirror"));
    // A wrong --source must not fence a running copy.
    if (const auto known = co_await GetMirrorState(mirror_); known.ok())
      HIVEFS_CO_TRY(CheckMirrorSource(*known, source_));
    // A restored mirror has an earlier epoch, and must not give a new copy the name of an old one.
    HIVEFS_CO_TRY(co_await ListSnapshots());
    const std::optional<MirrorState> state = HIVEFS_CO_TRY(co_await writer_.Begin(
        std::max(mirror_snapshots_.GetLastEpoch(), source_snapshots_.GetLastEpoch())));
    state_ = state.value_or(MakeInitialState());
    // The root's shard refuses first if the pool is in use.
    if (!state) HIVEFS_CO_TRY(co_await writer_.SetState(state_));
    co_return CheckMirrorSource(state_, source_);
  }

  Task<Status> ListSnapshots() {
    mirror_snapshots_ = HIVEFS_CO_TRY(co_await MirrorSnapshots::List(mirror_, pool_));
    source_snapshots_ = HIVEFS_CO_TRY(co_await MirrorSnapshots::List(source_, pool_));
    co_return Status();
  }

  // Sets `base_` to the mirror's snapshot of `state_.base`, which becomes the last complete copy.
  Task<Status> ChooseBase() {
    HIVEFS_CO_TRY(co_await ListSnapshots());
    // A damaged snapshot keeps its name, so the live tree cannot replace it.
    LastCopy last = HIVEFS_CO_TRY(co_await FindLastCopy(
        mirror_, mirror_snapshots_, state_, !mirror_snapshots_.HasName(state_.base.name)));
    if (!last.snapshot && last.copy.source_number != kEmptyTree) {
      // A run was interrupted before its last snapshot. The preceding copy's digest still matches
      // only if nothing has been lost since before that run.
      const auto preceding = mirror_snapshots_.FindNewest();
      const auto original = source_snapshots_.FindOriginal(state_.base);
      auto taken = co_await TakeBaseSnapshot(preceding ? preceding->request_id : GenerateRandom(),
                                             original.value_or(SnapshotInfo{}).lacking_hosts);
      if (taken.code() != ErrorCode::kNoSpace) co_return taken;
      last = HIVEFS_CO_TRY(
          co_await FindLastCopy(mirror_, mirror_snapshots_, state_, /*accepts_live_tree=*/false));
    }
    if (last.snapshot) {
      base_ = *last.snapshot;
      if (last.copy.name == state_.base.name) co_return Status();
      state_ = {state_.source_pool, last.copy, state_.target.value_or(state_.base)};
      co_return co_await writer_.SetState(state_);
    }
    // A full comparison lists the live entries from a snapshot, whatever they are.
    state_ = MakeInitialState();
    HIVEFS_CO_TRY(co_await writer_.SetShardStates(state_));
    if (mirror_snapshots_.HasName(state_.base.name))
      state_.base.name += fmt::format("-{}", writer_.epoch());
    HIVEFS_CO_TRY(co_await writer_.SetState(state_));
    co_return co_await TakeBaseSnapshot(losses_.digest, {});
  }

  Task<Status> TakeBaseSnapshot(uint64_t loss_digest, std::vector<LackingHost> lacking_hosts) {
    CreateSnapshotRequest request{kRootProject, state_.base.name, loss_digest};
    if (!lacking_hosts.empty()) request.lacking_hosts = std::move(lacking_hosts);
    const Result<SnapshotInfo> created = co_await CallForMirror(mirror_, kControlShard, request);
    if (created.ok()) base_ = *created;
    if (created.status().code() != ErrorCode::kAlreadyExists)
      co_return created.status().WithContext("the mirror");
    // The cut of an interrupted run has just ended.
    HIVEFS_CO_TRY(co_await ListSnapshots());
    const auto existing = mirror_snapshots_.FindByName(state_.base.name);
    if (!existing) co_return created.status().WithContext("the mirror");
    base_ = *existing;
    co_return Status();
  }

  // Returns the source's snapshot of the base, unless the mirror may have lost log entries since it
  // made that copy. For one base, an absent result stays absent.
  std::optional<SnapshotInfo> FindSourceBase() const {
    if (base_.request_id != losses_.digest) return std::nullopt;
    return source_snapshots_.FindOriginal(state_.base);
  }

  // Sets `target_` to the snapshot of the partial copy, or else to a new one.
  Task<Status> ChooseTarget() {
    std::optional<SnapshotInfo> partial;
    if (state_.target && !mirror_snapshots_.HasName(state_.target->name))
      partial = source_snapshots_.FindOriginal(*state_.target);
    if (partial && !std::exchange(run_.abandons_target, false)) {
      target_ = *std::move(partial);
      co_return co_await writer_.SetShardStates(MakeInitialState());
    }
    run_.abandons_target = run_.has_collected_garbage = false;
    run_.report_step("taking a snapshot of the source");
    run_.own_target_name = fmt::format("{}{}", GetMirrorPrefix(pool_), writer_.epoch());
    const CreateSnapshotRequest request{kRootProject, run_.own_target_name, kMirrorHoldRequestId};
    const auto created = co_await CallForMirror(source_, kControlShard, request);
    HIVEFS_CO_TRY(created.status().WithContext("the source"));
    target_ = *created;

    run_.report_step("discarding the outdated part of a partial copy");
    const PoolTree target_tree{source_, target_.id.number};
    if (partial && partial->omitted_projects == target_.omitted_projects) {
      HIVEFS_CO_TRY(
          co_await writer_.RevertOutdatedRows(base_.id.number, partial->id.number, target_tree));
    } else if (FindSourceBase()) {
      // Without `state_.target` this finds nothing, unless the root's shard has gone back in time.
      HIVEFS_CO_TRY(co_await writer_.RevertTree(base_.id.number, /*may_have_lost_entries=*/false));
    }
    state_.target = {target_.name, target_.id.number, target_.create_time};
    HIVEFS_CO_TRY(co_await writer_.SetState(state_));
    HIVEFS_CO_TRY(co_await writer_.SetShardStates(MakeInitialState()));
    co_return (co_await RemoveEarlierSnapshots(source_, 1, {state_.base.name})).status();
  }

  Task<Status> CopyTarget() {
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      for (const MirrorProgress& progress = run_.result.progress;; co_await SleepFor(1s)) {
        run_.report_step(fmt::format("copying: {} names and {}", progress.link_count,
                                     FormatSize(progress.copied_bytes)));
      }
    });
    const PoolTree target_tree{source_, target_.id.number};
    const std::optional<SnapshotInfo> source_base = FindSourceBase();
    // The rows of a project that only one of two snapshots omits differ without a change.
    if (source_base && source_base->omitted_projects == target_.omitted_projects &&
        losses_.has_all_chunks) {
      const Status status = co_await writer_.CopyChanges(
          base_.id.number, source_base->id.number, target_tree, !target_.lacking_hosts.empty());
      if (status.code() != ErrorCode::kConflict) co_return status;
    }
    run_.result.has_compared_all_rows = true;
    co_return co_await writer_.CopyAllRows(base_.id.number, target_tree);
  }

  Task<Result<bool>> HasNewLoss() {
    const MirrorLosses losses = HIVEFS_CO_TRY(co_await SurveyMirrorLosses(mirror_));
    co_return losses.digest != losses_.digest || (losses_.has_all_chunks && !losses.has_all_chunks);
  }

  // Makes the target the base.
  Task<Status> CommitTarget() {
    run_.report_step("taking a snapshot of the mirror");
    const MirrorState partial_state = state_;
    state_.base = *std::exchange(state_.target, std::nullopt);
    HIVEFS_CO_TRY(co_await writer_.SetShardStates(state_));
    HIVEFS_CO_TRY(co_await writer_.SetState(state_));
    const Status status = co_await TakeBaseSnapshot(losses_.digest, target_.lacking_hosts);
    // A copy that leaves no space for its snapshot stays partial, so that a run can discard it.
    if (status.code() == ErrorCode::kNoSpace) state_ = partial_state;
    co_return status;
  }

  // Returns false if another attempt may succeed.
  Task<Result<bool>> HandleCopyError(Status status) {
    const ErrorCode code = status.code();
    if (code != ErrorCode::kNoSpace && code != ErrorCode::kCorruption &&
        code != ErrorCode::kNotFound) {
      co_return status;
    }
    // This fails if a later run has taken over, which removes the snapshots that this one reads.
    HIVEFS_CO_TRY(co_await writer_.SetState(state_));
    if (code == ErrorCode::kNoSpace && !run_.has_collected_garbage) {
      run_.collects_garbage = true;
      co_return false;
    }
    if (code == ErrorCode::kCorruption) {
      // The snapshot would keep the damaged file after its removal.
      HIVEFS_CO_TRY(co_await RemoveMirrorSnapshot(source_, target_.id));
      status = status.WithContext(
          "the source is damaged; remove or rewrite the files that its `hivefs fsck --deep` names");
    }
    if (!IsTargetInherited()) co_return status;
    // The cause may be gone in a new snapshot.
    run_.abandons_target = true;
    co_return false;
  }

  Task<Result<std::vector<std::string>>> RemoveEarlierSnapshots(
      ShardRouter& pool, size_t keep_count, std::vector<std::string> kept_names) {
    const auto snapshots = HIVEFS_CO_TRY(co_await MirrorSnapshots::List(pool, pool_));
    co_return co_await snapshots.RemoveEarlier(pool, target_.name, keep_count,
                                               std::move(kept_names));
  }

  MirrorRun& run_;
  ShardRouter& mirror_ = run_.mirror;
  ShardRouter& source_ = run_.source;
  const PoolId pool_ = mirror_.GetShardMap()->pool;
  MirrorWriter writer_{run_.environment, mirror_, run_.result.progress};
  MirrorState state_;
  MirrorLosses losses_;  // From before the first import.
  MirrorSnapshots mirror_snapshots_;
  MirrorSnapshots source_snapshots_;
  SnapshotInfo base_;    // Of the mirror.
  SnapshotInfo target_;  // Of the source.
};

}  // namespace

Task<Result<MirrorRunResult>> RunMirror(Environment& environment, ShardRouter& mirror,
                                        ShardRouter& source, size_t keep_count,
                                        StepCallback report_step) {
  MirrorRun run{environment, mirror, source, keep_count, std::move(report_step)};
  for (bool is_finished = false; !is_finished;) {
    CopyAttempt attempt(run);
    is_finished = HIVEFS_CO_TRY(co_await attempt.Run());
  }
  co_return std::move(run.result);
}

}  // namespace hivefs
