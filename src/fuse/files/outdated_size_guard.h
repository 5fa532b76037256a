#pragma once

#include "fuse/files/file_call.h"
#include "fuse/files/file_updater.h"

namespace hivefs {

struct WriteCall;

// The kernel sends an append as a write at its own size. After a failed direct write, it truncates
// the file to that size, and ignores the result. If the size is outdated, either request would
// destroy bytes of another host. So it gets EINTR unless /proc shows a plain write or an ftruncate.
class OutdatedSizeGuard {
 public:
  OutdatedSizeGuard(Filesystem& filesystem, FuseDevice& device, KernelFileInodeTable& inodes,
                    FileUpdater& updater)
      : filesystem_(filesystem), device_(device), inodes_(inodes), updater_(updater) {}

  // After a success, the caller must apply the truncation before it suspends.
  Task<Status> AdmitTruncation(FileCall call, uint64_t size, InterruptFlag interrupt);
  // Returns true if `write` belongs at the end of the file, or EINTR if it may be misplaced.
  Task<Result<bool>> IsAppend(WriteCall& write);
  // Updates the kernel's size while the refused caller holds the inode lock, so that its next call
  // is exact.
  Task<> CorrectSize(KernelFileInodePointer node, InterruptFlag interrupt);
  static Task<> DelayRepeatedRefusal(KernelFileInodePointer node, uint64_t offset);
  // `handle` is that of the last write, if the kernel will revert it with a truncation.
  static void SetFailedDirectWriter(KernelFileInode& node, FileHandleId handle) {
    node.refusals.failed_direct_writer_ = handle;
  }

 private:
  Task<bool> IsPlainWrite(WriteCall& write);
  Task<bool> IsFtruncate(FileCall call, KernelFileInodePointer node, uint64_t size);

  Filesystem& filesystem_;
  FuseDevice& device_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
};

}  // namespace hivefs
