#pragma once

#include <sys/types.h>

#include <functional>

#include "async/future.h"

namespace hivefs {

// A system call that appends, and that the kernel may have divided into several requests.
struct AppendCall {
  pid_t thread_id = 0;
  uint64_t call_index = 0;                   // The number of the thread's earlier write calls.
  std::function<Future<bool>()> is_running;  // False once the call has returned.
  // These describe the current request.
  bool may_continue = true;
  bool is_confirmed_by_reply = false;  // It has O_DSYNC, and no FSYNC need follow.

  bool operator==(const AppendCall& other) const {
    return thread_id == other.thread_id && call_index == other.call_index;
  }
};

}  // namespace hivefs
