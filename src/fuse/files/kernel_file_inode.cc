#include "fuse/files/kernel_file_inode.h"

namespace hivefs {

bool KernelFileInodeTable::Add(KernelNodeId node, uint64_t size) {
  return summaries_.try_emplace(node, KernelFile::Summary{size}).second &&
         !active_nodes_.contains(node);
}

KernelFileInodePointer KernelFileInodeTable::Find(KernelNodeId node) {
  if (const auto active = active_nodes_.find(node); active != active_nodes_.end()) {
    return active->second.lock();
  }
  const auto summary = summaries_.find(node);
  if (summary == summaries_.end()) return nullptr;
  KernelFileInodePointer created(
      new KernelFileInode{node, table_.GetInode(node), KernelFile(summary->second)},
      [this](KernelFileInode* unused) { Deactivate(*std::unique_ptr<KernelFileInode>(unused)); });
  active_nodes_.emplace(node, created);
  return created;
}

KernelFileInode* KernelFileInodeTable::FindOpen(KernelNodeId node) const {
  const auto found = open_inodes_.find(node);
  return found != open_inodes_.end() ? found->second.get() : nullptr;
}

void KernelFileInodeTable::Deactivate(const KernelFileInode& node) {
  active_nodes_.erase(node.id);
  const auto summary = summaries_.find(node.id);
  if (summary == summaries_.end()) return;
  summary->second = node.file.Summarize();
  // Nothing can lower the size of this node, but a new one starts with the true size.
  const bool is_too_long = node.file.kernel_size().max() > node.file.size();
  if (node.is_unreachable && is_too_long && !table_.IsRetired(node.id)) table_.Retire(node.inode);
}

}  // namespace hivefs
