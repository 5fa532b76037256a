#pragma once

// The steps that change the kernel's size of a file, in an order that shows no reader a zero that
// was never written (journal/104-reads-during-truncation.md).

#include "client/inodes/host_inode.h"

namespace hivefs {

inline constexpr uint64_t kPageSize = 4096;
// A cached write keeps a partly written page locked, so it waits no longer for an invalidation.
inline constexpr Duration kLockedPageTimeout = 100ms;

// Applies the page and size generations that `inode` has at the call. Only one may run at a time.
Task<> RunKernelUpdate(KernelGrants& grants, HostInodePointer inode);

// When the kernel lowers its size, it zeroes the rest of the last page, which a reader may be
// copying.
Task<> DropLastPage(KernelGrants& grants, HostInodePointer inode);

// Replaces KernelFile::max_old_size by the kernel's size, unless that may already be outdated.
Task<> ProbeKernelSize(KernelGrants& grants, HostInodePointer inode);

}  // namespace hivefs
