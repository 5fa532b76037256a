#include "fuse/elastic_thread_pool.h"

#include <spdlog/spdlog.h>

namespace hivefs {
namespace {

// More jobs run at once only if the last one has not ended within kStallTimeout. There is no upper
// limit: each blocked job waits for the unanswered request of a different application thread.
constexpr size_t kNormalJobCount = 2;
constexpr auto kStallTimeout = std::chrono::milliseconds(10);
constexpr auto kIdleTimeout = std::chrono::seconds(2);

}  // namespace

ElasticThreadPool::~ElasticThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  for (std::jthread& thread : threads_) thread.join();
}

void ElasticThreadPool::Submit(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  WakeIdleThread();
}

size_t ElasticThreadPool::GetJobCount() {
  const std::lock_guard lock(mutex_);
  return jobs_.size() + running_count_;
}

void ElasticThreadPool::WakeIdleThread() {
  if (jobs_.empty() || is_stopping_) return;
  if (threads_.size() == running_count_) {
    const auto position = threads_.emplace(threads_.end());
    try {
      *position = std::jthread([this, position] { RunThread(position); });
    } catch (const std::system_error& error) {
      threads_.erase(position);
      spdlog::warn("cannot start another {} thread: {}", thread_name_, error.what());
    }
  }
  changed_.notify_one();
}

void ElasticThreadPool::RunThread(std::list<std::jthread>::iterator position) {
  pthread_setname_np(pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  while (changed_.wait_for(lock, kIdleTimeout, [this] { return is_stopping_ || !jobs_.empty(); })) {
    if (is_stopping_) return;
    if (running_count_ >= kNormalJobCount && std::chrono::steady_clock::now() < stall_deadline_) {
      const auto deadline = stall_deadline_;
      changed_.wait_until(lock, deadline);
      continue;
    }
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    ++running_count_;
    stall_deadline_ = std::chrono::steady_clock::now() + kStallTimeout;
    WakeIdleThread();
    lock.unlock();
    job();
    lock.lock();
    --running_count_;
    stall_deadline_ = {};  // The next job replaces this one at once.
  }
  ended_thread_ = std::move(*position);  // Joins the thread that ended before this one.
  threads_.erase(position);
}

}  // namespace hivefs
