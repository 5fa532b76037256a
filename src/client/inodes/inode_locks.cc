#include "client/inodes/inode_locks.h"

#include <algorithm>

namespace hivefs {

Task<> InodeLocks::Guard::LockInodes(std::vector<InodeId> inodes) {
  UnlockInodes();
  while (!TryAddInodes(inodes)) {
    const auto is_locked = [this](InodeId id) { return locks_.unlock_notifiers_.contains(id); };
    co_await locks_.WaitForUnlock(*std::ranges::find_if(inodes, is_locked));
  }
}

bool InodeLocks::Guard::TryAddInodes(const std::vector<InodeId>& inodes) {
  for (const InodeId id : inodes) {
    if (locks_.unlock_notifiers_.contains(id) && std::ranges::count(inodes_, id) == 0) return false;
  }
  for (const InodeId id : inodes) {
    if (locks_.unlock_notifiers_.try_emplace(id).second) inodes_.push_back(id);
  }
  return true;
}

void InodeLocks::Guard::UnlockInodes() {
  for (const InodeId id : inodes_) locks_.unlock_notifiers_.extract(id).mapped().NotifyAll();
  inodes_.clear();
}

Future<> InodeLocks::WaitForUnlock(InodeId inode) {
  const auto found = unlock_notifiers_.find(inode);
  return found == unlock_notifiers_.end() ? MakeReadyFuture(Unit{}) : found->second.Wait();
}

}  // namespace hivefs
