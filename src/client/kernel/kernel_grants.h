#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "client/kernel/reply_tracker.h"
#include "protocol/inode.h"

namespace hivefs {

// A name under which the kernel may know a directory, also after the entry has expired.
struct KernelName {
  InodeId parent;
  std::string name;

  bool operator==(const KernelName&) const = default;
};

// Records which names and attributes the kernel may still use without asking, and revokes them.
// A revocation that a kernel lock blocks guards the directory instead (ReplyTracker).
class KernelGrants {
 public:
  void SetKernelCache(KernelCache* cache) {
    cache_ = cache;
    replies_.SetKernelCache(cache);
  }
  ReplyTracker& replies() { return replies_; }

  // These return the deadline for the reply, which is at most `expiry`.
  TimePoint GrantAttributes(const Inode& inode, TimePoint expiry);
  TimePoint GrantName(InodeId directory, const std::string& name, NameGrant grant);
  // The expiry is in the past if the kernel cannot use the name.
  NameGrant GetNameGrant(InodeId directory, const std::string& name) const;
  // A rename moves a kernel entry, with its `grant`, to a name that may be cached until `limit`.
  void InheritName(InodeId directory, const std::string& name, NameGrant grant, TimePoint limit);

  void RevokeAttributes(InodeId inode);
  Task<> RevokeGroup(InodeId group);
  // Revokes the attributes of `inode`, and its entries if it is a directory.
  Task<> RevokeInode(InodeId inode);
  void InvalidateAttributes(InodeId inode);
  void RemoveExpiredGrants();

  // The kernel keeps one entry per directory, and cannot move it during a rename: a lookup that
  // finds the directory under another parent then fails with ESTALE. So the host records each
  // directory's `names`, and removes the others before it replies with `current`.
  static void RecordDirectoryName(std::vector<KernelName>& names, KernelName name);
  // Returns true if there was a name under another parent.
  bool RemoveOldDirectoryNames(std::vector<KernelName>& names, const KernelName& current);
  // Bounded, because the rename may hold the old parent's lock. The kernel then repeats the rename,
  // whose first lookups wait here without that lock.
  Task<> WaitForNameRemovals();

 private:
  struct Group {
    absl::btree_set<InodeId> inodes;  // Those whose attributes were granted under this group.
    absl::flat_hash_map<std::string, NameGrant> names;
    TimePoint last_name_grant_time;
  };

  Task<> RevokeNames(InodeId directory);

  KernelCache* cache_ = nullptr;
  ReplyTracker replies_{[this](InodeId directory) { RevokeAttributes(directory); }};
  absl::flat_hash_map<InodeId, Group> groups_;
  absl::flat_hash_map<InodeId, TimePoint> attribute_expiries_;
  TimePoint name_removal_deadline_;  // A removal that is blocked for longer delays no lookup.
  Notifier name_removed_;
  TaskScope name_removals_;
};

}  // namespace hivefs
