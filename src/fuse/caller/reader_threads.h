#pragma once

// Finds the threads that may be between two steps of a read call. The functions may block on the
// inspected threads, so the main loop must not call them.

#include "fuse/caller/caller_inspector.h"

namespace hivefs {

std::optional<ReaderState> ReadReaderState(pid_t thread_id);
// Returns the runnable threads of all other processes, or nullopt if /proc cannot be read.
std::optional<std::vector<pid_t>> ScanRunnableThreads();

}  // namespace hivefs
