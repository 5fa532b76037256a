#pragma once

#include "client/kernel/kernel_links.h"
#include "fuse/names/permission_installer.h"

namespace hivefs {

// After a removal, the kernel decrements the link count that it has cached for the node, or marks
// the node as a removed directory. This class keeps that from hitting an inode that still has a
// name (docs/development/kernel.md).
class LinkCountGuard {
 public:
  // Removes a name in the hive. Fails with ESTALE if `expected_orphan` is set and keeps a name.
  using Removal = std::function<Task<Status>(InodeId expected_orphan)>;

  LinkCountGuard(Filesystem& filesystem, KernelChannel& kernel, EntryCache& entries,
                 DirectoryMover& moves, PermissionInstaller& permissions)
      : filesystem_(filesystem),
        kernel_(kernel),
        entries_(entries),
        moves_(moves),
        permissions_(permissions) {}

  KernelLinks& state() { return state_; }

  // Runs `removal` of `key`. `source` is set for a rename.
  Task<Status> RemoveLink(RequestHeader request, EntryKey key, InterruptFlag interrupt,
                          Removal removal, std::optional<EntryKey> source = std::nullopt);
  // Returns the node that `thread` has for `key`, or 0 if that is uncertain.
  KernelNodeId FindCheckedNode(pid_t thread, const EntryKey& key) const;
  // For a failed request under the directory's lock. The next holder looks `key` up again, so it
  // gets its node from a later reply unless the name is cached.
  void RemoveUnusableEntries(const EntryKey& key);

  // Returns the count for the reply to `request`, or nullopt if the kernel must discard that reply.
  std::optional<uint32_t> ChooseLinkCount(const RequestHeader& request, KernelNodeId node,
                                          uint32_t true_count);
  // While this is true, an invalidation of `node` would discard a reply that the mount needs.
  bool IsRaisingLinkCount(KernelNodeId node) const { return raising_nodes_.contains(node); }
  Task<> WaitForRaisedLinkCount(KernelNodeId node);

 private:
  struct RemovalCall;

  uint32_t GetFileType(KernelNodeId node) const { return permissions_.state().GetFileType(node); }
  // Returns the expected orphan, after it has made the removal harmless to all other nodes.
  Task<Result<InodeId>> PrepareRemoval(RemovalCall& call, bool needs_refresh);
  // Succeeds once the kernel's count is at least 2, or `thread` is known not to have `node`.
  Task<Status> RaiseLinkCount(pid_t thread, KernelNodeId node);

  Filesystem& filesystem_;
  KernelChannel& kernel_;
  EntryCache& entries_;
  DirectoryMover& moves_;
  PermissionInstaller& permissions_;
  const KernelInodeTable& nodes_ = filesystem_.GetKernelInodeTable();
  KernelLinks state_;
  std::multiset<KernelNodeId> raising_nodes_;  // The arguments of RaiseLinkCount.
  Notifier raise_finished_;
  TaskScope tasks_;
};

}  // namespace hivefs
