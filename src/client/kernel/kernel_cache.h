#pragma once

#include <string>
#include <vector>

#include "async/future.h"
#include "protocol/inode.h"

namespace hivefs {

// The kernel's pages and sizes of regular files. Called on the main loop; no method blocks it. This
// class itself serves a host without a kernel, and does nothing.
class KernelFileCache {
 public:
  struct SizeReload {
    Future<> applied;   // The kernel has applied or discarded the size.
    Future<> finished;  // It has also truncated its pages, for which it locks them.
  };

  virtual ~KernelFileCache() = default;

  // Writes back and drops the cached pages of a byte range; `length` 0 means all later pages.
  // Completion may wait for unanswered reads and writes of the inode.
  virtual Future<> InvalidatePages(InodeId /*inode*/, uint64_t /*offset*/, uint64_t /*length*/) {
    return MakeReadyFuture(Unit{});
  }
  // The same, but it neither waits for the inode's other notifications nor delays them.
  virtual Future<> DropPages(InodeId /*inode*/, uint64_t /*offset*/, uint64_t /*length*/) {
    return MakeReadyFuture(Unit{});
  }
  // Waits until no read can combine a page that InvalidatePages has dropped with a later size.
  virtual Future<> WaitForReaders(InodeId /*inode*/) { return MakeReadyFuture(Unit{}); }
  // Raises the size to at least `size`, after the earlier calls of InvalidatePages.
  virtual Future<> RaiseSize(InodeId /*inode*/, uint64_t /*size*/) {
    return MakeReadyFuture(Unit{});
  }
  virtual Future<uint64_t> GetSize(InodeId /*inode*/) { return MakeReadyFuture(uint64_t{0}); }
  // Causes a call of Filesystem::GetKnownAttributes with `is_size_reload`.
  virtual SizeReload ReloadSize(InodeId /*inode*/) {
    return {MakeReadyFuture(Unit{}), MakeReadyFuture(Unit{})};
  }
  // Causes a call of Filesystem::UpdateLockedFile if it can, and completes after that.
  virtual Future<> RequestLockedUpdate(InodeId /*inode*/) { return MakeReadyFuture(Unit{}); }
  // Causes a call of Filesystem::GetKnownAttributes. Returns true if the kernel then has the mode
  // and the owners of `expected`.
  virtual Future<bool> ReloadPermissions(InodeId /*inode*/, const Attributes& /*expected*/) {
    return MakeReadyFuture(true);
  }
};

// All of the kernel's caches of one mount.
class KernelCache : public KernelFileCache {
 public:
  // Expires the cached attributes and ACLs before it returns. It takes no page or inode lock.
  virtual void InvalidateAttributes(InodeId inode) = 0;
  // Expires positive and negative entries, without detaching them if the kernel can do so.
  // Completion may wait for unanswered requests on `directory`.
  virtual Future<> InvalidateEntries(InodeId directory, std::vector<std::string> names) = 0;
  // The same for one entry, which is also detached.
  virtual Future<> RemoveEntry(InodeId directory, std::string name) = 0;
};

}  // namespace hivefs
