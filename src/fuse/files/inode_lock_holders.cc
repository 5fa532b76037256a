#include "fuse/files/inode_lock_holders.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// The holder of the inode lock may be waiting for the directory lock of a LOOKUP.
constexpr Duration kRestartedCallTimeout = 1s;

class BlockedLockHolder {
 public:
  explicit BlockedLockHolder(KernelFile& file) : file_(file) { file_.ChangeBlockedHolderCount(1); }
  BlockedLockHolder(const BlockedLockHolder&) = delete;
  BlockedLockHolder& operator=(const BlockedLockHolder&) = delete;
  ~BlockedLockHolder() { file_.ChangeBlockedHolderCount(-1); }

 private:
  KernelFile& file_;
};

// Of the calls that name their handle in a GETATTR, only a seek can have one that reads no pages.
bool IsSeek(const KernelFile& file, FileHandleId handle) {
  const auto found = file.handles().find(handle.value);
  return found != file.handles().end() && !found->second.ReadsPages();
}

}  // namespace

Task<Status> InodeLockHolders::RunUnderInodeLock(FileCall call, Task<Status> handler) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node) co_return co_await handler;
  ++node->locked_change_count;
  const absl::Cleanup end_change = [&] { --node->locked_change_count; };
  std::optional<BlockedLockHolder> holder(node->file);
  const auto watch = call.WatchCancellation([&] { holder.reset(); });
  updater_.RunActions(node);
  const Status status = co_await handler;
  holder.reset();
  co_await FileUpdater::WaitForSizeStore(node);
  co_return status;
}

// An ioctl that sets a file's flags sends OPEN under the inode lock.
Task<Result<bool>> InodeLockHolders::UpdateForOpen(KernelFileInodePointer node, pid_t thread_id) {
  if (node->file.IsCurrent()) co_return true;
  const Promise<Result<bool>> result;
  std::function<void()> on_error_reply;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> { result.SetValue(co_await updater_.Update(node)); });
  scope.Spawn([&]() -> Task<> {
    result.SetValue(co_await WatchLockHolder({node->id, {}, thread_id, &on_error_reply}));
  });
  co_return co_await result.GetFuture();
}

Task<> InodeLockHolders::WaitForGrowthAfterRestart(pid_t thread_id) {
  if (!last_restarted_call_.node || last_restarted_call_.thread_id != thread_id) co_return;
  const KernelFileInodePointer node = inodes_.Find(std::exchange(last_restarted_call_, {}).node);
  if (node) co_await AwaitFor(kRestartedCallTimeout, updater_.Update(node));
}

Task<Status> InodeLockHolders::WatchLockHolder(FileCall call) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  const TimePoint deadline = GetTime() + FileUpdater::kGrowthLockTimeout;
  std::optional<BlockedLockHolder> holder;
  bool is_answered = false;
  const auto watch = call.WatchCancellation([&] {
    is_answered = true;
    holder.reset();
  });
  co_await SleepFor(FileUpdater::kInodeLockTimeout);
  InodeLockUse use = InodeLockUse::kNone;
  if (node && IsSeek(node->file, call.handle)) {
    use = InodeLockUse::kHeld;
  } else if (node) {
    use = co_await updater_.GetInodeLockUse(call.thread_id);
  }
  if (use != InodeLockUse::kNone && !is_answered) {
    if (use == InodeLockUse::kHeld) holder.emplace(node->file);
    node->fill_deadline = GetTime();
    updater_.RunActions(node);
  }
  while (true) {
    if (use == InodeLockUse::kUnknown && node->file.AwaitsLockToGrow()) {
      // An open descriptor may lack another host's recent writes, so a read or a seek can continue.
      const bool is_recent = GetTime() < node->lock_request_time + FileUpdater::kGrowthLockTimeout;
      if (call.handle && is_recent && !node->file.MayLackOwnAppend()) co_return Status();
      if (GetTime() >= deadline) {
        last_restarted_call_ = {.node = call.node, .thread_id = call.thread_id};
        co_return Status::FromErrno(ESTALE, "the caller may hold the lock that the size needs");
      }
    }
    co_await SleepFor(FileUpdater::kInodeLockTimeout);
  }
}

Task<> InodeLockHolders::HoldInodeLock(KernelNodeId id) {
  const KernelFileInodePointer node = inodes_.Find(id);
  if (!node || !node->file.RecordLockAcquired()) co_return;
  updater_.RunActions(node);
  while (node->file.HoldsLock()) co_await node->changed.Wait();
  node->file.pages().ResetWriteRace();  // No write has copied into the pages yet.
}

}  // namespace hivefs
