#pragma once

// What /proc shows about a thread that uses the mount.

#include <sys/types.h>

#include "client/filesystem_types.h"
#include "client/kernel/reply_tracker.h"
#include "io/posix_file.h"

namespace hivefs {

ThreadProgress GetThreadProgress(pid_t thread_id);
// True if the thread is in a system call that checks no permission of a regular file.
Task<bool> IsReadingAttributes(pid_t thread_id);
// False if a STATFS request may come from the kernel itself.
Task<bool> IsInStatfs(pid_t thread_id);

// Tells on which processor a thread has last run, without allocating memory. It can wait for a
// thread in execve, so the main loop must not use it.
class ProcessorProbe {
 public:
  int GetProcessor(pid_t thread_id);  // -1 if it is unknown.

 private:
  pid_t thread_id_ = 0;
  FileDescriptor file_;
};

// A path parameter of a system call in progress.
struct PathArgument {
  pid_t thread_id = 0;
  int directory_descriptor = 0;
  uint64_t address = 0;

  // Returns the same path for use in this process, or "". It may wait for a page fault.
  std::string ReadPath() const;
};
// Returns the new name if the thread is in a rename call.
Task<std::optional<PathArgument>> GetRenameTarget(pid_t thread_id);

// True if the thread, which awaits a reply, is in a system call that returns no attributes. The
// kernel sends the same GETATTR for a permission check as for stat(2).
Task<bool> IsCheckingPermissions(pid_t thread_id);
Task<bool> IsInDescriptorStat(pid_t thread_id);

}  // namespace hivefs
