#pragma once

#include <sys/types.h>

#include <string>

namespace hivefs {

// A child process that aborts the FUSE connection if this process is killed and cannot exit.
//
// An invalidation waits uninterruptibly for kernel locks that unanswered requests hold. Unread
// requests end only when all clones of the device are closed, which needs that thread's exit.
class ExitWatchdog {
 public:
  // Call on the main thread, before any other thread exists.
  explicit ExitWatchdog(const std::string& mount_point);
  ExitWatchdog(const ExitWatchdog&) = delete;
  ExitWatchdog& operator=(const ExitWatchdog&) = delete;
  ~ExitWatchdog();

 private:
  pid_t child_id_;
};

}  // namespace hivefs
