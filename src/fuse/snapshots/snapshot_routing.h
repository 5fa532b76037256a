#pragma once

#include <fuse_lowlevel.h>

namespace hivefs {

// Returns the callbacks of a mount that serves the live filesystem, and its snapshots below
// `.snapshots` in the root. That name is not listed, and a real entry takes precedence.
fuse_lowlevel_ops MakeMountOperations();

}  // namespace hivefs
