#pragma once

#include <sys/types.h>

#include "io/posix_file.h"

namespace hivefs {

// Tells on which processor a thread has last run, without allocating memory. It can wait for a
// thread in execve, so the main loop must not use it.
class ProcessorProbe {
 public:
  int GetProcessor(pid_t thread_id);  // -1 if it is unknown.

 private:
  pid_t thread_id_ = 0;
  FileDescriptor file_;
};

}  // namespace hivefs
