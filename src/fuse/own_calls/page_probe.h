#pragma once

// Finds whether the kernel has an up-to-date page of one of the mount's own files.

#include "fuse/own_calls/node_access.h"

namespace hivefs {

// The hidden subcommand that calls RunPageProbe with its argument.
inline constexpr const char* kPageProbeCommand = "probe-page";

// Waits if the page is locked and not up to date. Each READ request of `descriptor` must fail.
NodeAccess::PageState ProbePageByReading(int descriptor, off_t offset);

// Waits for no such page, but costs a child process. Only mincore can do that, and it needs a
// mapping. munmap waits for the file's writeback while it holds the lock of its address space,
// which the mount needs to answer that writeback.
NodeAccess::PageState ProbePageByMapping(int descriptor, off_t offset);
// That child. The file is its standard input.
[[noreturn]] void RunPageProbe(off_t offset);

}  // namespace hivefs
