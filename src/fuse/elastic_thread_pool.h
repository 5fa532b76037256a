#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

namespace hivefs {

// Runs system calls that may wait for a kernel lock. A blocked job delays the others only briefly,
// however many are blocked. Threads start on demand and end when idle. Thread-safe.
class ElasticThreadPool {
 public:
  explicit ElasticThreadPool(const char* thread_name) : thread_name_(thread_name) {}
  // Waits for the running jobs, and discards the others.
  ~ElasticThreadPool();

  void Submit(std::function<void()> job);
  size_t GetJobCount();  // Queued or running.
  bool IsIdle() { return GetJobCount() == 0; }

 private:
  // If a job is queued, ensures that a thread waits to run it. The caller holds mutex_.
  void WakeIdleThread();
  void RunThread(std::list<std::jthread>::iterator position);

  const char* const thread_name_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;  // Not started.
  size_t running_count_ = 0;
  std::list<std::jthread> threads_;  // Constant once is_stopping_ is set.
  std::jthread ended_thread_;
  std::chrono::steady_clock::time_point stall_deadline_;
  bool is_stopping_ = false;
};

}  // namespace hivefs
