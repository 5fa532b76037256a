#include "fuse/files/superblock_reference.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <algorithm>

#include "async/wait.h"

namespace hivefs {
namespace {

// Successive opens share one reference. The mount's exit follows an unmount within this time.
constexpr Duration kReleaseCheckInterval = 200ms;

}  // namespace

Task<Status> SuperblockReference::RunOpen(int open_flags, Task<Status> handler) {
  if ((open_flags & O_ACCMODE) != O_RDWR || !mode_.CopiesWritebacks()) return handler;
  return RunMappableOpen(std::move(handler));
}

Task<Status> SuperblockReference::RunMappableOpen(Task<Status> handler) {
  ++open_request_count_;
  const absl::Cleanup end_open = [this] { --open_request_count_; };
  if (!release_ && !is_stopped_) tasks_.Spawn(HoldUntilUnused());
  while (release_ && !is_acquired_) co_await acquired_.Wait();
  co_return co_await handler;
}

Task<> SuperblockReference::HoldUntilUnused() {
  is_acquired_ = false;
  co_await device_.GetNodeAccess().RetainSuperblock(release_.emplace().get_future());
  is_acquired_ = true;
  acquired_.NotifyAll();
  const auto is_mappable = [this](const auto& item) {
    return inodes_.MayHaveDirtyPages(item.first);
  };
  do {
    co_await SleepFor(kReleaseCheckInterval);
  } while (open_request_count_ > 0 || std::ranges::any_of(inodes_.open_inodes(), is_mappable));
  release_.reset();
}

void SuperblockReference::Stop() {
  is_stopped_ = true;
  tasks_.CancelAll();
  release_.reset();
}

}  // namespace hivefs
