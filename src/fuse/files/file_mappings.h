#pragma once

#include "fuse/files/file_call.h"
#include "fuse/files/file_updater.h"
#include "fuse/files/writeback_errors.h"

namespace hivefs {

struct WriteCall;

// A store to a shared mapping sends no request until its page is written back. This class causes
// those writebacks before a request that depends on the stores, and applies them.
class FileMappings {
 public:
  FileMappings(Filesystem& filesystem, KernelFileInodeTable& inodes, FileUpdater& updater)
      : filesystem_(filesystem), inodes_(inodes), updater_(updater) {}

  // Waits until the host has answered the writeback of each earlier store to `range`. The caller of
  // the request may hold the inode lock. Returns false if the mount cannot open its node.
  Task<bool> WriteBackStores(FileCall call, FileRange range);
  // WriteBackStores for a READ request of a direct handle.
  Task<> PrepareDirectRead(KernelNodeId id, FileRange range);
  // WriteBackStores for all open files. It breaks their write leases, and waits until they end.
  Task<Status> WriteBackAllStores();
  // Keeps a later writeback from undoing `change`, which the caller must then apply at once.
  Task<Status> PrepareAttributeChange(FileCall call, AttributeChange change,
                                      InterruptFlag interrupt);
  Task<> UpdateModifyTime(KernelFileInodePointer node);
  Task<Status> ApplyWriteback(WriteCall& write, FileHandleId handle, Buffer data, WriteFlags flags);
  // The job may never see `error`, because munmap and exit report none. So it counts as a loss.
  void RecordFailedWriteback(const KernelFileInode& node, const Status& error);
  WritebackErrors& writeback_errors() { return writeback_errors_; }

  // Returns the handle for an open of NodeAccess::WriteBackRange.
  uint64_t AddBarrierHandle(KernelNodeId id);
  static void RecordRelease(KernelFileInode& node, FileHandleId handle) {
    node.barriers.handles_.erase(handle.value);
  }

 private:
  using WritebackResult = NodeAccess::WritebackResult;

  // `lock_holder` is the waiting thread, if that may hold the inode lock.
  Task<WritebackResult> WriteBackRange(KernelFileInodePointer node, FileRange range,
                                       std::optional<pid_t> lock_holder);
  Task<WritebackResult> WaitForWritebackRequests(KernelFileInodePointer node, FileRange range,
                                                 std::optional<pid_t> lock_holder);

  Filesystem& filesystem_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
  WritebackErrors writeback_errors_;
  uint64_t barrier_count_ = 0;
};

}  // namespace hivefs
