#pragma once

// Finds the threads that may be between two steps of a read call. The functions may block on the
// inspected threads, so the main loop must not call them.

#include "fuse/caller/caller_inspector.h"

namespace hivefs {

std::optional<ReaderState> ReadReaderState(pid_t thread_id);
// See CallerInspector::FindPageWait.
std::optional<uint64_t> ReadPageWait(pid_t thread_id, InodeId inode);
// See CallerInspector::MayReaderSleepWithPages. This function does not block.
bool DoesKernelSleepWithPages();
// Returns the threads of all other processes that are runnable or sleep uninterruptibly, as they do
// on a page. The result is nullopt if /proc cannot be read.
std::optional<std::vector<pid_t>> ScanRunnableThreads();

}  // namespace hivefs
