#pragma once

#include "fuse/names/create_retry.h"
#include "fuse/names/link_count_guard.h"
#include "fuse/names/orphan_pruner.h"
#include "fuse/names/path_walk_guard.h"
#include "fuse/names/rename_guard.h"

namespace hivefs {

// Owns the classes that keep the kernel's names and attributes coherent, and passes them the events
// that need no reply. NameReply makes their calls for one request. Each member uses only earlier
// ones.
class NameCoherence final : public KernelNameCache {
 public:
  // The parameters of PathWalkGuard, OrphanPruner and PermissionInstaller.
  struct Callbacks {
    std::function<size_t(KernelNodeId)> count_requests;
    std::function<bool(KernelNodeId)> is_open_file;
    PermissionInstaller::FileReload reload_file;
  };

  NameCoherence(Filesystem& host_filesystem, FuseDevice& device, Callbacks callbacks);
  ~NameCoherence() override { Stop(); }
  // No further notification starts.
  void Stop();

  Task<> RevokeGroup(InodeId group) override;
  bool MayBeOpenWithoutHandle(InodeId inode) const override {
    return orphans.MayBeOpenWithoutHandle(inode);
  }
  Task<> PruneOrphans(std::vector<InodeId> inodes) override {
    return orphans.PruneOrphans(std::move(inodes));
  }

  // FuseSession calls this as each request arrives.
  void RecordRequest(const RequestHeader& request);
  void ForgetNode(KernelNodeId node, bool is_last);
  // Installs the remote changes of the permissions of open files and directories, until cancelled.
  Task<> PollOpenNodes(std::function<std::vector<KernelNodeId>()> list_open_files);

  Filesystem& filesystem;
  KernelInodeTable& nodes = filesystem.GetKernelInodeTable();
  CreateRetryHandler create_retries{filesystem};
  KernelChannel kernel;
  EntryCache entries{kernel, nodes, [this] { permissions.state().RemoveAppliedChanges(); }};
  ReservedDirectory reserved_directory{filesystem, kernel, entries};
  DirectoryMover moves{filesystem, kernel, entries};
  PathWalkGuard walks;
  PermissionInstaller permissions;
  LinkCountGuard links{filesystem, kernel, entries, moves, permissions};
  RenameGuard renames{filesystem, kernel, entries, links.state()};
  OrphanPruner orphans;
};

}  // namespace hivefs
