#include "io/thread_pool.h"

#include <pthread.h>

#include <algorithm>

namespace hivefs {
namespace {

constexpr Duration kIdleTimeout = 2s;

}  // namespace

void ThreadPool::Post(Callback work) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  queue_.push_back(std::move(work));
  if (idle_workers_.empty()) {
    StartWorker();
    return;
  }
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  worker.is_idle = false;
  lock.unlock();
  worker.wakeup.notify_one();
}

void ThreadPool::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Worker& worker : workers_) {
    worker.wakeup.notify_one();
    if (worker.thread.joinable()) worker.thread.join();
  }
}

void ThreadPool::StartWorker() {
  auto worker = std::ranges::find(workers_, true, &Worker::has_exited);
  if (worker != workers_.end()) {
    worker->thread.join();
    worker->has_exited = false;
  } else if (workers_.size() < max_thread_count_) {
    worker = workers_.emplace(workers_.end());
  } else {
    return;
  }
  worker->thread = std::thread([this, worker] { RunWorker(*worker); });
}

void ThreadPool::RunWorker(Worker& worker) {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  cpu_set_t all; memset(&all, 255, sizeof(all)); sched_setaffinity(0, sizeof(all), &all);
  std::unique_lock lock(mutex_);
  while (!worker.is_idle) {
    while (!queue_.empty()) {
      Callback work = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      std::exchange(work, nullptr)();
      lock.lock();
    }
    worker.is_idle = true;
    idle_workers_.push_back(&worker);
    worker.wakeup.wait_for(lock, kIdleTimeout, [&] { return !worker.is_idle || is_stopping_; });
  }
  std::erase(idle_workers_, &worker);
  worker.is_idle = false;
  worker.has_exited = true;
}

}  // namespace hivefs
