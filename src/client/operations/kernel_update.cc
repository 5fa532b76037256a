#include "client/operations/kernel_update.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr Duration kLoweringTimeout = 2s;
constexpr Duration kReaderTrackingDuration = 60s;
constexpr int kMaxReloadCount = 32;

class KernelUpdate {
 public:
  KernelUpdate(KernelGrants& grants, HostInodePointer inode)
      : grants_(grants), inode_(std::move(inode)), kernel_(inode_->kernel) {}

  Task<> Run() {
    const uint64_t page_generation = kernel_.page_generation;
    const uint64_t size_generation = kernel_.size_generation;
    kernel_.min_recent_size = GetSize();
    if (kernel_.applied_page_generation < page_generation) {
      co_await AwaitPageLocks(grants_.files().InvalidatePages(inode_->id(), 0, 0));
      kernel_.applied_page_generation = std::max(kernel_.applied_page_generation, page_generation);
    }
    const bool is_resized = kernel_.applied_size_generation < size_generation;
    if (is_resized) {
      co_await LowerSize();
      if (!std::ranges::all_of(inode_->handles, &OpenFile::is_direct)) {
        kernel_.reader_tracking_deadline = GetTime() + kReaderTrackingDuration;
        co_await AwaitPageLocks(grants_.files().WaitForReaders(inode_->id()));
      }
      co_await WaitForReloads();
      co_await RaiseSize();
    }
    co_await WaitForReloads();
    if (kernel_.is_size_too_high) ++kernel_.size_generation;  // The next update tries again.
    // After a shrink and a growth, the kernel may have kept a size from before both.
    const bool may_have_old_size =
        kernel_.min_recent_size < kernel_.max_old_size && kernel_.max_old_size < GetSize();
    if (!is_resized || may_have_old_size) co_return;
    kernel_.applied_size_generation = size_generation;
    kernel_.is_size_tracked = true;
  }

 private:
  uint64_t GetSize() const { return inode_->state.attributes.size; }

  // `operation` may wait for the pages of delayed reads, which wait for a lower size.
  Task<> AwaitPageLocks(Future<> operation) {
    while (!co_await AwaitFor(kPollInterval, operation)) {
      if (!kernel_.delayed_reads.empty()) co_await LowerSize();
    }
  }

  // A reload zeroes the page at its size some time after it has set that size.
  Task<> WaitForReloads() {
    while (!reloads_.empty()) {
      const Future<> reload = reloads_.back();
      reloads_.pop_back();
      co_await AwaitPageLocks(reload);
    }
  }

  // The kernel sets the size, and then waits for the last page.
  Task<> RaiseSize() {
    const uint64_t size = std::min(kernel_.min_recent_size, GetSize());
    const Future<> raise = grants_.files().RaiseSize(inode_->id(), size);
    kernel_.is_raising_size = true;
    co_await AwaitFor(kLockedPageTimeout, raise);
    kernel_.is_raising_size = false;
    co_await AwaitPageLocks(raise);
    if (size > GetSize()) kernel_.RecordShrink(size);
  }

  Task<> LowerSize() {
    kernel_.is_size_too_high = co_await AwaitFor(kLoweringTimeout, ReloadUntilLowered()) == false;
    kernel_.lowered_size.reset();
    inode_->changed.NotifyAll();
  }

  // Only a reply lowers the size. The kernel may discard each one, and discards all while a
  // truncation or an extending write waits for another host. Returns false in that case.
  Task<bool> ReloadUntilLowered() {
    for (int attempt = 0; inode_->MayHaveHighKernelSize(); ++attempt) {
      const uint32_t shrink_count = kernel_.shrink_count;
      co_await ProbeKernelSize(grants_, inode_);
      // A reload must not raise the size over a padded page.
      if (shrink_count != kernel_.shrink_count || !inode_->MayHaveHighKernelSize()) continue;
      if (attempt >= kMaxReloadCount) co_return false;
      if (std::exchange(kernel_.lowered_size, GetSize()) != GetSize())
        co_await DropLastPage(grants_, inode_);
      const KernelFileCache::SizeReload reload = grants_.files().ReloadSize(inode_->id());
      reloads_.push_back(reload.finished);
      co_await reload.applied;
    }
    co_return true;
  }

  KernelGrants& grants_;
  const HostInodePointer inode_;
  KernelFile& kernel_;
  std::vector<Future<>> reloads_;
};

}  // namespace

Task<> RunKernelUpdate(KernelGrants& grants, HostInodePointer inode) {
  KernelUpdate update(grants, std::move(inode));
  co_await update.Run();
}

// A locked page has no reader.
Task<> DropLastPage(KernelGrants& grants, HostInodePointer inode) {
  const uint64_t size = inode->state.attributes.size;
  const auto locks_page = [&](const auto& read) {
    return read.first <= size && size < read.second;
  };
  if (size % kPageSize == 0) co_return;
  const Future<> drop = grants.files().DropPages(inode->id(), size, 1);
  const TimePoint deadline = GetTime() + kLockedPageTimeout;
  while (std::ranges::none_of(inode->kernel.delayed_reads, locks_page) && GetTime() < deadline) {
    if (co_await AwaitFor(kPollInterval, drop)) break;
  }
}

Task<> ProbeKernelSize(KernelGrants& grants, HostInodePointer inode) {
  KernelFile& kernel = inode->kernel;
  if (kernel.is_raising_size) co_return;
  const uint32_t shrink_count = kernel.shrink_count;
  const uint64_t kernel_size = co_await grants.files().GetSize(inode->id());
  if (shrink_count == kernel.shrink_count) kernel.max_old_size = kernel_size;
}

}  // namespace hivefs
