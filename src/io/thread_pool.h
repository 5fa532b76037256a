#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <string>
#include <thread>
#include <vector>

#include "async/future.h"
#include "base/mutex.h"

namespace hivefs {

// Runs callbacks on threads that start on demand and end when idle. Thread-safe. The submitters
// bound the queue, by waiting for their results.
class ThreadPool {
 public:
  // For work that waits for kernel locks: whenever none has started or ended for kStallTimeout, one
  // more callback starts, beyond `max_thread_count`.
  enum class StallPolicy : uint8_t { kWait, kAddThread };

  // `thread_name` has at most 15 bytes.
  ThreadPool(std::string thread_name, size_t max_thread_count,
             StallPolicy stall_policy = StallPolicy::kWait)
      : thread_name_(std::move(thread_name)),
        max_thread_count_(max_thread_count),
        adds_threads_(stall_policy == StallPolicy::kAddThread) {}
  ~ThreadPool() { Stop(); }

  void Post(Callback work);

  // Returns the result of `function` to the calling loop.
  template <typename Function>
  Future<std::invoke_result_t<Function>> Submit(Function function) {
    const Promise<std::invoke_result_t<Function>> promise;
    Post([promise, function = std::move(function)]() mutable {
      // The captures, such as a locked file, are released before the caller resumes.
      auto result = Function(std::move(function))();
      promise.SetValue(std::move(result));
    });
    return promise.GetFuture();
  }

  // Waits for the posted work, and discards later work.
  void Stop();
  size_t GetWorkCount();  // Queued or running.

 private:
  struct Worker {
    std::thread thread;
    std::condition_variable wakeup;
    bool is_idle = false;
    bool has_exited = false;
  };

  static constexpr Duration kStallTimeout = 10ms;

  // Returns the idle worker that the caller has to notify, if any. It releases `mutex_` while it
  // retries the start of a thread without which the queue could stall.
  Worker* ActivateWorker() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool StartWorker() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunWorker(Worker& worker);

  const std::string thread_name_;
  const size_t max_thread_count_;
  const bool adds_threads_;
  Mutex mutex_;
  std::deque<Callback> queue_ ABSL_GUARDED_BY(mutex_);
  std::list<Worker> workers_ ABSL_GUARDED_BY(mutex_);
  // A stack, so that a light load stays on few threads and the others end.
  std::vector<Worker*> idle_workers_ ABSL_GUARDED_BY(mutex_);
  size_t thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::chrono::steady_clock::time_point stall_deadline_ ABSL_GUARDED_BY(mutex_);
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace hivefs
