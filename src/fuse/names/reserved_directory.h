#pragma once

#include "client/filesystem.h"
#include "fuse/names/entry_cache.h"

namespace hivefs {

// Tracks the kernel's entries of, and in, the directory through which NodeAccess reaches files.
class ReservedDirectory {
 public:
  ReservedDirectory(Filesystem& filesystem, KernelChannel& kernel, EntryCache& entries)
      : filesystem_(filesystem), kernel_(kernel), entries_(entries) {}

  // Makes the kernel cache the directory's entry. The lookup of an uncached name needs the root's
  // lock, which a caller that waits for NodeAccess may hold. But that caller checks the root's
  // permissions before it takes the lock, so each GETATTR of the root calls this.
  Task<Status> CacheOwnEntry();
  void RecordEntry(KernelNodeId node, std::string name) { names_[node].insert(std::move(name)); }
  // Returns the notifications that remove the entries of `node`, and forgets those entries.
  std::vector<FuseNotification> TakeEntries(KernelNodeId node);
  void ForgetNode(KernelNodeId node);

 private:
  Filesystem& filesystem_;
  KernelChannel& kernel_;
  EntryCache& entries_;
  absl::flat_hash_map<KernelNodeId, std::set<std::string>> names_;
  bool is_cached_ = false;
  TimePoint lookup_deadline_;  // Set while the directory's lookup is running.
  Notifier lookup_finished_;
  TaskScope tasks_;
};

}  // namespace hivefs
