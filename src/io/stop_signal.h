#pragma once

#include <vector>

#include "async/task_scope.h"

namespace hivefs {

// While it exists, SIGTERM and SIGINT are delivered to the current Linux loop and do not end the
// process. At most one exists at a time.
class StopSignalHandler {
 public:
  StopSignalHandler();
  ~StopSignalHandler();

  // Returns the number of the next signal.
  Future<int> WaitForSignal() { return waiters_.emplace_back().GetFuture(); }

 private:
  Task<> DeliverSignals();

  std::vector<Promise<int>> waiters_;
  TaskScope tasks_;
};

}  // namespace hivefs
