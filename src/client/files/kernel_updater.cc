#include "client/files/kernel_updater.h"

#include "client/ownership/busy_retry.h"

namespace hivefs {
namespace {

constexpr Duration kInterruptCheckInterval = 1s;
// A request does not tell whether it holds the inode lock; that of lseek(SEEK_END) does.
constexpr Duration kInodeLockTimeout = 250ms;
constexpr Duration kUpdateTimeout = 2s;
// The kernel never applies the truncation of a killed caller.
constexpr Duration kTruncationTimeout = 5s;
constexpr int kMaxReloadCount = 32;
constexpr uint64_t kPageSize = 4096;

}  // namespace

Task<> KernelUpdater::UpdateFile(HostInodePointer inode) {
  const KernelFile& kernel = inode->kernel;
  const uint64_t page_generation = kernel.page_generation;
  const uint64_t size_generation = kernel.size_generation;
  const auto is_done = [&] { return kernel.Includes(page_generation, size_generation); };
  if (!is_done() && std::ranges::any_of(inode->handles, &OpenFile::WritesPages)) {
    // A write copies into the pages before it sends a request. Under the inode lock, none is
    // between its choice of an offset and its reply.
    const Future<> update = host_.kernel.RequestLockedUpdate(inode->id());
    while (!co_await AwaitFor(kInodeLockTimeout, update)) {
      if (kernel.misplaced_write_time + kInodeLockTimeout < GetTime()) break;
    }
  }
  if (!is_done()) co_await UpdateLockedFile(inode);
}

Task<> KernelUpdater::UpdateLockedFile(HostInodePointer inode) {
  KernelFile& kernel = inode->kernel;
  const uint64_t page_generation = kernel.page_generation;
  const uint64_t size_generation = kernel.size_generation;
  while (!kernel.Includes(page_generation, size_generation)) {
    if (!std::exchange(kernel.is_updating, true)) tasks_.Spawn(RunUpdate(inode));
    if (kernel.is_updating) co_await inode->changed.Wait();
  }
}

// A truncation blocks the writeback of mapped pages, for which an invalidation may wait.
Task<> KernelUpdater::UpdateSizeBeforeReply(HostInodePointer inode) {
  if (inode->kernel.is_updating || (!inode->handles.empty() && !inode->kernel.HasCurrentSize())) {
    co_await AwaitFor(kUpdateTimeout, UpdateLockedFile(inode));
  }
}

Task<> KernelUpdater::WaitForTruncation(HostInodePointer inode) {
  KernelFile& kernel = inode->kernel;
  const uint64_t size = inode->state.attributes.size;
  const TimePoint deadline = GetTime() + kTruncationTimeout;
  ++kernel.size_probe_count;
  while (kernel.truncation_size == size) {
    const auto kernel_size = co_await AwaitUntil(deadline, host_.kernel.ReloadSize(inode->id()));
    if (kernel_size > size && GetTime() < deadline) {
      co_await SleepFor(1ms);
    } else if (kernel.truncation_size == size) {
      kernel.truncation_size.reset();
    }
  }
  --kernel.size_probe_count;
}

Task<> KernelUpdater::RunUpdate(HostInodePointer inode) {
  KernelFile& kernel = inode->kernel;
  const uint64_t page_generation = kernel.page_generation;
  const uint64_t size_generation = kernel.size_generation;
  const uint64_t size = inode->state.attributes.size;
  const bool has_shrunk = std::exchange(kernel.has_shrunk, false);
  if (kernel.applied_page_generation < page_generation) {
    co_await host_.kernel.InvalidatePages(inode->id());
    kernel.applied_page_generation = std::max(kernel.applied_page_generation, page_generation);
  }
  if (kernel.applied_size_generation < size_generation) {
    co_await host_.kernel.RaiseSize(inode->id(), std::min(size, inode->state.attributes.size));
    kernel.raised_size_generation = size_generation;
    if (has_shrunk) {
      kernel.is_size_too_high = co_await AwaitFor(kUpdateTimeout, LowerSize(inode)) == false;
    }
    if (kernel.is_size_too_high) {  // The next update tries again.
      ++kernel.size_generation;
      kernel.has_shrunk = true;
    }
    kernel.applied_size_generation = size_generation;
    kernel.is_size_tracked = true;
  }
  kernel.is_updating = false;
  inode->changed.NotifyAll();
}

// Only a reply lowers the size. The kernel may discard each one, and discards all while a
// truncation or an extending write waits for another host. Returns false in that case.
Task<bool> KernelUpdater::LowerSize(HostInodePointer inode) {
  KernelFile& kernel = inode->kernel;
  for (int attempt = 0; attempt < kMaxReloadCount; ++attempt) {
    const uint64_t kernel_size = co_await host_.kernel.ReloadSize(inode->id());
    if (kernel_size <= inode->state.attributes.size) co_return true;
    if (!kernel.MayApplyReplies()) {
      kernel.has_shrunk = true;  // The next update continues.
      co_return !kernel.is_size_too_high;
    }
  }
  co_return false;
}

// Only a partly written last page that was not cached is harmless. The request keeps that one
// locked, so a wait for it ends by the timeout.
Task<> KernelUpdater::DropMisplacedPages(HostInodePointer inode, uint64_t offset, uint64_t length,
                                         uint64_t true_offset) {
  inode->kernel.misplaced_write_time = GetTime();
  if (!std::exchange(inode->kernel.was_read, false)) {
    const uint64_t unlocked_end = (offset + length) / kPageSize * kPageSize;
    if (unlocked_end < offset + kPageSize) co_return;
    length = unlocked_end - offset;
  } else if (true_offset / kPageSize != (offset + length - 1) / kPageSize) {
    // A concurrent read may have cached the old last page, padded with zeros.
    co_await AwaitFor(kLockedPageTimeout,
                      host_.kernel.InvalidatePages(inode->id(), true_offset, 1));
  }
  // A longer range could block on the next request's page.
  co_await AwaitFor(kLockedPageTimeout, host_.kernel.InvalidatePages(inode->id(), offset, length));
}

Task<> AwaitInvalidation(Task<> invalidation, InterruptFlag interrupt) {
  const Promise<> finished;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await invalidation;
    finished.SetValue();
  });
  while (scope.size() > 0) {
    if (!co_await AwaitFor(kInterruptCheckInterval, finished.GetFuture()) &&
        IsInterrupted(interrupt)) {
      break;
    }
  }
}

}  // namespace hivefs
