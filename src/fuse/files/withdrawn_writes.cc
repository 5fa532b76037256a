#include "fuse/files/withdrawn_writes.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// A drop that no request blocks takes far less.
constexpr Duration kDropTimeout = 200ms;

}  // namespace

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
  // A drop between another write's copy and its request can make `reader_guard_` refuse that write.
  // The inode lock excludes writes. No byte depends on it, so its wait and its hold are bounded.
  std::optional<InodeLockDemand> demand;
  if (reader_guard_.MayHaveSleepingReader(*node)) {
    node->withdrawals.cancellation_time_ =
        GetTime() + FileUpdater::kInodeLockTimeout + kDropTimeout;
    demand.emplace(updater_, node);
    co_await AwaitFor(FileUpdater::kInodeLockTimeout, updater_.WaitForLock(node));
  }
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await SleepFor(FileUpdater::kWriteCallTimeout);
    demand.reset();
  });
  co_await updater_.DropPages(node, kWholeFile);
  node->withdrawals.checked_gap_count_ = std::max(node->withdrawals.checked_gap_count_, gap_count);
}

bool WithdrawnWrites::MayCancelDrop(const KernelFileInode& node) {
  return node.MayBlockDrops() && GetTime() >= node.withdrawals.cancellation_time_;
}

}  // namespace hivefs
