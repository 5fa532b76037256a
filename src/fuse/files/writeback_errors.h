#pragma once

#include <map>

#include "client/inodes/filesystem_types.h"
#include "fuse/files/kernel_file_inode.h"

namespace hivefs {

// Reports the failed writebacks of mapped pages. The kernel would give such an error only to the
// file's first close, even a reader's, and would then omit the FLUSH that ends that caller's locks.
// So its WRITE request succeeds, and FLUSH and FSYNC return the error.
class WritebackErrors {
 public:
  // The request does not tell which handle's mapping has the stores, so each one gets `error`.
  void RecordError(const KernelFileInode& node, const Status& error);
  // For FLUSH. The handle keeps its error, because the close of a duplicate or an inherited
  // descriptor is rarely checked.
  Status ReportToClose(KernelNodeId node, FileHandleId handle);
  // For FSYNC, which clears the error. Any handle gets one that no call has reported yet, because a
  // mapping can outlive its descriptor.
  Status ReportToSync(KernelNodeId node, FileHandleId handle);
  bool HasUnreportedError(KernelNodeId node) const { return unreported_errors_.contains(node); }

  void RemoveHandle(FileHandleId handle) { handle_errors_.erase(handle); }
  void RemoveNode(KernelNodeId node) { unreported_errors_.erase(node); }

 private:
  std::map<FileHandleId, Status> handle_errors_;
  std::map<KernelNodeId, Status> unreported_errors_;
};

}  // namespace hivefs
