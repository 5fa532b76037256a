#pragma once

// Changes to metadata. A host either journals one as a Record, if it owns every inode that the
// operation changes and all are on one shard, or sends it in an ExecuteRequest. The host assigns
// all timestamps and checks permissions.

#include <optional>
#include <variant>

#include "base/codec.h"
#include "protocol/inode.h"
#include "protocol/permission_check.h"

namespace hivefs {

// Creates a file of any type. Goes to the shard of `parent`.
struct CreateOperation {
  InodeId parent;
  std::string name;
  // In a record: a granted serial with the slot of `parent`. In a request the hive assigns it, and
  // a value other than 0 only proposes the slot of a directory.
  InodeId inode;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t device = 0;
  std::string symlink_target;
  std::map<std::string, std::string> xattrs;
  Timestamp time;
  bool acquire = true;  // The host owns the new inode, with generation 1.
  // Only in a request. With it, the hive calls InheritPermissions when the operation applies.
  Extension<uint32_t> umask;
  // Only in a request that acquires a regular file, at node level 1. Other hosts see the name only
  // once this durable record of the caller has committed on the shard.
  Extension<Sequence> earlier_record;
  // The hive sets it from the parent, whatever a host has sent.
  Extension<ProjectId> project;
};

// Goes to the shard of `parent`.
struct LinkOperation {
  InodeId parent;
  std::string name;
  InodeId inode;
  Timestamp time;
};

// unlink or rmdir. Goes to the shard of `parent`. An owner keeps its ownership of an orphan.
struct UnlinkOperation {
  InodeId parent;
  std::string name;
  bool is_directory = false;
  Timestamp time;
};

enum class RenameMode : uint8_t { kReplace, kNoReplace, kExchange };

struct RecordId {
  JournalId journal;
  Sequence sequence;
};

// Goes to the shard of `parent`. Moving a directory to another parent is never a record.
struct RenameOperation {
  InodeId parent;
  std::string name;
  InodeId new_parent;
  std::string new_name;
  RenameMode mode = RenameMode::kReplace;
  Timestamp time;
  // Only in a request with kNoReplace and all inodes on one shard. If it moves `incomplete_file`,
  // other hosts see the new name only once the durable `last_record` has committed.
  InodeId incomplete_file;
  RecordId last_record;
};

enum class XattrCondition : uint8_t { kNone, kAbsent, kPresent };

struct XattrChange {
  std::string name;
  std::optional<std::string> value;  // nullopt removes the attribute.
  XattrCondition condition = XattrCondition::kNone;
};

struct OwnerIds {
  uint32_t uid = 0;
  uint32_t gid = 0;
};

// The parts of a change that depend on the inode. A change can wait for another host, so they are
// derived only when it applies.
struct AttributeDerivation {
  bool clears_set_id_bits = false;   // As a write or a chown does.
  bool clears_set_group_id = false;  // Also without the group's execute permission.
  bool access_time_is_now = false;
  bool modify_time_is_now = false;
  // Set if only its being the file's owner permits the caller's change. The group matters only if
  // the change sets or keeps the set-group-ID bit.
  std::optional<OwnerIds> checked_owner;
  Timestamp observed_change_time;              // See AdjustOperationTime.
  std::optional<PermissionCheck> write_check;  // Set if the change needs the write permission.
};

// chmod, chown, truncate, utimens, setxattr and removexattr, in any atomic combination.
struct SetAttributesOperation {
  InodeId inode;
  std::optional<uint32_t> permissions;  // The low 12 bits of the mode.
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;
  std::optional<Timestamp> access_time;
  std::optional<Timestamp> modify_time;
  std::vector<XattrChange> xattrs;
  Timestamp time;
  // Only in a request. With it, the mode and the access ACL are also kept in agreement.
  Extension<AttributeDerivation> derivation;
};

// Replaces the file range [offset, offset + length) by `extents`, which are sorted, disjoint and
// inside it. The rest of the range becomes a hole.
struct RangeUpdate {
  uint64_t offset = 0;
  uint64_t length = 0;
  std::vector<Extent> extents;
};

// Only a record. Every chunk is named by a Prepare on this shard, and was stored after that.
struct WriteOperation {
  InodeId inode;
  std::vector<RangeUpdate> ranges;  // Applied in order.
  uint64_t min_size = 0;            // The file grows to this size, which covers all extents.
  std::optional<Timestamp> time;    // The new modify and change time.
  bool needs_rechunk = false;       // The boundaries may differ from those of a sequential write.
  // Set if later records have the rest of an append. The file's size then grows only to this value,
  // and the bytes beyond it are hidden (Inode::unfinished_size).
  Extension<uint64_t> max_visible_size;
};

// Only a request: takes ownership of an inode. If the host has it, the generation stays.
// A directory gives kFailedPrecondition unless the host is its Inode::sole_writer.
struct AcquireOperation {
  InodeId inode;
  bool for_append = false;  // An owner that also only appends then yields.
};

// Only a request: reserves inode serials for records. A serial is valid with any slot of the shard.
struct GrantSerialsOperation {
  uint32_t count = 0;
};

enum class LockType : uint8_t { kUnlock, kShared, kExclusive };

// flock and fcntl locks do not conflict with each other. A flock lock covers the whole range.
struct FileLock {
  LockType type = LockType::kUnlock;
  bool is_flock = false;
  uint64_t start = 0;
  uint64_t last = INT64_MAX;  // Inclusive.
  uint64_t lock_owner = 0;    // Unique within the host.
  uint32_t pid = 0;
  JournalId journal;  // Set by the hive.

  bool operator==(const FileLock&) const = default;
};

// The owner that a registration gives to the exclusive locks of the host's earlier mounts.
inline constexpr uint64_t kInheritedLockOwner = UINT64_MAX;

// Only a request. A conflict gives EAGAIN.
struct SetLockOperation {
  InodeId inode;
  FileLock lock;
  bool wait = false;  // Waits up to a second for a conflict to end.
};

using Operation = std::variant<std::monostate, CreateOperation, LinkOperation, UnlinkOperation,
                               RenameOperation, SetAttributesOperation, WriteOperation,
                               AcquireOperation, GrantSerialsOperation, SetLockOperation>;

// A journaled operation. The records of one journal on one shard form a chain. A record whose
// operation is std::monostate only advances the watermark, which skips damaged records.
struct Record {
  Sequence sequence;
  Sequence predecessor;  // The previous record on this shard, or {0, 0}.
  Operation operation;
  // The ownership generation of the operation's `inode`, or of `parent` if it has one.
  uint64_t generation = 0;
};

}  // namespace hivefs
