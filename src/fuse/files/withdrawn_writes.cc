#include "fuse/files/withdrawn_writes.h"

namespace hivefs {

bool WithdrawnWrites::MayHaveWithdrawnWrite(const FileCall& call) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node || node->withdrawals.checked_gap_count_ == counter_.gap_count()) return false;
  KernelFile& file = node->file;
  const auto found = file.handles().find(call.handle.value);
  return found != file.handles().end() && found->second.WritesPages() &&
         file.HasHandle(&KernelFile::Handle::is_readable) && file.pages().MayExist();
}

Task<> WithdrawnWrites::DropWithdrawnWrite(KernelNodeId id) {
  const KernelFileInodePointer node = inodes_.Find(id);
  if (!node) co_return;
  const uint64_t gap_count = counter_.gap_count();
  co_await updater_.DropPages(node, kWholeFile);
  node->withdrawals.checked_gap_count_ = std::max(node->withdrawals.checked_gap_count_, gap_count);
}

}  // namespace hivefs
