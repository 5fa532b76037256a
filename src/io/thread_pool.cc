#include "io/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <system_error>

namespace hivefs {
namespace {

constexpr Duration kIdleTimeout = 2s;
// The idle threads of other pools end meanwhile.
constexpr Duration kStartTimeout = 5s;
constexpr Duration kStartRetryDelay = 10ms;

}  // namespace

void ThreadPool::Post(Callback work) {
  MutexLock lock(mutex_);
  if (is_stopping_) return;
  queue_.push_back(std::move(work));
  Worker* worker = ActivateWorker();
  lock.Unlock();
  if (worker != nullptr) worker->wakeup.notify_one();
}

size_t ThreadPool::GetWorkCount() {
  const MutexLock lock(mutex_);
  return queue_.size() + running_count_;
}

ThreadPool::Worker* ThreadPool::ActivateWorker() {
  for (Duration waited = 0s; idle_workers_.empty(); waited += kStartRetryDelay) {
    const bool needs_thread = thread_count_ == (adds_threads_ ? running_count_ : 0);
    if (!needs_thread && thread_count_ >= max_thread_count_) return nullptr;
    if (StartWorker() || !needs_thread) return nullptr;
    // The queued work might never run, and callers would hang in the kernel.
    HIVEFS_CHECK(waited < kStartTimeout,
                 "cannot start a thread of pool {}; raise TasksMax, pids.max or RLIMIT_NPROC",
                 thread_name_);
    mutex_.Unlock();
    std::this_thread::sleep_for(kStartRetryDelay);
    mutex_.Lock();
    if (is_stopping_ || queue_.empty()) return nullptr;
  }
  Worker* worker = idle_workers_.back();
  idle_workers_.pop_back();
  worker->is_idle = false;
  return worker;
}

void ThreadPool::Stop() {
  MutexLock lock(mutex_);
  is_stopping_ = true;
  std::vector<Worker*> workers;  // No further one starts.
  for (Worker& worker : workers_) workers.push_back(&worker);
  lock.Unlock();
  for (Worker* worker : workers) {
    worker->wakeup.notify_one();
    if (worker->thread.joinable()) worker->thread.join();
  }
}

bool ThreadPool::StartWorker() {
  auto worker = std::ranges::find(workers_, true, &Worker::has_exited);
  if (worker != workers_.end()) {
    if (worker->thread.joinable()) worker->thread.join();
  } else {
    worker = workers_.emplace(workers_.end());
  }
  try {
    worker->thread = std::thread([this, worker] { RunWorker(*worker); });
  } catch (const std::system_error&) {
    worker->has_exited = true;
    return false;
  }
  worker->has_exited = false;
  ++thread_count_;
  return true;
}

void ThreadPool::RunWorker(Worker& worker) {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  MutexLock lock(mutex_);
  while (!worker.is_idle) {
    while (!queue_.empty()) {
      if (const auto deadline = stall_deadline_;
          running_count_ >= max_thread_count_ && std::chrono::steady_clock::now() < deadline) {
        mutex_.WaitUntil(worker.wakeup, deadline);
        continue;
      }
      Callback work = std::move(queue_.front());
      queue_.pop_front();
      ++running_count_;
      Worker* next_worker = nullptr;
      if (adds_threads_) {
        stall_deadline_ = std::chrono::steady_clock::now() + kStallTimeout;
        if (!queue_.empty() && !is_stopping_) next_worker = ActivateWorker();
      }
      lock.Unlock();
      if (next_worker != nullptr) next_worker->wakeup.notify_one();
      std::exchange(work, nullptr)();
      lock.Lock();
      --running_count_;
      stall_deadline_ = {};  // The next callback replaces this one at once.
    }
    worker.is_idle = true;
    idle_workers_.push_back(&worker);
    const auto deadline = std::chrono::steady_clock::now() + kIdleTimeout;
    while (worker.is_idle && !is_stopping_ && mutex_.WaitUntil(worker.wakeup, deadline)) {
    }
  }
  std::erase(idle_workers_, &worker);
  worker.is_idle = false;
  worker.has_exited = true;
  --thread_count_;
}

}  // namespace hivefs
