#pragma once

#include <functional>

#include "async/semaphore.h"
#include "control/project_catalog.h"
#include "control/snapshot_catalog.h"
#include "protocol/control.h"
#include "raft/state_machine.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Bounds the shard map, which every process fetches after each change.
inline constexpr size_t kMaxRevokedNameCount = 16384;

// The work that remains after the losses of RecordLossRequest.
struct LossProgress {
  AcceptedLossState state = AcceptedLossState::kNone;
  bool needs_new_map = false;
  bool needs_recount = false;

  bool operator==(const LossProgress&) const = default;
};

// A map takes effect only if it is newer than the stored one. It may skip versions after the group
// has lost its majority's disks, because it is derived from the leader's cached map.
using ControlCommand =
    std::variant<ShardMap, GcProgress, LossProgress, SnapshotCatalogCommand, ProjectCatalogCommand>;

// The replicated state of the control group: the shard map, the GC epoch, any loss, the
// snapshots and the projects. Each applied map goes to the node's router, so the router of the
// leader has the current one.
class ControlState {
 public:
  ControlState(ShardRouter& router, Replica& replica);

  // Returns whether the command took effect.
  bool ApplyCommand(const ControlCommand& command);
  void LoadFromStore();
  // See StateMachine::NormalizeRow.
  static Result<std::string> NormalizeRow(std::string_view key, std::string_view value);
  const GcProgress& gc_progress() const { return gc_progress_; }
  const LossProgress& loss_progress() const { return loss_progress_; }
  const SnapshotCatalog& snapshots() const { return snapshots_; }
  const ProjectCatalog& projects() const { return projects_; }

  // On the leader: commits what `modify` makes of the current map. It gets the map without the
  // revocations, so a call that changes nothing does not copy them. Those that it adds are merged.
  // The version rises to at least `min_version`, even if nothing else changes.
  Task<Status> ModifyShardMap(std::function<Status(ShardMap&)> modify, uint64_t min_version = 0);
  // The same, and returns the whole map.
  Task<Result<ShardMap>> UpdateShardMap(std::function<Status(ShardMap&)> modify);
  // On the leader.
  Task<Status> CommitGcProgress(GcProgress progress);
  Task<Status> CommitLossProgress(LossProgress progress);
  Task<Status> CommitSnapshotChange(SnapshotCatalogCommand command);
  Task<Status> CommitProjectChange(ProjectCatalogCommand command);

 private:
  void LoadMapAndProgress();
  // Returns the committed revocations that `map` lacks, because it comes from another history.
  std::map<std::string, Timestamp> ListMissingRevocations(const ShardMap& map);

  ShardRouter& router_;
  Replica& replica_;
  uint64_t map_version_ = 0;
  ShardMap map_without_revocations_;
  GcProgress gc_progress_;
  LossProgress loss_progress_;
  SnapshotCatalog snapshots_{replica_.GetStore()};
  ProjectCatalog projects_{replica_.GetStore()};
  Semaphore map_update_mutex_{1};
};

}  // namespace hivefs
