#pragma once

#include <vector>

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
  // The kernel opens a FIFO, a device or an O_PATH descriptor without a request.
  virtual bool MayBeOpenWithoutHandle(InodeId inode) const = 0;
  // Removes the unused entries of `orphans` from the kernel, so that MayBeOpenWithoutHandle is true
  // only for those in use.
  virtual Task<> PruneOrphans(std::vector<InodeId> orphans) = 0;
};

}  // namespace hivefs
