#pragma once

#include <fuse_lowlevel.h>

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "client/kernel_cache.h"

namespace hivefs {

// Sends invalidations to the kernel. Those that take kernel locks run on threads that start on
// demand. Invalidations of one inode are merged, so the queue is bounded by what the kernel caches,
// and a blocked inode occupies one thread only.
class KernelNotifier final : public KernelCache {
 public:
  ~KernelNotifier() override;

  // With nullptr, later invalidations complete at once.
  void SetSession(fuse_session* session) { session_ = session; }
  // True if no thread uses the session.
  bool IsIdle();

  void InvalidateAttributes(InodeId inode) override;
  Future<> InvalidatePages(InodeId inode, uint64_t offset, uint64_t length) override {
    return AddJob(inode, offset, length == 0 ? INT64_MAX : offset + length, {});
  }
  Future<> InvalidateEntries(InodeId directory, std::vector<std::string> names) override {
    return AddJob(directory, INT64_MAX, 0, std::move(names));
  }
  Future<> RemoveEntry(InodeId directory, std::string name) override {
    return AddJob(directory, INT64_MAX, 0, {std::move(name)}, /*removes_names=*/true);
  }

 private:
  struct Job {
    fuse_session* session = nullptr;
    uint64_t begin = INT64_MAX;  // The byte range of the pages to drop.
    uint64_t end = 0;
    std::set<std::string> expired_names;
    std::set<std::string> removed_names;
    std::vector<Promise<>> waiters;
  };

  Future<> AddJob(InodeId inode, uint64_t begin, uint64_t end, std::vector<std::string> names,
                  bool removes_names = false);
  // If a job is ready, ensures that a thread waits to run it. The caller holds mutex_.
  void WakeIdleThread();
  void RunThread();

  fuse_session* session_ = nullptr;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  std::map<InodeId, Job> jobs_;  // Not started.
  std::set<InodeId> running_;
  std::deque<InodeId> ready_;         // The keys of jobs_ that are not in running_.
  std::vector<std::thread> threads_;  // Constant once is_stopping_ is set.
  std::chrono::steady_clock::time_point stall_deadline_;
  bool is_stopping_ = false;
};

}  // namespace hivefs
