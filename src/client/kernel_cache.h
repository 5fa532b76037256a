#pragma once

#include <string>
#include <vector>

#include "async/future.h"
#include "protocol/inode.h"

namespace hivefs {

// The kernel's caches of one mount. Called on the main loop; no method blocks it.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // Expires the cached attributes and ACLs before it returns. It takes no page or inode lock.
  virtual void InvalidateAttributes(InodeId inode) = 0;
  // Writes back and drops the cached pages of a byte range; `length` 0 means all later pages.
  // Completion may wait for unanswered reads and writes of the inode.
  virtual Future<> InvalidatePages(InodeId inode, uint64_t offset, uint64_t length) = 0;
  // Raises the kernel's size of a file to at least `size`. Completion waits as above.
  virtual Future<> RaiseSize(InodeId inode, uint64_t size) = 0;
  // Causes a call of Filesystem::GetKnownAttributes, and returns the kernel's size after it.
  virtual Future<uint64_t> ReloadSize(InodeId inode) = 0;
  // Causes a call of Filesystem::UpdateLockedFile if it can, and completes after that.
  virtual Future<> RequestLockedUpdate(InodeId inode) = 0;
  // Causes a call of Filesystem::GetKnownAttributes for a regular file. Returns true if the kernel
  // then has the mode and the owners of `expected`.
  virtual Future<bool> ReloadPermissions(InodeId /*inode*/, const Attributes& /*expected*/) {
    return MakeReadyFuture(true);
  }
  // Expires positive and negative entries, without detaching them if the kernel can do so.
  // Completion may wait for unanswered requests on `directory`.
  virtual Future<> InvalidateEntries(InodeId directory, std::vector<std::string> names) = 0;
  // The same for one entry, which is also detached.
  virtual Future<> RemoveEntry(InodeId directory, std::string name) = 0;
};

}  // namespace hivefs
