#pragma once

// The cached attributes of inodes, and the permission checks that use them.

#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

// The kernel's counters when a request began. With the default, its reply is never too old.
struct RequestStart {
  uint64_t attribute_version = UINT64_MAX;
  uint64_t eviction_count = UINT64_MAX;
};

inline RequestStart GetRequestStart(const Kernel& kernel) {
  return {kernel.attribute_version, kernel.eviction_count};
}

// A timeout starts when the caller applies the reply, and ends at a clock tick.
TimePoint ComputeExpiry(uint64_t seconds, uint32_t nanoseconds);

// Finds or creates the inode of `entry`, counts the lookup, and applies the attributes.
Task<std::shared_ptr<Inode>> ApplyEntry(Kernel& kernel, fuse_entry_out entry, RequestStart start);
// After a write that ends at the offset `end`.
void RecordWrite(Inode& inode, uint64_t end);

// Sends GETATTR if the attributes have expired, or if one in `mask` is invalid. It then returns
// those of the reply, even if the inode discards them.
Task<Result<fuse_attr>> GetAttributes(const Process& process, Inode& inode, uint32_t mask,
                                      const File* file = nullptr);
// No inode has an ACL or file capabilities, but the kernel asks for them.
Task<Status> RequestAbsentXattr(const Process& process, Inode& inode, std::string name);
// `access` has the bits R_OK, W_OK and X_OK.
Task<Status> CheckPermission(const Process& process, Inode& inode, uint32_t access);
// Takes the inode lock.
Task<Status> SetAttributes(const Process& process, Inode& inode, fuse_setattr_in change);
// Sends GETATTR even if the attributes are cached.
Task<Result<fuse_attr>> RefreshAttributes(const Process& process, Inode& inode,
                                          const File* file = nullptr);

}  // namespace hivefs::kernel_model
