#include "fuse/coherence/file_nodes.h"

namespace hivefs {

bool FileNodes::Add(KernelNodeId node, uint64_t size) {
  return summaries_.try_emplace(node, KernelFile::Summary{size}).second &&
         !active_nodes_.contains(node);
}

FileNodePointer FileNodes::Find(KernelNodeId node) {
  if (const auto active = active_nodes_.find(node); active != active_nodes_.end()) {
    return active->second.lock();
  }
  const auto summary = summaries_.find(node);
  if (summary == summaries_.end()) return nullptr;
  FileNodePointer created(
      new FileNode{node, table_.GetInode(node), KernelFile(summary->second)},
      [this](FileNode* unused) { Deactivate(*std::unique_ptr<FileNode>(unused)); });
  active_nodes_.emplace(node, created);
  return created;
}

void FileNodes::Deactivate(const FileNode& node) {
  active_nodes_.erase(node.id);
  const auto summary = summaries_.find(node.id);
  if (summary == summaries_.end()) return;
  summary->second = node.file.Summarize();
  // Nothing can lower the size of this node, but a new one starts with the true size.
  const bool is_too_long = node.file.kernel_size().max() > node.file.size();
  if (node.is_unreachable && is_too_long && table_.IsCurrent(node.id) &&
      !table_.FindTwin(node.inode)) {
    table_.Retire(node.inode);
  }
}

}  // namespace hivefs
