#pragma once

#include <functional>
#include <list>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "base/status.h"

namespace hivefs {

// Keeps the first error that it is given, and ends the waits that this error makes endless.
class FailureLatch {
 public:
  explicit FailureLatch(std::function<void()> on_failed) : on_failed_(std::move(on_failed)) {}

  // Shows an error that its cause may end, for as long as it exists. It ends no wait.
  class TransientError {
   public:
    TransientError(FailureLatch& latch, const Status& error)
        : errors_(latch.transient_errors_), position_(errors_.insert(errors_.end(), error)) {}
    TransientError(const TransientError&) = delete;
    TransientError& operator=(const TransientError&) = delete;
    ~TransientError() { errors_.erase(position_); }

   private:
    std::list<Status>& errors_;
    const std::list<Status>::iterator position_;
  };

  const Status& status() const { return status_; }
  // The kept error, or else a transient one.
  const Status& GetCurrentError() const {
    return status_.ok() && !transient_errors_.empty() ? transient_errors_.front() : status_;
  }
  void SetError(const Status& error) {
    HIVEFS_CHECK(!error.ok());
    if (!status_.ok()) return;
    status_ = error;
    failed_.NotifyAll();
    on_failed_();
  }

  Task<Status> WaitForError() {
    if (status_.ok()) co_await failed_.Wait();
    co_return status_;
  }
  // Returns the result of `task`, or cancels it and returns the error.
  template <typename T>
  Task<Result<T>> AwaitUnlessFailed(Task<Result<T>> task) {
    const Promise<Result<T>> outcome;
    TaskScope waits;
    waits.Spawn([&]() -> Task<> { outcome.SetValue(co_await task); });
    waits.Spawn([&]() -> Task<> { outcome.SetValue(co_await WaitForError()); });
    co_return co_await outcome.GetFuture();
  }

 private:
  const std::function<void()> on_failed_;
  Status status_;
  std::list<Status> transient_errors_;
  Notifier failed_;
};

}  // namespace hivefs
