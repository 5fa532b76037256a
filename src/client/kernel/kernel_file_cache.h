#pragma once

#include "async/task.h"
#include "base/units.h"
#include "client/kernel/kernel_inode_table.h"
#include "protocol/inode.h"

namespace hivefs {

// What a host needs from the kernel's pages and sizes of regular files. Called on the main loop.
class KernelFileCache {
 public:
  virtual ~KernelFileCache() = default;

  // The bytes may have changed without a request of the kernel. With `is_rewritten`, the times or
  // the size show that they have. Returns false if the open handles must keep the old version.
  virtual bool RecordRemoteChange(InodeId inode, uint64_t size, bool is_rewritten) = 0;
  // If a handle may have a writable mapping, drops the pages, gives later opens a new node, and
  // returns true. The pages of the old node then no longer follow the file.
  virtual bool RetireMappedNode(InodeId inode) = 0;
  // Writes back the mapped pages. Returns true at a time when no write call is partly applied.
  virtual Task<bool> FinishWrites(InodeId inode) = 0;
  // Follows the arrival of a request. Waits until the stores that precede an earlier munmap(2) are
  // applied, to `inode` or else to all files.
  virtual Task<> WaitForEarlierWritebacks(std::optional<InodeId> inode) = 0;
  // Like WaitForEarlierWritebacks, without a request. With `includes_dirty_pages`, it also waits
  // for the earlier stores to the mappings that still exist.
  virtual Task<> WaitForQueuedWritebacks(InodeId inode, bool includes_dirty_pages) = 0;
  // True if a request that the kernel has sent before `time` may still be queued behind writes.
  virtual bool MayHaveQueuedRequest(TimePoint time) const = 0;
  // Returns true once the kernel is known to have the mode and the owners of `expected`.
  virtual Task<bool> ReloadPermissions(KernelNodeId id, Attributes expected) = 0;
};

}  // namespace hivefs
