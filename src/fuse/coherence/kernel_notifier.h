#pragma once

#include <fuse_lowlevel.h>

#include <map>
#include <mutex>
#include <set>

#include "client/kernel/kernel_cache.h"
#include "fuse/coherence/mount_access.h"
#include "fuse/coherence/reader_tracker.h"

namespace hivefs {

// Sends notifications to the kernel. Those that take kernel locks run on other threads.
// Notifications of one inode are merged, so the queue is bounded by what the kernel caches, and a
// blocked inode occupies one thread only.
class KernelNotifier final : public KernelCache {
 public:
  explicit KernelNotifier(MountAccess& access) : access_(access) {}

  ReaderTracker& readers() { return readers_; }

  // With nullptr, later notifications complete at once.
  void SetSession(fuse_session* session) { session_ = session; }
  // True if no thread uses the session or the mount.
  bool IsIdle() {
    return threads_.GetWorkCount() + page_threads_.GetWorkCount() == 0 && access_.IsIdle();
  }

  void InvalidateAttributes(InodeId inode) override;
  Future<> InvalidatePages(InodeId inode, uint64_t offset, uint64_t length) override {
    return AddJob(inode, {.begin = offset, .end = length == 0 ? INT64_MAX : offset + length});
  }
  Future<> DropPages(InodeId inode, uint64_t offset, uint64_t length) override;
  Future<> WaitForReaders(InodeId inode) override {
    return AddJob(inode, {.waits_for_readers = true});
  }
  Future<> RaiseSize(InodeId inode, uint64_t size) override {
    return AddJob(inode, {.min_size = size});
  }
  Future<uint64_t> GetSize(InodeId inode) override { return access_.GetSize(inode); }
  SizeReload ReloadSize(InodeId inode) override { return access_.ReloadSize(inode); }
  Future<> RequestLockedUpdate(InodeId inode) override { return access_.LockInode(inode); }
  Future<> InvalidateEntries(InodeId directory, std::vector<std::string> names) override {
    return AddJob(directory, {.expired_names = {names.begin(), names.end()}});
  }
  Future<bool> ReloadPermissions(InodeId inode, const Attributes& expected) override {
    return access_.ReloadPermissions(inode, expected);
  }
  Future<> RemoveEntry(InodeId directory, std::string name) override {
    return AddJob(directory, {.removed_names = {std::move(name)}});
  }

 private:
  struct Job {
    uint64_t begin = INT64_MAX;  // The byte range of the pages to drop.
    uint64_t end = 0;
    bool waits_for_readers = false;
    uint64_t min_size = 0;
    std::set<std::string> expired_names;
    std::set<std::string> removed_names;
    std::vector<Promise<>> waiters;
  };

  Future<> AddJob(InodeId inode, Job addition);
  void RunJob(fuse_session* session, InodeId inode);

  MountAccess& access_;
  ReaderTracker readers_;
  fuse_session* session_ = nullptr;
  std::mutex mutex_;
  // Guarded by mutex_. The next job, which may be empty, of each inode that is in threads_.
  std::map<InodeId, Job> jobs_;
  ThreadPool threads_{"fuse-notifier", 2, ThreadPool::StallPolicy::kAddThread};
  ThreadPool page_threads_{"fuse-pages", 16, ThreadPool::StallPolicy::kAddThread};
};

}  // namespace hivefs
