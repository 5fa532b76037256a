#pragma once

#include <sys/types.h>

#include "io/posix_file.h"

namespace hivefs {

// A child process that aborts the FUSE connection if this process is killed and cannot exit.
//
// An invalidation waits uninterruptibly for kernel locks that unanswered requests hold. Unread
// requests end only when all clones of the device are closed, which needs that thread's exit.
class ExitWatchdog {
 public:
  // Call on the main thread, before any other thread exists.
  ExitWatchdog();
  ExitWatchdog(const ExitWatchdog&) = delete;
  ExitWatchdog& operator=(const ExitWatchdog&) = delete;
  ~ExitWatchdog();

  // Call once, just after the mount of `device`. Needs root.
  void SetConnection(dev_t device) const;

 private:
  pid_t child_id_ = -1;
  FileDescriptor socket_;
};

}  // namespace hivefs
