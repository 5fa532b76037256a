#include "fuse/files/writeback_errors.h"

namespace hivefs {

void WritebackErrors::RecordError(const KernelFileInode& node, const Status& error) {
  unreported_errors_[node.id] = error;
  for (const auto& [id, handle] : node.file.handles()) {
    if (handle.MayDirtyPages()) handle_errors_[FileHandleId{id}] = error;
  }
}

Status WritebackErrors::ReportToClose(KernelNodeId node, FileHandleId handle) {
  const auto found = handle_errors_.find(handle);
  if (found == handle_errors_.end()) return {};
  unreported_errors_.erase(node);
  return found->second;
}

Status WritebackErrors::ReportToSync(KernelNodeId node, FileHandleId handle) {
  const auto node_error = unreported_errors_.extract(node);
  if (const auto handle_error = handle_errors_.extract(handle)) return handle_error.mapped();
  return node_error ? node_error.mapped() : Status();
}

}  // namespace hivefs
