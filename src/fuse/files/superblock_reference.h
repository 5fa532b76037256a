#pragma once

#include <future>

#include "async/task_scope.h"
#include "fuse/files/kernel_file_inode.h"
#include "fuse/transport/fuse_device.h"

namespace hivefs {

// Before Linux 6.16, a queued writeback does not keep the mount busy, and the end of the superblock
// discards it. So the mount references the superblock until each handle that permits a writable
// mapping has had its RELEASE request, which follows the writebacks. An unmount still succeeds at
// once, and the connection ends after those requests.
class SuperblockReference {
 public:
  SuperblockReference(FuseDevice& device, const KernelFileInodeTable& inodes,
                      const DirectIoMode& mode)
      : device_(device), inodes_(inodes), mode_(mode) {}

  // Runs `handler` of an OPEN or CREATE request, with the reference if `open_flags` need it.
  Task<Status> RunOpen(int open_flags, Task<Status> handler);
  // Drops the reference, and takes no further one.
  void Stop();

 private:
  Task<Status> RunMappableOpen(Task<Status> handler);
  Task<> HoldUntilUnused();

  FuseDevice& device_;
  const KernelFileInodeTable& inodes_;
  const DirectIoMode& mode_;
  bool is_stopped_ = false;
  uint32_t open_request_count_ = 0;
  std::optional<std::promise<void>> release_;  // Its destruction drops the reference.
  bool is_acquired_ = false;
  Notifier acquired_;
  TaskScope tasks_;
};

}  // namespace hivefs
