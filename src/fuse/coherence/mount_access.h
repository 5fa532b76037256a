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
  explicit MountAccess(std::string mount_point) : mount_point_(std::move(mount_point)) {}

  static bool IsOwnThread(pid_t thread_id);
  // Makes the kernel look up each of the nested directories `names`. Returns an errno, or 0.
  Future<int> ResolvePath(std::vector<std::string> names);
  // The same for the path of another process.
  Future<int> ResolvePath(PathArgument path);
  bool IsIdle() { return threads_.GetWorkCount() == 0; }

 private:
  const std::string mount_point_;
  ThreadPool threads_{"fuse-access", 16, ThreadPool::StallPolicy::kAddThread};
};

}  // namespace hivefs
