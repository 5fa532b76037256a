#pragma once

#include <string>
#include <vector>

#include "async/future.h"
#include "protocol/inode.h"

namespace hivefs {

// The kernel's names and attributes. Called on the main loop; no method blocks it.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // Expires the cached attributes and ACLs before it returns. It takes no page or inode lock.
  virtual void InvalidateAttributes(InodeId inode) = 0;
  // Expires positive and negative entries, without detaching them if the kernel can do so.
  // Completion may wait for unanswered requests on `directory`.
  virtual Future<> InvalidateEntries(InodeId directory, std::vector<std::string> names) = 0;
  // The same for one entry, which is also detached.
  virtual Future<> RemoveEntry(InodeId directory, std::string name) = 0;
};

}  // namespace hivefs
