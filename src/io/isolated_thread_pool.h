#pragma once

#include <array>
#include <string>

#include "io/thread_pool.h"

namespace hivefs {

// Runs system calls that can wait uninterruptibly, for this mount's own requests or a disk, and so
// outlast SIGKILL. Each thread has a private descriptor table, so the exit of the other threads
// closes the journal and the device that has received the requests.
//
// A job may use only the descriptors that it opens and the one given to Attach. It may wake only
// the loop that called Attach, and may start only threads of a pool with the same descriptor. Its
// log messages are discarded.
class IsolatedThreadPool {
 public:
  IsolatedThreadPool(std::string thread_name, size_t max_thread_count,
                     ThreadPool::StallPolicy stall_policy = ThreadPool::StallPolicy::kAddThread)
      : threads_(std::move(thread_name), max_thread_count, stall_policy) {}

  // Precedes all jobs. `descriptor` stays open until Stop.
  void Attach(int descriptor);
  // Waits for the jobs, discards later ones, and closes the threads' descriptors.
  void Stop() { threads_.Stop(); }
  size_t GetWorkCount() { return threads_.GetWorkCount(); }

  void Post(Callback job) { threads_.Post(WrapJob(std::move(job))); }
  template <typename Function>
  Future<std::invoke_result_t<Function>> Submit(Function job) {
    return threads_.Submit(WrapJob(std::move(job)));
  }

 private:
  template <typename Function>
  struct IsolatedJob {
    std::invoke_result_t<Function> operator()() {
      pool->IsolateCurrentThread();
      return job();
    }

    const IsolatedThreadPool* pool;
    Function job;
  };

  template <typename Function>
  IsolatedJob<Function> WrapJob(Function job) const {
    return {this, std::move(job)};
  }
  void IsolateCurrentThread() const;

  std::array<int, 2> kept_descriptors_{};
  ThreadPool threads_;
};

}  // namespace hivefs
