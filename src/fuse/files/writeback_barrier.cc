#include "fuse/files/writeback_barrier.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace hivefs {

uint64_t WritebackBarrier::BeginWriteback(KernelNodeId node) {
  last_numbers_[node] = ++last_number_;
  unanswered_.emplace(last_number_, node);
  return last_number_;
}

bool WritebackBarrier::HasRecentWriteback(std::optional<KernelNodeId> node) const {
  return node ? last_numbers_.contains(*node) : !last_numbers_.empty();
}

Task<> WritebackBarrier::WaitForEarlierWritebacks(std::optional<KernelNodeId> node) {
  if (!HasRecentWriteback(node)) co_return;
  co_await tasks_.Submit([this, node] { return WaitForBothCopies(node); });
}

Task<> WritebackBarrier::WaitForQueuedWritebacks(KernelNodeId node, bool includes_dirty_pages) {
  if (!inodes_.MayHaveDirtyPages(node) || !inodes_.FindOpen(node)->file.pages().MayExist())
    co_return;
  if (!includes_dirty_pages && !mode_.CopiesWritebacks()) co_return;
  co_await tasks_.Submit([this, node, includes_dirty_pages]() -> Task<> {
    if (const KernelFileInode* file = inodes_.FindOpen(node); file && includes_dirty_pages)
      co_await updater_.WriteBackRange(*file, kWholeFile, std::nullopt);
    if (mode_.CopiesWritebacks()) co_await ReceiveQueuedRequests();
    if (HasRecentWriteback(node)) co_await WaitForBothCopies(node);
  });
}

// If a page is dirtied during its writeback, the kernel queues a second copy at the first's reply.
Task<> WritebackBarrier::WaitForBothCopies(std::optional<KernelNodeId> node) {
  const uint64_t last_number = last_number_;
  co_await WaitForReplies(node);
  co_await ReceiveQueuedRequests();
  co_await WaitForReplies(node);
  std::erase_if(last_numbers_, [&](const auto& item) {
    return item.first == node.value_or(item.first) && item.second <= last_number;
  });
}

Task<> WritebackBarrier::WaitForReplies(std::optional<KernelNodeId> node) {
  const uint64_t last_number = last_number_;
  const auto is_awaited = [&](const auto& item) {
    return item.first <= last_number && item.second == node.value_or(item.second);
  };
  while (std::ranges::any_of(unanswered_, is_awaited)) co_await answered_.Wait();
}

Task<> WritebackBarrier::ReceiveQueuedRequests() {
  if (!is_stopped_) co_await device_.GetNodeAccess().SendEmptyRequest();
}

// The kernel sends a handle's RELEASE request after the replies to its writebacks.
Status WritebackBarrier::CheckNoneDiscarded() const {
  std::vector<uint64_t> numbers;
  for (const auto& [id, node] : inodes_.open_inodes()) {
    const bool may_have_queued_writeback =
        mode_.CopiesWritebacks() && inodes_.MayHaveDirtyPages(id) && node->file.pages().MayExist();
    if (may_have_queued_writeback || node->writeback_count > 0)
      numbers.push_back(node->inode.value);
  }
  if (numbers.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "the connection ended with the inodes {} still open",
                   fmt::join(numbers, ", "));
}

}  // namespace hivefs
