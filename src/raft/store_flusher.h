#pragma once

#include "async/semaphore.h"
#include "async/task_scope.h"
#include "io/environment.h"

namespace hivefs {

// Flushes the key-value store, once for all requests that wait together.
class RaftStoreFlusher {
 public:
  RaftStoreFlusher(Environment& environment, KeyValueStore& store)
      : environment_(environment), store_(store) {}

  // Completes when all earlier writes are durable. An error ends the process. Callable on any loop.
  Future<> Flush() {
    return scope_.Submit([this] { return RunFlush(); });
  }

 private:
  Task<> RunFlush() {
    const uint64_t earlier_flush_count = started_flush_count_;
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    if (started_flush_count_ > earlier_flush_count) co_return;
    ++started_flush_count_;
    const Status status = co_await store_.Flush();
    if (status.ok()) co_return;
    environment_.ExitWithError(status.WithContext("cannot flush the key-value store"));
    co_await Promise<>().GetFuture();  // No request may complete before the process ends.
  }

  Environment& environment_;
  KeyValueStore& store_;
  Semaphore mutex_{1};
  uint64_t started_flush_count_ = 0;
  TaskScope scope_;
};

}  // namespace hivefs
