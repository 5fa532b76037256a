#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>

#include "fuse/names/directory_mover.h"

namespace hivefs {

// Delays the GETATTR with which a path walk enters a directory, until the kernel has no outdated
// name there. The removal of a name needs the directory's lock, which the waiting caller may hold.
// So this class also tracks the possible holders of that lock.
class PathWalkGuard {
 public:
  // `count_requests` returns the number of requests on a node whose handlers are running.
  PathWalkGuard(Filesystem& filesystem, KernelChannel& kernel, EntryCache& entries,
                DirectoryMover& moves, std::function<size_t(KernelNodeId)> count_requests)
      : filesystem_(filesystem),
        kernel_(kernel),
        entries_(entries),
        moves_(moves),
        count_requests_(std::move(count_requests)) {}

  void RecordRequest(const RequestHeader& request);
  const std::multiset<KernelNodeId>& open_directories() const { return open_directories_; }

  // After a success, the caller of the GETATTR `request` may use any cached name of its node.
  Task<Status> RemoveOutdatedNames(RequestHeader request);
  // Runs `change` of the entries of `directories`. The kernel's locks only exclude the changes that
  // use the same nodes, and this also excludes those through other nodes of the same inodes.
  Task<Status> ChangeEntries(pid_t thread, std::vector<KernelNodeId> directories,
                             Task<Status> change);
  // Runs `call` for a request whose caller may hold the lock of another directory, as a rename
  // does. While the hive delays `call`, a wait for such a lock is no sign of a deadlock.
  template <typename T>
  Task<T> TrackHiveCall(Task<T> call) {
    const auto position = hive_call_start_times_.insert(hive_call_start_times_.end(), GetTime());
    const absl::Cleanup end_call = [&] { hive_call_start_times_.erase(position); };
    co_return co_await call;
  }

 private:
  using NameVersions = EntryCache::NameVersions;

  void EraseUnusableNames(NameVersions& names, TimePoint now) const;
  Task<Result<NameVersions>> FindOutdatedNames(KernelNodeId directory, NameVersions names);
  Task<Status> WaitUntilUnusable(RequestHeader request, NameVersions names, bool is_unlocked);
  Task<> WaitWhileNotificationsAdvance(KernelNodeId directory);
  bool IsRepeatable(KernelNodeId directory, CallKind kind) const;
  bool IsUnlocked(KernelNodeId directory, pid_t thread) const;
  void SetUnlocked(KernelNodeId directory, pid_t thread, bool is_unlocked);

  Filesystem& filesystem_;
  KernelChannel& kernel_;
  EntryCache& entries_;
  DirectoryMover& moves_;
  const KernelInodeTable& nodes_ = filesystem_.GetKernelInodeTable();
  const std::function<size_t(KernelNodeId)> count_requests_;
  std::multimap<InodeId, KernelNodeId> changing_directories_;
  std::multimap<KernelNodeId, pid_t> waiting_threads_;  // The callers of WaitUntilUnusable.
  std::list<TimePoint> hive_call_start_times_;          // Ascending; see TrackHiveCall.
  std::multiset<KernelNodeId> open_directories_;
  Notifier change_finished_;
};

}  // namespace hivefs
