#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "client/inodes/host_inode.h"
#include "client/kernel/kernel_file_cache.h"

namespace hivefs {

// A host's inodes. Beyond `capacity_bytes` it evicts the least recently used of those that no
// HostInodePointer refers to.
class InodeCache {
 public:
  explicit InodeCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // It learns of each change of content that the cache adopts. nullptr means that there is no
  // kernel.
  void SetKernelFiles(KernelFileCache* files) { kernel_files_ = files; }
  KernelFileCache* kernel_files() const { return kernel_files_; }

  // Returns nullptr if `id` is not cached.
  HostInodePointer Find(InodeId id);
  // A new inode has only its id.
  HostInodePointer FindOrInsert(InodeId id);

  // Merges a view that `read` returned. The result is at least as new as the start of the read;
  // it is nullptr if the read overlapped a release, and must be repeated.
  HostInodePointer AdoptView(LeaseCache::Read& read, InodeView view);
  // Merges the result of this host's request, which started at `start_tick`.
  HostInodePointer AdoptOwnChange(const Inode& state, uint64_t start_tick, bool is_parent);
  // Replaces the state of an unowned inode, unless `state` is older.
  void UpdateState(HostInode& inode, Inode state);
  void ForgetOwnedName(HostInode& file);
  // The uncommitted changes of `file` are lost, so any state from the hive has different bytes.
  void RecordContentLoss(HostInode& file);
  // Those on which the host holds locks, sorted by id.
  std::vector<HostInodePointer> ListLockedInodes() const;

  // Call after the memory use of `inode` has changed.
  void UpdateCharge(HostInode& inode);
  uint64_t capacity_bytes() const { return capacity_bytes_; }
  uint64_t used_bytes() const { return used_bytes_; }

 private:
  void RecordContentChange(HostInode& inode, const Inode& newer);
  void EvictInodes();

  const uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  KernelFileCache* kernel_files_ = nullptr;
  absl::flat_hash_map<InodeId, HostInodePointer> inodes_;
  std::list<InodeId> lru_order_;
};

}  // namespace hivefs
