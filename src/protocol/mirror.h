#pragma once

// From `hivefs mirror` to the metadata leaders of a mirror and of its source
// (docs/development/mirror-internals.md). All are idempotent.

#include "protocol/snapshot_changes.h"

namespace hivefs {

// In these requests, two numbers stand for trees that are no snapshot of the pool.
inline constexpr SnapshotNumber kEmptyTree{};
inline constexpr SnapshotNumber kLiveTree{UINT64_MAX};

// Hosts choose random journal ids, and re-chunkers use shard ids.
inline constexpr JournalId kMirrorJournal{(uint64_t{1} << 32) + 1};

constexpr Method MakeMirrorMethod(std::string_view name) {
  return {.name = name, .allowed_roles = kAdminRoles, .min_level = kLevel1};
}

// A snapshot of the source. Its complete copy is the mirror's snapshot of the same name.
struct MirroredSnapshot {
  std::string name;
  SnapshotNumber source_number;  // kEmptyTree before the first copy.
  Timestamp create_time;
};

// A shard with this state serves hosts only its snapshots. That of the root's shard is the pool's.
// Another shard's names a copy as `base` only while that shard has exactly the copy's rows.
struct MirrorState {
  PoolId source_pool;
  MirroredSnapshot base;
  // While it is set, each live row is that of `base` or of this snapshot, and cuts fail. Otherwise
  // the live tree equals `base`.
  std::optional<MirroredSnapshot> target;
  bool is_promoting = false;
};

struct GetMirrorStateReply {
  std::optional<MirrorState> state;
  uint64_t epoch = 0;  // Of the last BeginImportRequest.
};

struct GetMirrorStateRequest {
  static constexpr Method kMethod = MakeMirrorMethod("metadata.GetMirrorState");
  using Reply = GetMirrorStateReply;
};

// Fences the commands of lower epochs, and releases their Prepares. Fails with kFenced if another
// command has this epoch or a higher one.
struct BeginImportRequest {
  static constexpr Method kMethod = MakeMirrorMethod("metadata.BeginImport");
  using Reply = EmptyReply;

  uint64_t epoch = 0;
  uint64_t nonce = 0;
};

// Only a shard with no file, no snapshot and no mounted host gets a first state. nullopt makes it
// an ordinary shard.
struct SetMirrorStateRequest {
  static constexpr Method kMethod = MakeMirrorMethod("metadata.SetMirrorState");
  using Reply = EmptyReply;

  uint64_t epoch = 0;
  uint64_t request_id = 0;  // See ImportRowsRequest.
  std::optional<MirrorState> state;
};

// A PrepareRequest of kMirrorJournal.
struct PrepareImportRequest {
  static constexpr Method kMethod = MakeMirrorMethod("metadata.PrepareImport");
  using Reply = PrepareReply;

  uint64_t epoch = 0;
  uint64_t prepare_id = 0;
  std::vector<ChunkHash> hashes;
};

// Creates or replaces an inode, but keeps its file map outside `ranges` and within its size.
struct ImportedInode {
  InodeId id;
  Attributes attributes;  // Without a link, the inode is removed. mapped_bytes is ignored.
  InodeId parent;
  std::string name;
  std::string symlink_target;
  std::map<std::string, std::string> xattrs;
  std::vector<RangeUpdate> ranges;
};

// Changes rows of a mirror's shard in the order of these fields, without regard to other rows.
struct ImportRowsRequest {
  static constexpr Method kMethod = MakeMirrorMethod("metadata.ImportRows");
  using Reply = EmptyReply;

  uint64_t epoch = 0;
  // Increases within an epoch, since a delayed duplicate must not undo a later request.
  uint64_t request_id = 0;
  std::vector<SnapshotLink> removed_links;  // An entry with another inode stays.
  std::vector<SnapshotLink> added_links;
  std::vector<ImportedInode> inodes;
  uint64_t released_prepare_id = 0;  // It names the chunks of `inodes`, which are stored.
};

// Lists a bounded part of the differences between two trees of the pool.
struct ListChangedRowsRequest {
  static constexpr Method kMethod = MakeMirrorMethod("metadata.ListChangedRows");
  using Reply = ChangedRows;

  SnapshotNumber earlier;
  SnapshotNumber later;
  std::string cursor;
  // With kLiveTree as both trees, lists all inodes. Release 0.4.0 then lists nothing.
  Extension<bool> lists_all_inodes;
};

// Returns the values of a non-empty prefix of `inodes`. An absent one has id 0.
struct ReadTreeInodesRequest {
  static constexpr Method kMethod = MakeMirrorMethod("metadata.ReadTreeInodes");
  using Reply = std::vector<Inode>;

  SnapshotNumber tree;
  std::vector<InodeId> inodes;
};

}  // namespace hivefs
