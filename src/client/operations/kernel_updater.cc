#include "client/operations/kernel_updater.h"

#include "client/inodes/busy_retry.h"

namespace hivefs {
namespace {

constexpr Duration kInterruptCheckInterval = 1s;
// A request does not tell whether it holds the inode lock; that of lseek(SEEK_END) does.
constexpr Duration kInodeLockTimeout = 250ms;
constexpr Duration kUpdateTimeout = 2s;
constexpr Duration kDelayedReadTimeout = 5s;

}  // namespace

Task<> KernelUpdater::UpdateFile(HostInodePointer inode) {
  const KernelFile& kernel = inode->kernel;
  // A write copies into the pages before it sends a request. Under the inode lock, none is between
  // its choice of an offset and its reply.
  const bool needs_lock = !kernel.Includes(kernel.page_generation, kernel.size_generation) &&
                          std::ranges::any_of(inode->handles, &OpenFile::WritesPages);
  return needs_lock ? LockAndUpdateFile(std::move(inode)) : UpdateLockedFile(std::move(inode));
}

Task<> KernelUpdater::LockAndUpdateFile(HostInodePointer inode) {
  const KernelFile& kernel = inode->kernel;
  const uint64_t page_generation = kernel.page_generation;
  const uint64_t size_generation = kernel.size_generation;
  const Future<> update = host_.kernel.files().RequestLockedUpdate(inode->id());
  while (!co_await AwaitFor(kInodeLockTimeout, update)) {
    if (kernel.misplaced_write_time + kInodeLockTimeout < GetTime()) break;
  }
  if (!kernel.Includes(page_generation, size_generation)) co_await UpdateLockedFile(inode);
}

void KernelUpdater::StartUpdate(HostInodePointer inode) {
  if (std::exchange(inode->kernel.is_update_queued, true)) return;
  tasks_.Spawn([this, inode = std::move(inode)]() -> Task<> {
    co_await LockAndUpdateFile(inode);
    inode->kernel.is_update_queued = false;
  });
}

Task<> KernelUpdater::HandleLockedUpdate(HostInodePointer inode) {
  KernelFile& kernel = inode->kernel;
  kernel.is_update_queued = false;
  // The reply to an append at too high an offset has raised the size again.
  for (const OpenFile* file : inode->handles) {
    const uint64_t size = inode->state.attributes.size;
    if (!file->outdated_sizes.empty() && *file->outdated_sizes.rbegin() > size) {
      kernel.RecordSizeChange(*file->outdated_sizes.rbegin(), size);
    }
  }
  co_await UpdateLockedFile(inode);
  if (kernel.HasCurrentSize()) inode->ConfirmKernelSize();
}

Task<> KernelUpdater::UpdateLockedFile(HostInodePointer inode) {
  KernelFile& kernel = inode->kernel;
  const uint64_t page_generation = kernel.page_generation;
  const uint64_t size_generation = kernel.size_generation;
  while (!kernel.Includes(page_generation, size_generation)) {
    if (!std::exchange(kernel.is_updating, true)) {
      tasks_.Spawn([this, inode]() -> Task<> {
        co_await RunKernelUpdate(host_.kernel, inode);
        inode->kernel.is_updating = false;
        inode->changed.NotifyAll();
      });
    }
    if (kernel.is_updating) co_await inode->changed.Wait();
  }
}

// A truncation blocks the writeback of mapped pages, for which an invalidation may wait.
Task<> KernelUpdater::UpdateSizeBeforeReply(HostInodePointer inode) {
  const KernelFile& kernel = inode->kernel;
  if (!kernel.is_updating && (inode->handles.empty() || kernel.HasCurrentSize())) co_return;
  const TimePoint deadline = GetTime() + kUpdateTimeout;
  TaskScope update;
  update.Spawn(UpdateLockedFile(inode));
  // The update may wait for delayed reads, which only the reply can resume.
  while (update.size() > 0 && GetTime() < deadline &&
         !(kernel.is_size_too_high && !kernel.delayed_reads.empty())) {
    co_await AwaitUntil(deadline, inode->changed.Wait());
  }
}

// A sole handle is the caller's, and the drop of its dirty mapped page would wait for the reply.
Task<> KernelUpdater::ProtectReaders(HostInodePointer inode) {
  const auto& handles = inode->handles;
  if (inode->MayHaveHighKernelSize() && !std::ranges::all_of(handles, &OpenFile::is_direct) &&
      (handles.size() > 1 || !inode->HasWritableHandle())) {
    co_await DropLastPage(host_.kernel, inode);
  }
}

Task<Status> KernelUpdater::WaitForLowerSize(HostInodePointer inode, uint64_t begin, uint64_t end) {
  KernelFile& kernel = inode->kernel;
  const auto range = kernel.delayed_reads.emplace_back(begin, end);
  const absl::Cleanup remove_range = [&] {
    kernel.delayed_reads.erase(std::ranges::find(kernel.delayed_reads, range));
  };
  const auto is_lowered = [&] { return !kernel.lowered_size && !inode->MayHaveHighKernelSize(); };
  const TimePoint start_time = GetTime();
  const TimePoint deadline = start_time + kDelayedReadTimeout;
  TaskScope update;
  for (bool has_updated = false; !is_lowered();) {
    // A probe would make the kernel discard the reply that lowers the size.
    if (!kernel.lowered_size) co_await AwaitUntil(deadline, ProbeKernelSize(host_.kernel, inode));
    if (is_lowered()) break;
    const bool is_refused = has_updated && update.size() == 0 && inode->IsSizeRefusedByKernel();
    if (is_refused || GetTime() >= deadline) co_return Status::FromErrno(ESTALE);
    // The reply to this host's truncation lowers the size, unless its caller was killed.
    const bool awaits_truncation = kernel.truncation_size == inode->state.attributes.size &&
                                   GetTime() < start_time + kInodeLockTimeout;
    if (update.size() == 0 && !awaits_truncation) {
      if (kernel.HasCurrentSize()) ++kernel.size_generation;
      update.Spawn(UpdateFile(inode));
      has_updated = true;
    }
    co_await AwaitFor(1ms, inode->changed.Wait());
  }
  co_return Status();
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
                      host_.kernel.files().DropPages(inode->id(), true_offset, 1));
  }
  // A longer range could block on the next request's page.
  co_await AwaitFor(kLockedPageTimeout,
                    host_.kernel.files().DropPages(inode->id(), offset, length));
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
