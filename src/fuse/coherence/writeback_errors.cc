#include "fuse/coherence/writeback_errors.h"

namespace hivefs {

void WritebackErrors::RecordError(FileNode& node, const Status& error) {
  ++node.writeback_error_count;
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

Status WritebackErrors::GetUnreportedError(KernelNodeId node) const {
  const auto found = unreported_errors_.find(node);
  return found != unreported_errors_.end() ? found->second : Status();
}

bool WritebackErrors::HasError(const FileNode& node) const {
  return unreported_errors_.contains(node.id) ||
         std::ranges::any_of(node.file.handles(), [this](const auto& item) {
           return handle_errors_.contains(FileHandleId{item.first});
         });
}

void WritebackErrors::ClearErrors(const FileNode& node) {
  RemoveNode(node.id);
  for (const auto& [id, handle] : node.file.handles()) RemoveHandle(FileHandleId{id});
}

}  // namespace hivefs
