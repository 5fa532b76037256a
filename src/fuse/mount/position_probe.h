#pragma once

#include "fuse/files/position_guard.h"

namespace hivefs {

// Builds of one Linux version differ in when io_uring advances the file position of a direct
// handle, so child processes test that on a detached FUSE mount. The result is kNever if they
// cannot. The calling process must have no other thread.
PositionAdvance ProbePositionAdvance();

}  // namespace hivefs
