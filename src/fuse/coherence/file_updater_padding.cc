// The padded last page. A read call takes its pages first, and the size afterwards. One that has
// the padded page at its drop would return the padding once the size has grown. So that page is
// evicted, which proves that no call has it, or else filled in place, as ext4 does. If it must be
// dropped, the size does not grow until its possible readers have closed the file.

#include "async/wait.h"
#include "fuse/coherence/file_updater.h"

namespace hivefs {
namespace {

// A page that is mapped or in a pipe is never evicted.
constexpr int kMaxEvictionCount = 8;
constexpr Duration kFillRetryInterval = 10ms;
constexpr Duration kTruncatedReadTimeout = 100ms;
constexpr Duration kDelayCountInterval = 250ms;

using Handle = KernelFile::Handle;

// False if growth is blocked anyway, or no call can have the page.
bool NeedsProof(const KernelFile& file) {
  return !file.IsShrinking() && file.HasHandle([](const Handle& handle) {
    return handle.IsReader() && !handle.may_have_dropped_page;
  });
}

}  // namespace

Task<> FileUpdater::RemovePages(FileNodePointer node, FileRange range) {
  KernelFile& file = node->file;
  const bool is_in_use = file.HasHandle(&Handle::is_answered) || node->waiting_open_count > 0;
  if (!is_in_use || file.IsShrinking()) {
    const Future<> drop = StartDrop(node, {range});
    co_await drop;
    co_return;
  }
  const FileRange padded = file.GetPaddedRange();
  std::vector<FileRange> ranges = file.ExcludePadding(range);
  if (range == kWholeFile) {
    const FileRange surplus = file.pages().TakePaddingBeyond(file.kernel_size().max());
    if (!surplus.IsEmpty()) ranges.push_back(surplus);
  }
  co_await InvalidatePages(*node, ranges);
  for (uint64_t offset = padded.begin; offset < padded.end; offset += kKernelPageSize) {
    const FileRange page = GetPageRange(offset);
    if (!page.Overlaps(range)) continue;
    if (co_await RefreshPage(node, page)) continue;
    const Future<> drop = StartDrop(node, {{offset, padded.end}});
    co_await drop;
    break;
  }
}

Task<bool> FileUpdater::RefreshPage(FileNodePointer node, FileRange page) {
  KernelFile& file = node->file;
  const absl::Cleanup end_wait = [&] {
    file.SetAwaitsFill(false);
    node->RevokeFill(/*shrinks=*/false);
  };
  std::shared_ptr<PageFill> fill;
  while (NeedsProof(file)) {
    if (fill && fill != node->page_fill) {
      if (fill->is_written) co_return true;
      if (!fill->bytes->is_revoked()) break;
    }
    // That request's caller holds the inode lock.
    if (node->uncached_change_count > 0) break;
    if (!(fill && fill->is_written)) {
      if (co_await EvictPadding(node, page, /*awaits_lock=*/true, /*max_attempt_count=*/1)) {
        co_return true;
      }
    }
    if (!node->page_fill && !(fill && fill->is_written)) {
      const auto started = co_await StartFill(node, page);
      if (!started.ok()) break;
      fill = *started;
    }
    file.SetAwaitsFill(true);
    RunActions(node);
    const TimePoint deadline = GetTime() + kFillRetryInterval;
    while (node->page_fill && GetTime() < deadline) {
      co_await AwaitUntil(deadline, node->changed.Wait());
    }
  }
  if (!NeedsProof(file)) co_return false;
  co_return co_await EvictPadding(node, page, /*awaits_lock=*/true, kMaxEvictionCount);
}

Task<Result<std::shared_ptr<PageFill>>> FileUpdater::StartFill(FileNodePointer node,
                                                               FileRange page) {
  KernelFile& file = node->file;
  const FileHandleId handle{file.FindReader()};
  const uint64_t change_count = node->change_count;
  const Result<BufferList> data = co_await filesystem_.Read(handle, page.begin, kKernelPageSize);
  if (change_count != node->change_count || !file.handles().contains(handle.value)) {
    co_return std::shared_ptr<PageFill>();
  }
  const Buffer bytes = JoinBuffers(HIVEFS_CO_TRY(data));
  const uint64_t end = page.begin + bytes.size();
  if (bytes.size() == 0 || end > file.size() || file.IsGrowthBlocked() || file.IsShrinking()) {
    co_return Status::FromErrno(ESTALE);
  }
  const auto fill = node->page_fill = std::make_shared<PageFill>(
      std::make_shared<RevocableBuffer>(std::string_view(bytes.data(), bytes.size())),
      FileRange{page.begin, end});
  file.pages().RecordCachedWrite();
  tasks_.Spawn(RunFill(node, fill));
  co_return fill;
}

// The writeback of an earlier store revokes the fill. That of a concurrent one is refused.
Task<> FileUpdater::RunFill(FileNodePointer node, std::shared_ptr<PageFill> fill) {
  co_await SyncPages(node);
  fill->is_started = true;
  if (!fill->bytes->is_revoked()) {
    co_await device_.GetNodeAccess().FillPage(node->id, fill->range.begin, fill->bytes);
  }
  if (fill->is_written) co_await SyncPages(node);
  node->page_fill = nullptr;
  RunActions(node);
}

Task<bool> FileUpdater::EvictPadding(FileNodePointer node, FileRange range, bool awaits_lock,
                                     int max_attempt_count) {
  const uint64_t version = node->file.pages().padding_version();
  for (uint64_t offset = range.begin; offset < range.end; offset += kKernelPageSize) {
    if (!co_await WaitUntilEvicted(node, GetPageRange(offset), awaits_lock, max_attempt_count)) {
      co_return false;
    }
  }
  if (node->failed_write_count > 0) co_return false;
  // A reader's page is not up to date either, until its thread has applied the reply.
  if (!awaits_lock && node->file.pages().partly_written_page() != range) co_return false;
  node->file.pages().RemovePadding(range, version);
  co_return true;
}

void FileUpdater::ScheduleEviction(const FileNodePointer& node) {
  const auto needs_eviction = [node] {
    return node->MayAppendAtOldSize() && !node->file.GetPaddedRange().IsEmpty();
  };
  if (is_stopped_ || !needs_eviction() || std::exchange(node->is_evicting, true)) return;
  tasks_.Spawn([this, node, needs_eviction]() -> Task<> {
    std::optional<InodeLockDemand> demand;
    if (node->file.HoldsLock()) demand.emplace(*this, node);
    const KernelPages& pages = node->file.pages();
    for (std::optional<uint64_t> version; version != pages.padding_version() && needs_eviction();) {
      version = pages.padding_version();
      co_await EvictPadding(node, node->file.GetPaddedRange(), true, kMaxEvictionCount);
    }
    node->is_evicting = false;
    node->changed.NotifyAll();
  });
}

Task<> FileUpdater::ReleasePadding(FileNodePointer node, FileRange cached_write) {
  KernelFile& file = node->file;
  const FileRange padded = file.GetPaddedRange();
  if (padded.IsEmpty()) co_return;
  if (!cached_write.Overlaps(padded)) {
    if (NeedsProof(file)) {
      if (co_await EvictPadding(node, padded, /*awaits_lock=*/true, kMaxEvictionCount)) co_return;
    }
    co_return co_await DropPages(node, padded);
  }
  // The write prevents an eviction, but no read call has a page that is not up to date.
  if (NeedsProof(file) && !file.MayHaveReplacedPadding()) {
    if (co_await EvictPadding(node, padded, /*awaits_lock=*/false, /*max_attempt_count=*/1)) {
      co_return;
    }
  }
  const std::vector<FileRange> ranges{padded};
  co_await DropWrittenPages(node, cached_write, ranges);
}

Task<Status> FileUpdater::PrepareGrowth(FileNodePointer node, FileRange cached_write,
                                        bool is_padding_outdated) {
  KernelFile& file = node->file;
  if (file.IsShrinking() || !(is_padding_outdated || file.IsGrowthBlocked())) co_return Status();
  ++node->growth_wait_count;
  const absl::Cleanup end_wait = [&] {
    --node->growth_wait_count;
    node->changed.NotifyAll();
  };
  const TimePoint deadline = GetTime() + kBlockedGrowthTimeout;
  while (true) {
    const uint64_t version = file.pages().padding_version();
    if (is_padding_outdated) co_await ReleasePadding(node, cached_write);
    while (file.IsGrowthBlocked() && GetTime() < deadline) co_await WaitForReaders(node, deadline);
    const bool is_padded_again = is_padding_outdated && version != file.pages().padding_version();
    if (!file.IsGrowthBlocked() && !is_padded_again) co_return Status();
    if (GetTime() >= deadline) break;
  }
  // Before Linux 6.16, a reader's close waits for the inode lock, so a repeated call may succeed.
  CountGrowthDelay();
  const bool may_succeed = node->GetBlockedTime() < 2 * kBlockedGrowthTimeout;
  co_return Status::FromErrno(may_succeed ? EINTR : ESTALE, "a reader may have an old last page");
}

// A truncation and a regrowth give a descheduled reader zeros on any filesystem. A READ reply makes
// that far more likely, since its thread sleeps with the page. This wait is no proof, and only
// lowers the probability.
Task<> FileUpdater::WaitForTruncatedReads(FileNodePointer node) {
  const TimePoint deadline = node->truncated_read_time + kTruncatedReadTimeout;
  while (!node->truncated_reader_ids.empty() && GetTime() < deadline) {
    co_await AwaitUntil(deadline, node->changed.Wait());
  }
  node->truncated_reader_ids.clear();
}

Task<> FileUpdater::WaitForReaders(FileNodePointer node, TimePoint deadline) {
  if (!node->blocked_since) node->blocked_since = GetTime();
  CountGrowthDelay();
  co_await AwaitUntil(std::min(deadline, GetTime() + kDelayCountInterval), node->changed.Wait());
  CountGrowthDelay();
}

}  // namespace hivefs
