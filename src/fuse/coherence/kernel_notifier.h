#pragma once

#include <fuse_lowlevel.h>

#include <map>
#include <mutex>
#include <set>

#include "client/kernel/kernel_cache.h"
#include "fuse/coherence/mount_access.h"

namespace hivefs {

// Sends notifications to the kernel. Those that take kernel locks run on other threads.
// Notifications of one inode are merged, so the queue is bounded by what the kernel caches, and a
// blocked inode occupies one thread only.
class KernelNotifier final : public KernelCache {
 public:
  explicit KernelNotifier(MountAccess& access) : access_(access) {}

  // With nullptr, later notifications complete at once.
  void SetSession(fuse_session* session) { session_ = session; }
  // True if no thread uses the session or the mount.
  bool IsIdle() { return threads_.GetWorkCount() == 0 && access_.IsIdle(); }

  void InvalidateAttributes(InodeId inode) override;
  Future<> InvalidateEntries(InodeId directory, std::vector<std::string> names) override {
    return AddJob(directory, {.expired_names = {names.begin(), names.end()}});
  }
  Future<> RemoveEntry(InodeId directory, std::string name) override {
    return AddJob(directory, {.removed_names = {std::move(name)}});
  }

 private:
  struct Job {
    std::set<std::string> expired_names;
    std::set<std::string> removed_names;
    std::vector<Promise<>> waiters;
  };

  Future<> AddJob(InodeId inode, Job addition);
  void RunJob(fuse_session* session, InodeId inode);

  MountAccess& access_;
  fuse_session* session_ = nullptr;
  std::mutex mutex_;
  // Guarded by mutex_. The next job, which may be empty, of each inode that is in threads_.
  std::map<InodeId, Job> jobs_;
  ThreadPool threads_{"fuse-notifier", 2, ThreadPool::StallPolicy::kAddThread};
};

}  // namespace hivefs
