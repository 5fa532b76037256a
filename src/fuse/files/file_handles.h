#pragma once

#include "fuse/files/file_mappings.h"
#include "fuse/files/file_ranges.h"
#include "fuse/files/file_sizes.h"
#include "fuse/files/position_guard.h"
#include "fuse/files/withdrawn_writes.h"

namespace hivefs {

// Opens, locks and closes the kernel's handles, and decides which ones bypass the page cache. An
// open or a lock returns only after the kernel has all earlier changes of the file.
class FileHandles {
 public:
  // The classes whose state an open or a close affects.
  struct Parts {
    InodeLockHolders& lock_holders;
    FileSizes& sizes;
    FileMappings& mappings;
    FileRanges& ranges;
    WithdrawnWrites& withdrawn_writes;
  };

  FileHandles(Filesystem& filesystem, FuseDevice& device, KernelFileInodeTable& inodes,
              FileUpdater& updater, Parts parts, const DirectIoMode& direct_io_mode)
      : filesystem_(filesystem),
        device_(device),
        inodes_(inodes),
        updater_(updater),
        parts_(parts),
        direct_io_mode_(direct_io_mode) {}

  // Completes an open of the Filesystem, and may change `reply`. CloseHandle must also follow an
  // error.
  Task<Status> AddHandle(KernelNodeId id, OpenReply& reply, int flags, pid_t thread_id);
  Task<> CloseHandle(KernelNodeId id, FileHandleId handle);
  Task<Status> SetLock(FileCall call, Caller caller, FileLock lock, bool wait);

  bool IsDirectHandle(const FileCall& call) const;
  // PositionGuard::AdmitRequest, if the handle needs it with the current `open_flags`.
  Task<Result<bool>> AdmitOffset(FileCall call, FileRange range, int open_flags, bool is_write);
  PositionGuard& positions() { return positions_; }

 private:
  friend class FileReply;

  // A reply to CREATE assigns a size without the inode lock, so the file needs a new node.
  Status PrepareCreatedNode(InodeId inode);
  // AddHandle for an OPEN request, whose node may be mapped or the target of a copy.
  Task<Status> AddOpenedHandle(KernelNodeId id, OpenReply& reply, int flags, pid_t thread_id);

  Filesystem& filesystem_;
  FuseDevice& device_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
  Parts parts_;
  const DirectIoMode& direct_io_mode_;
  PositionGuard positions_{device_.GetCallerInspector()};
};

}  // namespace hivefs
