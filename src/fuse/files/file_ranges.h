#pragma once

#include "fuse/files/file_call.h"
#include "fuse/files/file_updater.h"

namespace hivefs {

// FALLOCATE and COPY_FILE_RANGE, which change a range of a file without passing through its pages.
// The kernel writes that range back first, but lets a mapping dirty it again during the request.
class FileRanges {
 public:
  FileRanges(Filesystem& filesystem, KernelFileInodeTable& inodes, FileUpdater& updater)
      : filesystem_(filesystem), inodes_(inodes), updater_(updater) {}

  Task<Status> Allocate(FileCall call, int mode, FileRange range, InterruptFlag interrupt,
                        ChangePreparation prepare);
  // `call` names the destination. After EOPNOTSUPP, the kernel copies through its pages.
  Task<Result<uint64_t>> CopyFileRange(FileCall call, CopyRange copy, InterruptFlag interrupt,
                                       ChangePreparation prepare);
  // Returns false if the kernel may still discard a page that has other bytes than those of a copy.
  Task<bool> WaitForPartialPageCopies(KernelFileInodePointer node);
  static void RecordRelease(KernelFileInode& node, FileHandleId handle) {
    node.copies.partial_page_handles_.erase(handle);
  }

 private:
  Task<> DropChangingPages(KernelFileInodePointer node, FileRange range);
  Task<> FinishRangeChange(KernelFileInodePointer node, pid_t thread_id, FileRange range,
                           bool may_extend);

  Filesystem& filesystem_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
};

}  // namespace hivefs
