#pragma once

#include "async/task.h"
#include "base/ids.h"

namespace hivefs {

// What a host needs from the kernel's names and attributes. Called on the main loop.
class KernelNameCache {
 public:
  virtual ~KernelNameCache() = default;

  // Afterwards, the kernel uses nothing of the cache group or narrow group `group` without a
  // request. No kernel lock delays it for more than some milliseconds.
  virtual Task<> RevokeGroup(InodeId group) = 0;
  // The kernel opens a FIFO or a device without a request.
  virtual bool MayHaveOpenSpecialFile(InodeId inode) const = 0;
};

}  // namespace hivefs
