#pragma once

namespace hivefs {

// True if, without FUSE_ASYNC_DIO, io_uring advances the file position of a direct handle. Builds
// of one Linux version differ in that, so child processes test it on a detached FUSE mount. The
// result is false if they cannot. The calling process must have no other thread.
bool ProbeDirectPosition();

}  // namespace hivefs
