#pragma once

#include "fuse/files/file_call.h"
#include "fuse/files/file_updater.h"

namespace hivefs {

// A cached append takes its offset under the inode lock, and copies its bytes there before it sends
// a request. A higher size would expose those bytes. So if the mount cannot get the lock, the size
// rises only while an unanswered request proves that another kind of call holds it.
class InodeLockHolders {
 public:
  InodeLockHolders(KernelFileInodeTable& inodes, FileUpdater& updater)
      : inodes_(inodes), updater_(updater) {}

  // Runs the `handler` of a request whose caller holds the inode lock, and is in no write call.
  Task<Status> RunUnderInodeLock(FileCall call, Task<Status> handler);
  // Runs while a GETATTR request waits for the size, and lets the size rise if the caller holds the
  // inode lock. If that is unknown, it ends once the request must be answered without the size.
  Task<Status> WatchLockHolder(FileCall call);
  // FileUpdater::Update for an OPEN request, whose caller may hold the inode lock.
  Task<Result<bool>> UpdateForOpen(KernelFileInodePointer node, pid_t thread_id);
  // Delays the LOOKUP of a call that WatchLockHolder has restarted with ESTALE. That call would
  // otherwise take the inode lock again before the mount does.
  Task<> WaitForGrowthAfterRestart(pid_t thread_id);
  // Delays the request of NodeAccess::LockNode for as long as the mount needs the lock.
  Task<> HoldInodeLock(KernelNodeId id);

 private:
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
  FileCall last_restarted_call_;
};

}  // namespace hivefs
