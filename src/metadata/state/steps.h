#pragma once

// An operation is planned as steps. Each step concerns one inode, and so one shard.

#include <variant>
#include <vector>

#include "protocol/metadata.h"
#include "protocol/posix_acl.h"
#include "protocol/shard_map.h"

namespace hivefs::metadata {

// Points the entry `name` at `inode`, or removes it if `inode` is 0.
struct EntryStep {
  InodeId directory;
  std::string name;
  InodeId expected_inode;  // 0 if the name must be absent.
  InodeId inode;
  uint32_t type = 0;
  Timestamp time;
  std::optional<RecordId> last_record;  // See incomplete_entries.h.
  Extension<PermissionCheck> permission_check;
  Extension<InheritedPermissions> inherited_permissions;  // What a new inode has got.
  Extension<Timestamp> observed_change_time;              // See AdjustOperationTime.
  Extension<RecordId> earlier_record;  // Like `last_record`, but not one of the file's own.
};

struct LinkPermissionCheck {
  PermissionCheck check;
  InodeId old_parent;  // 0 for an added link.
};

// Adds (+1), moves (0) or removes (-1) a link of `inode`.
struct LinkStep {
  InodeId inode;
  int32_t delta = 0;
  InodeId parent;  // The new link; 0 for a removal.
  std::string name;
  Timestamp time;
  // Only in the logs of release 0.1.0: the caller's ownership of this generation ends.
  uint64_t released_generation = 0;
  bool is_unlocked = false;     // `inode` is missing from ExecuteRequest::locked_inodes.
  bool expects_orphan = false;  // `inode` is ExecuteRequest::expected_orphan.
  Extension<LinkPermissionCheck> permission_check;
  Extension<Timestamp> observed_change_time;  // See AdjustOperationTime.
};

// Serializes the moves of directories between parents.
struct RenameLockStep {
  InodeId inode = kRootInode;
};

struct GrantSerialsStep {
  InodeId inode;  // Any number that selects the shard.
  uint32_t count = 0;
};

// As a step, a CreateOperation makes only the inode.
using Step =
    std::variant<EntryStep, LinkStep, RenameLockStep, GrantSerialsStep, CreateOperation,
                 SetAttributesOperation, WriteOperation, AcquireOperation, SetLockOperation>;
using Steps = std::vector<Step>;

// The inode that `step` changes.
InodeId GetSubject(const Step& step);
// True if `step` changes an existing inode or its entries in a way that other hosts can observe.
bool IsVisibleChange(const Step& step);
// True if `step` is refused while another host owns its subject.
bool NeedsExclusiveAccess(const Step& step);
// True if applying either step could invalidate the check of the other.
bool AreConflicting(const Step& left, const Step& right);

}  // namespace hivefs::metadata
