#pragma once

// Requests from hosts to metadata shard leaders. All are idempotent.
//
// Ownership. A request that touches an inode owned by another host first recalls it
// (host_callbacks.h). A read then sees all that the owner wrote before the request, or the last
// committed version if the owner is silent for kOwnerSilenceTimeout. A change fails with kBusy if
// the owner keeps the inode or is silent for kBusyOwnerTimeout; the host decides whether to retry.
// Renaming an inode only needs its owner to drain. Both fail with kNoSpace if a full pool keeps the
// owner from committing.
//
// Caching. A host may reuse a reply that is marked cacheable while (1) its lease on the shard is
// unexpired, (2) the lease generation is unchanged, and (3) it has received no invalidation of the
// cache group since it sent the request. Entries, absent names and listings belong to the
// directory's group; an inode and its file map, to Inode::cache_group. An expired lease is renewed
// by any read, without loss of the cache. A host gets no invalidation for its own changes. It needs
// no lease for an inode that it owns, and drops what it cached that way when it releases the inode.
//
// While several hosts change a directory, its group is not cacheable. A host then gets an interest
// in the narrow group of one inode, which ends with the granted lease and is not renewed. It covers
// all of a non-directory, and the permissions and extended attributes of a directory.

#include <optional>

#include "base/status.h"
#include "protocol/method.h"
#include "protocol/operations.h"
#include "protocol/permission_check.h"

namespace hivefs {

inline constexpr Duration kLeaseDuration = 1s;  // From the time the request was first sent.
inline constexpr Duration kOwnerSilenceTimeout = 1800ms;
inline constexpr Duration kBusyOwnerTimeout = 1s;
// An owner that answers but cannot drain counts as silent after this time. A host's read waits on.
inline constexpr Duration kDrainTimeout = 20s;
inline constexpr uint32_t kMaxReplyEntryCount = 1024;
inline constexpr uint32_t kMaxReplyExtentCount = 4096;

// One start of one journal. Changes from a superseded mount fail with kFenced. Reads need no
// registration; with journal 0 they are never cacheable.
struct MountId {
  JournalId journal;
  uint64_t epoch = 0;

  // Journal ids are random, so the sum identifies the mount.
  uint64_t GetKey() const { return journal.value + epoch; }
  auto operator<=>(const MountId&) const = default;
};

struct OwnedInode {
  InodeId inode;
  uint64_t generation = 0;
};

// A hidden copy of a file as it was when its owner was evicted.
struct RetainedFile {
  InodeId inode;
  InodeId copy;
};

enum class RegisterOutcome : uint8_t {
  kRegistered,
  kOutdated,  // The shard has seen a later state of this journal. Nothing has changed.
  kEvicted,   // Nothing has changed. The host exports its records, then sends ForgetJournal.
};

struct RegisterReply {
  RegisterOutcome outcome = RegisterOutcome::kRegistered;
  uint64_t epoch = 0;  // The highest registered mount epoch.
  Sequence watermark;  // The last applied record.
  std::vector<OwnedInode> owned_inodes;
  bool has_earlier_prepares = false;
  std::vector<RetainedFile> retained_files;
  // These have locks of kInheritedLockOwner, which the host ends after its replay.
  std::vector<InodeId> locked_inodes;
  bool is_mount_storm = false;  // Many hosts are registering at once.
  bool is_outdated = false;     // With kOutdated, and possibly with kEvicted.
  // Another journal of this host may have uncommitted changes: the current copy of an outdated one,
  // or, for a new one, a journal whose mount is offline or silent.
  bool has_unreachable_changes = false;
  // Another journal of this host has not departed, so a drain must send ListOtherMounts.
  Extension<bool> has_active_journal;
  // The last record that an incomplete entry of an earlier mount awaits.
  Extension<Sequence> awaited_record;
};

// Fences earlier mounts and ends their shared locks. It precedes a mount's first change on a shard.
// The journal id is bound to the caller's name. A read-only host registers too, so that the shard
// asks it about open orphans.
struct RegisterRequest {
  static constexpr Method kMethod{"metadata.Register", kAllRoles};
  using Reply = RegisterReply;

  MountId mount;
  uint64_t nonce = 0;
  Sequence journal_end;  // No record of an earlier mount that survived recovery is later.
  // The nonces of the mounts that this copy of the journal has seen. Unless it is empty, a shard
  // that has registered any other mount answers kOutdated.
  std::vector<uint64_t> known_nonces;
  // If set, `mount` only exports records of this journal, and `mount.epoch` is that journal's
  // current epoch. A registration of a later epoch fences the export and releases what it holds.
  JournalId exported_journal;
  Extension<bool> is_new_journal;  // See RegisterReply::has_unreachable_changes. Not logged.
};

// Describes the latest mounts of the journals that may have uncommitted changes.
struct ListOtherMountsReply {
  bool has_active_mount = false;           // One of them answers.
  std::vector<uint64_t> unreachable_keys;  // MountId::GetKey of those that are offline or silent.
};

// Asks for the state of the calling host's journals other than that of `mount`.
struct ListOtherMountsRequest {
  static constexpr Method kMethod{"metadata.ListOtherMounts", kAllRoles};
  using Reply = ListOtherMountsReply;

  MountId mount;
  std::vector<uint64_t> ignored_keys;
};

// Follows a clean unmount. The shard stops listing and querying the journal until its next
// registration. Fails with kFailedPrecondition if the journal still holds anything.
struct UnregisterRequest {
  static constexpr Method kMethod{"metadata.Unregister", kAllRoles};
  using Reply = EmptyReply;

  MountId mount;
};

struct PrepareReply {
  uint64_t gc_epoch = 0;  // The references are counted from this epoch on, at the latest.
};

// References `hashes` until a CommitRequest releases the batch. Prepare ids count from 1, without
// gaps, for each mount and shard; they may arrive in any order.
struct PrepareRequest {
  static constexpr Method kMethod{"metadata.Prepare", kWriterRoles};
  using Reply = PrepareReply;

  MountId mount;
  uint64_t prepare_id = 0;
  std::vector<ChunkHash> hashes;
};

struct CommitReply {
  Sequence watermark;
  bool is_metadata_full = false;  // The host should refuse what AddsMetadata selects.
};

// Applies `records` in order, skipping those at or below the watermark, and then the releases. If a
// record's predecessor is not the watermark, the request stops there with kConflict; the host sends
// it again after the earlier one. A record that conflicts with an unfinished transaction gives
// kUnavailable. Any other error also stops at its record.
struct CommitRequest {
  static constexpr Method kMethod{"metadata.Commit", kWriterRoles};
  using Reply = CommitReply;

  MountId mount;
  std::vector<Record> records;
  std::vector<uint64_t> released_prepare_ids;  // Each was answered.
  bool release_earlier_prepares = false;       // All of earlier mount epochs.
  std::vector<OwnedInode> released_inodes;     // Ignored unless the generation matches.
  // If set, KeepsLaterChangeTime applies to the records. It needs node level 1.
  Extension<bool> keeps_later_change_times;
};

// The detail of a kBusy status.
enum class BusyReason : uint8_t { kOwnerSilent, kOwnerDeclined };

struct ExecuteReply {
  InodeId target;             // The inode that was created, linked, unlinked, moved or changed.
  InodeId replaced;           // The inode that had a rename's new name.
  std::vector<Inode> inodes;  // The new state of each changed inode, parents included.
  uint64_t first_serial = 0;  // For GrantSerialsOperation.
  uint64_t gc_epoch = 0;      // The epoch that is not sealed yet.
};

// Runs an operation exactly once, across shards if necessary; a retry gets the stored outcome, and
// an error is final. The host first drains its records on the inodes involved, and never abandons a
// request. The inodes of the reply are cacheable only by their owner, or as a replacement for a
// valid cached copy that is still unowned. A read-only host may only take and end shared locks.
struct ExecuteRequest {
  static constexpr Method kMethod{"metadata.Execute",
                                  kWriterRoles | ToRoleSet(Role::kReadOnlyHost)};
  using Reply = ExecuteReply;

  MountId mount;
  uint64_t request_id = 0;           // Increases within a mount.
  uint64_t first_unanswered_id = 0;  // The shard forgets and refuses lower ids.
  Operation operation;
  // The inodes whose names and entries the host keeps unchanged until the reply. Unless the list is
  // empty, a name that leads to any other inode of this owner gives kFailedPrecondition.
  std::vector<InodeId> locked_inodes;
  // If set, the operation gives ESTALE unless it removes the last link of this inode.
  InodeId expected_orphan;
  std::optional<PermissionCheck> permission_check;  // Of a change of names.
  // What the host knew when it read its clock for a change of names. See AdjustOperationTime.
  std::map<InodeId, Timestamp> observed_change_times;
};

struct SilentOwner {
  JournalId journal;
  uint32_t age_ms = 0;  // Of the report.
};

struct ReadHeader {
  MountId mount;
  // Owners that a recent reply reported silent. The shard waits only briefly for these.
  std::vector<SilentOwner> silent_owners;
};

// Renews the lease. The host first invalidates `invalidated_groups`, or everything from this shard
// if `generation` differs from the last one; it ignores a grant with a lower generation.
struct LeaseGrant {
  uint64_t generation = 0;  // 0 grants nothing.
  std::vector<InodeId> invalidated_groups;
  JournalId silent_owner;  // Set if the reply is the last committed version of a silent owner.
  bool is_evicted =
      false;  // The reader's journal, which may have no change in flight to be fenced.
};

inline constexpr uint64_t kNarrowGroupBit = uint64_t{1} << 63;
constexpr InodeId GetNarrowGroup(InodeId inode) { return {inode.value | kNarrowGroupBit}; }
constexpr InodeId GetGroupInode(InodeId group) { return {group.value & ~kNarrowGroupBit}; }
constexpr bool IsNarrowGroup(InodeId group) { return (group.value & kNarrowGroupBit) != 0; }

struct InodeView {
  Inode inode;
  bool is_cacheable = false;
  bool has_narrow_interest = false;
};

struct DirectoryEntry {
  std::string name;
  InodeId inode;
  uint32_t type = 0;    // The S_IFMT bits.
  uint64_t cookie = 0;  // GetEntryCookie(name).
  // Absent if the inode is on another shard, or if a listing met another host's inode.
  std::optional<InodeView> view;
};

// The position of `name` in a listing, in [3, 2^63). Distinct names of a directory have distinct
// cookies: a name that would collide is refused with EEXIST.
uint64_t GetEntryCookie(std::string_view name);

struct RenewLeaseRequest {
  static constexpr Method kMethod{"metadata.RenewLease", kAllRoles};
  using Reply = LeaseGrant;

  ReadHeader header;
};

struct GetInodeReply {
  LeaseGrant lease;
  InodeView view;
};

// An inode that does not exist gives ESTALE, in every request. An orphan has link_count 0.
struct GetInodeRequest {
  static constexpr Method kMethod{"metadata.GetInode", kAllRoles};
  using Reply = GetInodeReply;

  ReadHeader header;
  InodeId inode;
};

struct LookupReply {
  LeaseGrant lease;
  std::optional<DirectoryEntry> entry;  // nullopt if the name is absent.
  bool is_cacheable = false;
};

struct LookupRequest {
  static constexpr Method kMethod{"metadata.Lookup", kAllRoles};
  using Reply = LookupReply;

  ReadHeader header;
  InodeId directory;
  std::string name;
};

struct ReadDirectoryReply {
  LeaseGrant lease;
  std::vector<DirectoryEntry> entries;  // In cookie order, without the dot names.
  bool is_end = false;
  bool is_cacheable = false;
  Buffer encoded_entries;  // Unless empty, it replaces `entries`.
};

struct ReadDirectoryRequest {
  static constexpr Method kMethod{"metadata.ReadDirectory", kAllRoles};
  using Reply = ReadDirectoryReply;

  ReadHeader header;
  InodeId directory;
  uint64_t after_cookie = 0;
  uint32_t max_count = kMaxReplyEntryCount;
  bool with_inodes = true;
  bool accepts_encoded_entries = false;
};

struct GetExtentsReply {
  uint64_t content_version = 0;
  uint64_t size = 0;
  // All extents that overlap [offset, end_offset), unclipped.
  std::vector<Extent> extents;
  uint64_t end_offset = 0;  // kMaxFileSize if no extent follows.
  uint64_t owner_generation = 0;
};

// Reads the committed file map, with no recall. A reply is valid for its content_version.
struct GetExtentsRequest {
  static constexpr Method kMethod{"metadata.GetExtents", kAllRoles};
  using Reply = GetExtentsReply;

  InodeId inode;
  uint64_t offset = 0;
  uint32_t max_count = kMaxReplyExtentCount;
};

struct TestLockReply {
  std::optional<FileLock> conflict;
};

struct TestLockRequest {
  static constexpr Method kMethod{"metadata.TestLock", kAllRoles};
  using Reply = TestLockReply;

  InodeId inode;
  FileLock lock;  // With the caller's journal.
};

}  // namespace hivefs
