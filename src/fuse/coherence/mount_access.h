#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "client/kernel/kernel_cache.h"
#include "io/thread_pool.h"

namespace hivefs {

struct Attributes;
struct PathArgument;

// System calls on this process's own mount, for effects that no FUSE notification has
// (journal/100-kernel-file-size.md). They have no effect if the mount point no longer leads to the
// mount. Their requests may wait for the hive, so callers bound their waits.
class MountAccess {
 public:
  // The REMOVEXATTR request of LockInode has this name.
  static constexpr std::string_view kLockXattrName = "system.hivefs.inode_lock";

  explicit MountAccess(std::string mount_point) : mount_point_(std::move(mount_point)) {}

  static bool IsOwnThread(pid_t thread_id);
  // True for the GETATTR request of ReloadSize.
  static bool IsReloadingSize(pid_t thread_id);
  // Returns the inode if a lookup is one of this class for an inode.
  static std::optional<InodeId> ParseInodeName(pid_t thread_id, const std::string& name);

  // Makes the kernel send a request while it holds the lock of `inode`.
  Future<> LockInode(InodeId inode);
  // Makes the kernel look `inode` up. Returns the size that it then has, or 0 after an error.
  Future<uint64_t> GetSize(InodeId inode);
  KernelFileCache::SizeReload ReloadSize(InodeId inode);
  // Makes the kernel look up each of the nested directories `names`. Returns an errno, or 0.
  Future<int> ResolvePath(std::vector<std::string> names);
  // The same for the path of another process.
  Future<int> ResolvePath(PathArgument path);
  // Like KernelCache::ReloadPermissions.
  Future<bool> ReloadPermissions(InodeId inode, const Attributes& expected);
  // These open `inode`. They do nothing, and return false, while many of them are pending.
  // `step_bytes` is at most the kernel's readahead limit.
  bool StartReadahead(InodeId inode, uint64_t begin, uint64_t end, uint64_t step_bytes);
  bool StartWriteback(InodeId inode, uint64_t begin, uint64_t end);
  bool IsIdle() { return threads_.GetWorkCount() + readahead_threads_.GetWorkCount() == 0; }

 private:
  bool StartFileJob(InodeId inode, std::function<void(int descriptor)> job);
  std::string GetInodePath(InodeId inode) const;

  const std::string mount_point_;
  ThreadPool threads_{"fuse-access", 16, ThreadPool::StallPolicy::kAddThread};
  ThreadPool readahead_threads_{"fuse-readahead", 2, ThreadPool::StallPolicy::kAddThread};
};

}  // namespace hivefs
