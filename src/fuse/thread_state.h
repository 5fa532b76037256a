#pragma once

// What /proc shows about a thread that uses the mount.

#include <sys/types.h>

#include "client/cache/reply_tracker.h"

namespace hivefs {

// True if a fatal signal is pending for the thread, or is ending it.
bool IsThreadKilled(pid_t thread_id);
bool IsUnmountProgram(pid_t thread_id);
ThreadProgress GetThreadProgress(pid_t thread_id);
// True if the thread, which awaits a reply, is in a system call that returns no attributes. The
// kernel sends the same GETATTR for a permission check as for stat(2).
Task<bool> IsCheckingPermissions(pid_t thread_id);
Task<bool> IsInDescriptorStat(pid_t thread_id);

}  // namespace hivefs
