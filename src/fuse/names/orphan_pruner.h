#pragma once

#include "client/kernel/kernel_links.h"
#include "client/kernel/kernel_permissions.h"
#include "fuse/names/directory_mover.h"
#include "fuse/names/reserved_directory.h"

namespace hivefs {

// The kernel opens an O_PATH descriptor without a request, so only a FORGET proves that a removed
// inode is unused. This class removes the cached entries that would delay that FORGET.
class OrphanPruner {
 public:
  OrphanPruner(Filesystem& filesystem, KernelChannel& kernel, DirectoryMover& moves,
               const KernelPermissions& permissions, KernelLinks& links,
               ReservedDirectory& reserved_directory,
               const std::multiset<KernelNodeId>& open_directories,
               std::function<bool(KernelNodeId)> is_open_file)
      : filesystem_(filesystem),
        kernel_(kernel),
        moves_(moves),
        permissions_(permissions),
        links_(links),
        reserved_directory_(reserved_directory),
        open_directories_(open_directories),
        is_open_file_(std::move(is_open_file)) {}

  // These implement the methods of KernelNameCache.
  Task<> PruneOrphans(std::vector<InodeId> orphans);
  bool MayBeOpenWithoutHandle(InodeId inode) const;

 private:
  // Makes the kernel forget each of `orphans` but directories, unless a descriptor or a mount uses
  // it.
  Task<> PruneEntries(const std::vector<InodeId>& orphans);
  bool HasSubdirectory(KernelNodeId node) const {
    return !moves_.directories().ListChildren(node).empty();
  }
  // A cached entry keeps its parent. So this moves each subdirectory that the kernel still has in
  // the removed `directory` to its new parent, or detaches it if it is removed too.
  Task<> RemoveSubdirectories(KernelNodeId directory);
  // An inotify watch also keeps a node, until an entry is pruned while its link count is 0.
  Task<> EndWatches(std::vector<KernelNodeId> nodes);

  Filesystem& filesystem_;
  KernelChannel& kernel_;
  DirectoryMover& moves_;
  const KernelPermissions& permissions_;
  KernelLinks& links_;
  ReservedDirectory& reserved_directory_;
  const KernelInodeTable& nodes_ = filesystem_.GetKernelInodeTable();
  const std::multiset<KernelNodeId>& open_directories_;
  const std::function<bool(KernelNodeId)> is_open_file_;
  std::set<KernelNodeId> visited_directories_;  // The arguments of RemoveSubdirectories.
  bool is_ending_watches_ = false;
  TaskScope tasks_;
};

}  // namespace hivefs
