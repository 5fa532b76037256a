// The log entries of a mirror (protocol/mirror.h).

#include "metadata/state/commands.h"
#include "metadata/state/file_map.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

Status CheckShardIsUnused(Tables& tables) {
  const uint64_t root_count = tables.ShareInode(kRootInode)->id ? 1 : 0;
  const char* obstacle = nullptr;
  if (!tables.ListHostJournals().empty()) obstacle = "a host has mounted it";
  if (!tables.versions().snapshots().empty()) obstacle = "it has snapshots";
  // The root's only entries can be directories of other shards.
  if (tables.statistics().inode_count > root_count ||
      !tables.ListKeys(MakeKey(kEntryTag), GetPrefixEnd(MakeKey(kEntryTag)), 1).empty()) {
    obstacle = "it has files";
  }
  if (obstacle == nullptr) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "the pool of --config cannot become a mirror, because {}; use a new pool",
                   obstacle);
}

// Returns false for a duplicate.
bool AdmitMirrorRequest(Tables& tables, uint64_t request_id) {
  JournalState journal = tables.GetJournal(kMirrorJournal);
  if (request_id < journal.first_unanswered_id) return false;
  journal.first_unanswered_id = request_id + 1;
  tables.PutJournal(kMirrorJournal, std::move(journal));
  return true;
}

std::string MakeLinkKey(const SnapshotLink& link) {
  return MakeKey(kEntryTag, link.directory, GetEntryCookie(link.name));
}

// The result has no owner and no flagged range, so no background work changes it.
void ImportInode(Tables& tables, const ImportedInode& imported) {
  std::optional<Inode> stored = tables.FindInode(imported.id);
  if (imported.attributes.link_count == 0) {
    if (!stored) return;
    tables.DeleteInode(*stored);
    TruncateExtents(tables, *stored, 0);
    return;
  }
  tables.ReserveSerial(imported.id);
  Inode inode = stored.value_or(Inode{.id = imported.id});
  if (!stored) {
    const bool has_own_group =
        S_ISDIR(imported.attributes.mode) || GetSlot(imported.parent) != GetSlot(imported.id);
    inode.cache_group = has_own_group ? imported.id : imported.parent;
    // A reverted removal of this inode can have left detached pages.
    if (S_ISREG(imported.attributes.mode)) inode.map_segments = {{0, tables.AllocateSerials(1)}};
  }
  const uint64_t size = imported.attributes.size;
  if (!stored || size != inode.attributes.size || !imported.ranges.empty())
    inode.RecordBytesChange(tables.GetVersion());
  if (inode.IsRegularFile() && size < inode.attributes.size) TruncateExtents(tables, inode, size);
  const uint64_t mapped_bytes = inode.attributes.mapped_bytes;
  inode.attributes = imported.attributes;
  inode.attributes.mapped_bytes = mapped_bytes;
  if (!imported.ranges.empty()) ReplaceExtents(tables, inode, imported.ranges);
  inode.parent = imported.parent;
  inode.name = imported.name;
  inode.symlink_target = imported.symlink_target;
  inode.xattrs = imported.xattrs;
  tables.PutInode(std::move(inode));
}

}  // namespace

Result<EmptyReply> ApplyCommand(ShardState& state, const SetMirrorStateRequest& command) {
  Tables& tables = state.tables;
  HIVEFS_TRY(CheckMount(tables, {kMirrorJournal, command.epoch}));
  if (!tables.mirror() && command.state) HIVEFS_TRY(CheckShardIsUnused(tables));
  if (!AdmitMirrorRequest(tables, command.request_id)) return EmptyReply{};
  // Other shards could import rows before their part of the cut.
  tables.versions().ViolateCut(CutPhase::kHolding);
  tables.mirror().reset();
  if (command.state) tables.mirror() = *command.state;
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const ImportRowsRequest& command) {
  Tables& tables = state.tables;
  const MountId mount{kMirrorJournal, command.epoch};
  HIVEFS_TRY(CheckMount(tables, mount));
  if (!tables.mirror()) return MakeError(ErrorCode::kFailedPrecondition, "the pool is no mirror");
  for (const ImportedInode& inode : command.inodes) {
    if (!inode.id || (!inode.ranges.empty() && !S_ISREG(inode.attributes.mode)))
      return MakeError(ErrorCode::kInvalidArgument, "imported inode {} is invalid", inode.id);
    HIVEFS_TRY(ValidateWrite({inode.id, inode.ranges, inode.attributes.size}));
  }
  if (!AdmitMirrorRequest(tables, command.request_id)) return EmptyReply{};

  for (const SnapshotLink& link : command.removed_links) {
    const std::optional<StoredEntry> entry = tables.FindEntry(link.directory, link.name);
    if (entry && entry->inode == link.inode) tables.Delete(MakeLinkKey(link));
  }
  for (const SnapshotLink& link : command.added_links)
    tables.Put(MakeLinkKey(link), StoredEntry{link.name, link.inode, link.type});
  for (const ImportedInode& inode : command.inodes) ImportInode(tables, inode);
  if (command.released_prepare_id == 0) return EmptyReply{};
  const CommitRequest release{.mount = mount,
                              .released_prepare_ids = {command.released_prepare_id}};
  HIVEFS_TRY(ApplyCommand(state, release));
  return EmptyReply{};
}

}  // namespace hivefs::metadata
