// A shard's steps of a cut (models/snapshot_cut.pml), and the deletion of a snapshot.

#include "metadata/state/commands.h"
#include "metadata/state/incomplete_entries.h"

namespace hivefs::metadata {
namespace {

Status MakeCutConflict(const CutState& cut, SnapshotNumber number) {
  return {ErrorCode::kConflict,
          fmt::format("cut {} is aborted or superseded; the latest is {}", number, cut.number),
          cut.number.value};
}

// An incomplete entry becomes visible when a watermark advances, which does not change its row. Its
// inode is owned, by a journal that has `incomplete_files`.
void HideIncompleteEntries(Tables& tables, SnapshotNumber number) {
  for (const auto& [journal_id, journal] : tables.ListHostJournals()) {
    if (journal.incomplete_files.empty()) continue;
    for (const InodeId id : tables.ListInodes(MakeKey(kOwnerTag, journal_id))) {
      const std::shared_ptr<const Inode> inode = tables.ShareInode(id);
      const std::optional<StoredEntry> entry = tables.FindEntry(inode->parent, inode->name);
      if (!entry || entry->inode != id || !FindAwaitedJournal(tables, *entry)) continue;
      tables.versions().HideEntry(number, tables.FindProject(inode->parent),
                                  MakeKey(kEntryTag, inode->parent, GetEntryCookie(inode->name)));
    }
  }
}

}  // namespace

Result<EmptyReply> ApplyCommand(ShardState& state, const BeginCutCommand& command) {
  RowVersions& versions = state.tables.versions();
  if (command.number > versions.cut().number) {
    versions.SetCut({command.number, CutPhase::kDraining});
  } else if (command.number < versions.cut().number ||
             versions.cut().phase != CutPhase::kDraining) {
    return MakeCutConflict(versions.cut(), command.number);
  }
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const CutCommand& command) {
  RowVersions& versions = state.tables.versions();
  const CutState cut = versions.cut();
  if (cut.number == command.number && cut.phase == CutPhase::kHolding) return EmptyReply{};
  if (cut.number != command.number || cut.phase != CutPhase::kDraining) {
    return MakeCutConflict(cut, command.number);
  }
  if (const auto& mirror = state.tables.mirror(); mirror && mirror->target) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "this mirror has a partial copy; finish it with `hivefs mirror run`");
  }
  versions.SetCut({cut.number, CutPhase::kHolding, cut.is_violated});
  StoredSnapshot snapshot{.cut_version = state.tables.GetVersion()};
  if (state.tables.levels().node >= kLevel2) snapshot.has_root_permissions = true;
  for (const ProjectId project : command.projects)
    versions.AddSnapshot({project, cut.number}, snapshot);
  versions.OmitProjects(cut.number, command.omitted_projects);
  HideIncompleteEntries(state.tables, cut.number);
  return EmptyReply{};
}

Result<bool> ApplyCommand(ShardState& state, const EndCutCommand& command) {
  RowVersions& versions = state.tables.versions();
  const CutState cut = versions.cut();
  if (cut.number != command.number ||
      (cut.phase != CutPhase::kHolding && cut.phase != CutPhase::kEnded)) {
    return MakeCutConflict(cut, command.number);
  }
  versions.SetCut({cut.number, CutPhase::kEnded, cut.is_violated});
  return !cut.is_violated;
}

Result<EmptyReply> ApplyCommand(ShardState& state, const DeleteSnapshotCommand& command) {
  RowVersions& versions = state.tables.versions();
  const SnapshotNumber number = command.snapshot.number;
  // A delayed step of the snapshot's cut must not retain it again.
  if (number > versions.cut().number ||
      (number == versions.cut().number && versions.cut().phase != CutPhase::kEnded)) {
    versions.SetCut({number, CutPhase::kAborted});
  }
  versions.BeginDeletion(command.snapshot);
  return EmptyReply{};
}

Result<bool> ApplyCommand(ShardState& state, const MergeVersionsCommand& command) {
  if (!state.tables.versions().ContinueDeletion(command.snapshot)) return false;
  state.tables.root_permissions().DeleteUnusedRows();
  return true;
}

}  // namespace hivefs::metadata
