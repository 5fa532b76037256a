#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "async/future.h"

namespace hivefs {

// Runs callbacks on threads that start on demand and end when idle. Thread-safe. The submitters
// bound the queue, by waiting for their results.
class ThreadPool {
 public:
  // `thread_name` has at most 15 bytes.
  ThreadPool(std::string thread_name, size_t max_thread_count)
      : thread_name_(std::move(thread_name)), max_thread_count_(max_thread_count) {}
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

 private:
  struct Worker {
    std::thread thread;
    std::condition_variable wakeup;
    bool is_idle = false;
    bool has_exited = false;
  };

  void StartWorker();
  void RunWorker(Worker& worker);

  const std::string thread_name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::deque<Callback> queue_;
  std::list<Worker> workers_;
  // A stack, so that a light load stays on few threads and the others end.
  std::vector<Worker*> idle_workers_;
  bool is_stopping_ = false;
};

}  // namespace hivefs
