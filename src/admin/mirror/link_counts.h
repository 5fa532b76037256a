#pragma once

// An inode exists in a mirror exactly if entries lead to it, and its link count is their number.
// That differs from the source's inode in two cases. A snapshot that lacks a host has the inodes of
// that host's incomplete files, but not their entries. And the root of an omitted project has an
// entry but no inode.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "admin/mirror/tree_difference.h"
#include "async/semaphore.h"

namespace hivefs {

// Counts the links of a snapshot from those of an earlier copy and the changes since.
class LinkChanges {
 public:
  // `base` is the mirror's snapshot of the earlier copy. `lacks_hosts` describes the later
  // snapshot.
  LinkChanges(PoolTree base, bool lacks_hosts) : base_(base), lacks_hosts_(lacks_hosts) {}

  void AddChanges(const ChangedRows& rows);
  // Compares the inodes of the changes. Fails with kConflict if a count contradicts the source's
  // inode, as after a loss or a repair in the source. A LinkCounter must then count all links.
  Task<Status> CompareInodes(const TreeDifference& difference);

 private:
  struct Counts {
    uint32_t added_count = 0;
    uint32_t removed_count = 0;
  };

  Task<Result<std::vector<ExpectedInode>>> ResolveInodes(PoolTree tree, std::vector<InodeId> ids);

  const PoolTree base_;
  const bool lacks_hosts_;
  absl::flat_hash_map<InodeId, Counts> counts_;
  absl::flat_hash_map<InodeId, SnapshotLink> added_directories_;
};

// Counts all links of the snapshot `difference.expected`, and compares their inodes. An inode with
// one link, which it names, is compared along with that link. Only the other inodes are deferred
// until all links are counted, so only those stay in memory.
class LinkCounter {
 public:
  explicit LinkCounter(TreeDifference difference) : difference_(std::move(difference)) {}

  // Calls may run concurrently.
  Task<Status> AddLinks(std::vector<SnapshotLink> links);
  // For an inode that may have no link.
  void DeferInode(InodeId id) { deferred_counts_.try_emplace(id); }
  // Compares the remaining inodes, once all links are added. A deferred inode may have been visited
  // before with a wrong link count, so `before_deferred` gets the id of each.
  Task<Status> Finish(std::function<void(InodeId)> before_deferred = nullptr);

 private:
  using LinksByInode = absl::flat_hash_map<InodeId, absl::InlinedVector<SnapshotLink, 1>>;

  Task<Status> ComparePendingLinks();
  Task<Result<std::vector<ExpectedInode>>> ResolveLinks(const LinksByInode& links,
                                                        std::vector<InodeId> ids);
  Task<Result<std::vector<ExpectedInode>>> ResolveDeferredInodes(std::vector<InodeId> ids);

  const TreeDifference difference_;
  LinksByInode pending_links_;
  Semaphore comparison_mutex_{1};
  Status status_;
  // The number of each deferred inode's links, without the one that it names as its only one.
  absl::flat_hash_map<InodeId, uint32_t> deferred_counts_;
  absl::flat_hash_map<InodeId, SnapshotLink> deferred_directories_;
};

}  // namespace hivefs
