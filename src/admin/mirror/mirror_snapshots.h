#pragma once

// The snapshots that stand for the copies of a mirror, in the mirror and in its source.

#include "admin/mirror/pool_tree.h"
#include "audit/snapshot_survey.h"

namespace hivefs {

// The snapshots of one pool that have the names of one mirror's copies, as of one time.
class MirrorSnapshots {
 public:
  static Task<Result<MirrorSnapshots>> List(ShardRouter& pool, PoolId mirror_pool);

  // The three Find methods return only snapshots that every metadata shard retains.
  std::optional<SnapshotInfo> FindByName(std::string_view name) const;
  // For the source's snapshots.
  std::optional<SnapshotInfo> FindOriginal(const MirroredSnapshot& copy) const;
  std::optional<SnapshotInfo> FindNewest() const;
  // Also true for a damaged snapshot.
  bool HasName(std::string_view name) const;
  // The highest number in a name.
  uint64_t GetLastEpoch() const;

  // Removes the snapshots that precede the one named `newest`, except for `kept_names`, the newest
  // `keep_count` - 1 complete copies, and those that an operator holds. Returns the names of the
  // held ones that it would have removed.
  Task<Result<std::vector<std::string>>> RemoveEarlier(ShardRouter& pool, std::string newest,
                                                       size_t keep_count,
                                                       std::vector<std::string> kept_names) const;

 private:
  std::string prefix_;
  std::vector<SurveyedSnapshot> snapshots_;  // Oldest first.
};

// Returns false, and changes nothing, if an operator holds `snapshot`.
Task<Result<bool>> RemoveMirrorSnapshot(ShardRouter& pool, SnapshotId snapshot);

// The base of a mirror that has no complete copy.
MirroredSnapshot MakeEmptyBase(PoolId mirror_pool);

struct LastCopy {
  MirroredSnapshot copy;  // Its source_number is kEmptyTree if the mirror has no complete copy.
  // The mirror's snapshot of `copy`. Without one, only the live tree has the copy.
  std::optional<SnapshotInfo> snapshot;
};

// Returns the base of `state`, or else, if the mirror has lost a part of it, the newest copy that
// is intact. `snapshots` are the mirror's. Unless `accepts_live_tree`, a complete copy has a
// snapshot.
Task<Result<LastCopy>> FindLastCopy(ShardRouter& mirror, const MirrorSnapshots& snapshots,
                                    MirrorState state, bool accepts_live_tree);

}  // namespace hivefs
