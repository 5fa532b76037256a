#pragma once

// The earlier values of inodes, entries and extent pages, which snapshots retain
// (models/snapshot_rows.pml). A row's first change after a snapshot saves its previous value as a
// version, under that snapshot's number. In snapshot N, a row has the value of its first version
// with a number of at least N, or else its live value. Each extent of a version is one reference to
// its chunk.
//
// For each row, only the snapshots that cover its project exist: the project's own, and those of
// the pool that do not omit it. So the changes since a snapshot of the pool can be in the versions
// of any later snapshot.
//
// Inode::version tells whether an inode has changed or appeared since a snapshot. So inodes need no
// read of their versions, and a new one gets no version (models/snapshot_inodes.pml).

#include <functional>
#include <map>
#include <set>
#include <span>

#include "metadata/state/schema.h"
#include "protocol/snapshot_cut.h"
#include "raft/state_machine.h"

namespace hivefs::metadata {

enum class CutPhase : uint8_t { kEnded, kDraining, kHolding, kAborted };

// The shard's part in the latest cut.
struct CutState {
  SnapshotNumber number;
  CutPhase phase = CutPhase::kEnded;
  bool is_violated = false;  // See EndCutRequest.
};

struct StoredSnapshot {
  uint64_t cut_version = 0;  // An inode with a higher Inode::version has changed since the cut.
  SnapshotUsage usage;
  bool is_deleting = false;
  std::string next_merged_key;           // The deletion has merged the versions of all lower keys.
  Extension<bool> has_root_permissions;  // Set from node level 2 on; see root_permissions.h.
};

// The rows of a key range in one snapshot.
struct SnapshotRange {
  std::map<std::string, std::string> rows;
  std::string end;  // `rows` is complete below this key.
};

constexpr bool IsVersionedKey(std::string_view key) {
  return key.starts_with(kInodeTag) || key.starts_with(kEntryTag) || key.starts_with(kExtentTag);
}
// Returns the key of the row, given a key of kVersionTag that is longer than a snapshot number.
std::string_view GetVersionedKey(std::string_view version_key);
SnapshotNumber GetVersionNumber(std::string_view version_key);
std::string MakeChangePrefix(SnapshotId snapshot);
// Returns the project of a changed row, given the value of its key of kChangeTag.
ProjectId DecodeChangeProject(std::string_view value);
// Returns the extents in `value`, which is that of the versioned row `key`, or empty if absent.
ExtentPage DecodeExtentRuns(std::string_view key, std::string_view value);

class RowVersions {
 public:
  using ReferenceCounter = std::function<void(const ChunkHash& hash, int64_t delta)>;

  RowVersions(ShardStore& store, ReferenceCounter add_reference)
      : store_(store), add_reference_(std::move(add_reference)) {}

  void Reload();
  void EndCommand();

  const CutState& cut() const { return cut_; }
  void SetCut(CutState cut);
  // Marks the cut as violated if it is in `phase`.
  void ViolateCut(CutPhase phase);

  const std::map<SnapshotId, StoredSnapshot>& snapshots() const { return snapshots_; }
  bool IsRetained(SnapshotId snapshot) const;
  // The number of `snapshot` exceeds all earlier ones.
  void AddSnapshot(SnapshotId snapshot, StoredSnapshot stored);
  // Follows the AddSnapshot of a snapshot of the pool. `projects` is sorted.
  void OmitProjects(SnapshotNumber number, std::vector<ProjectId> projects);
  std::span<const ProjectId> ListOmittedProjects(SnapshotId snapshot) const;
  bool CoversProject(SnapshotId snapshot, ProjectId project) const;
  void BeginDeletion(SnapshotId snapshot);
  // Does a bounded part of a deletion. Returns true once `snapshot` is gone.
  bool ContinueDeletion(SnapshotId snapshot);

  // Precedes each write of an entry or an extent page of `project`.
  void PrepareWrite(ProjectId project, std::string_view key, bool is_deletion);
  // Precedes each write of an inode. `stored` is its present value, with id 0 if it is absent.
  void PrepareInodeWrite(const Inode& stored);
  // Makes the entry `key` of `project` absent in the snapshots that the cut `number` has just
  // added.
  void HideEntry(SnapshotNumber number, ProjectId project, std::string_view key);

  // These three read a retained snapshot. The first omits orphans, and the projects that it does
  // not cover.
  std::optional<Inode> FindInode(SnapshotId snapshot, InodeId id);
  // The rest of FindInode, given the inode's row in `snapshot`, which is empty if it is absent.
  std::optional<Inode> DecodeInode(SnapshotId snapshot, std::string_view row) const;
  // The other two take the keys of entries and extent pages.
  std::optional<std::string> FindRow(SnapshotNumber number, std::string_view key);
  // Reads a non-empty prefix of [begin, end), with work in proportion to `max_count`.
  SnapshotRange ReadRange(SnapshotNumber number, std::string_view begin, std::string_view end,
                          size_t max_count);

 private:
  using Position = std::map<SnapshotId, StoredSnapshot>::iterator;

  // A row with a version in a snapshot that is being deleted.
  struct MergedRow {
    std::string key;
    ProjectId project;
    Position previous;                 // The previous retained snapshot of `project`, or end().
    std::optional<std::string> value;  // Of that version, unless it is large.
    // These concern the row's other versions from `previous` on.
    bool has_earlier_version = false;
    bool has_version_after_previous = false;
    bool is_absent_in_previous =
        false;             // After the merge, `previous` would have an absent version.
    bool is_live = false;  // Only read if is_absent_in_previous.
  };

  // Returns the newest retained snapshot before `end` that covers `project`, or end().
  Position FindPreviousRetained(ProjectId project, SnapshotNumber end);
  // True if the row `key` of `project` has a version with a number in [begin, end).
  bool HasVersion(ProjectId project, std::string_view key, SnapshotNumber begin,
                  SnapshotNumber end);
  // Fills in the sorted `rows` of the deleted snapshot `number`.
  void ReadMergedRows(SnapshotNumber number, std::vector<MergedRow>& rows);
  // Returns the number of extent runs in the version.
  size_t MergeVersion(Position snapshot, MergedRow& row);
  void PutVersion(Position snapshot, ProjectId project, std::string_view key,
                  const std::string& value);
  size_t DeleteVersion(Position snapshot, std::string_view key, std::string_view value);
  // `sign` is 1 or -1. Returns the number of extent runs in `value`.
  size_t CountVersion(Position snapshot, std::string_view key, std::string_view value, int sign);

  ShardStore& store_;
  const ReferenceCounter add_reference_;
  CutState cut_;
  std::map<SnapshotId, StoredSnapshot> snapshots_;
  std::map<SnapshotNumber, std::vector<ProjectId>> omitted_projects_;
  std::set<SnapshotId> changed_snapshots_;  // By the current command.
};

}  // namespace hivefs::metadata
