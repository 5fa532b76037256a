#pragma once

#include "client/kernel/kernel_permissions.h"
#include "fuse/names/directory_mover.h"

namespace hivefs {

// Gives the kernel the current mode, owners and ACLs of a node, and verifies that it has them
// before a permission check reads them (docs/development/kernel.md).
class PermissionInstaller {
 public:
  // Like KernelFileCache::ReloadPermissions, which can exclude the writes to a regular file.
  using FileReload = std::function<Task<bool>(KernelNodeId node, Attributes expected)>;

  PermissionInstaller(Filesystem& filesystem, KernelChannel& kernel, EntryCache& entries,
                      DirectoryMover& moves, FileReload reload_file)
      : filesystem_(filesystem),
        kernel_(kernel),
        entries_(entries),
        moves_(moves),
        reload_file_(std::move(reload_file)) {}

  KernelPermissions& state() { return state_; }
  void ForgetNode(KernelNodeId node, bool is_last);

  // Returns true if the kernel has had the permissions of `reply` during `request`, and cannot
  // return to earlier ones. It replaces `reply` if they change again.
  Task<Result<bool>> InstallPermissions(RequestHeader request, AttributeReply& reply);
  // The kernel checks chmod, chown and utimensat against its cached owner, even if the attributes
  // have expired. So a lookup, and a poll of the open nodes, install a remote change with this.
  Task<> InstallKnownPermissions(KernelNodeId node);
  // Returns true if `node` has no marked change, or the kernel shows within `timeout` that it has
  // applied that change. It needs no lock of `node`, whose holder may be waiting for a GETATTR.
  Task<bool> ReadMarker(KernelNodeId node, Duration timeout);

  // The kernel is about to get an ACL of `node`, which it caches without a timeout.
  void RecordAclReply(KernelNodeId node);
  // Invalidates `node` if the kernel may have other ACLs than the host knows. That also discards
  // the attributes of each reply in progress.
  void DropOutdatedAcls(KernelNodeId node);
  // Like the method of KernelPermissions, which this first tells of a change of the ACLs.
  bool MayHaveSeenOtherPermissions(KernelNodeId directory, pid_t thread,
                                   const Attributes& current) {
    DropOutdatedAcls(directory);
    return state_.MayHaveSeenOtherPermissions(directory, thread, current);
  }

 private:
  Future<> LockNode(KernelNodeId node) {
    return kernel_.LockNode(node, S_ISDIR(state_.GetFileType(node)));
  }
  // Waits until no reply to a change can restore earlier permissions of the node of `request`.
  Task<Status> WaitForConflictingChanges(RequestHeader request);
  // Returns true once the kernel is known to have the mode and the owners of `expected`.
  Task<bool> ReloadPermissions(KernelNodeId node, Attributes expected);

  Filesystem& filesystem_;
  KernelChannel& kernel_;
  EntryCache& entries_;
  DirectoryMover& moves_;
  const KernelInodeTable& nodes_ = filesystem_.GetKernelInodeTable();
  const FileReload reload_file_;
  KernelPermissions state_;
  absl::flat_hash_map<KernelNodeId, std::optional<AclValues>> kernel_acls_;
};

}  // namespace hivefs
