// The action kRemovePages. A read call takes its pages first, and the size afterwards. One that has
// a padded page at its invalidation would return the padding once the size has grown. So that page
// is evicted, which proves that no call has it, or else filled in place, as ext4 does.

#include "async/wait.h"
#include "fuse/files/file_updater.h"

namespace hivefs {
namespace {

// A page that is mapped or in a pipe is never evicted.
constexpr int kMaxEvictionCount = 8;
constexpr Duration kFillRetryInterval = 10ms;
constexpr Duration kLockedPageCheckInterval = 50ms;

using Handle = KernelFile::Handle;
using enum NodeAccess::PageState;

std::optional<FileHandleId> FindPageReader(const KernelFile& file) {
  for (const auto& [id, handle] : file.handles()) {
    if (handle.is_open && handle.is_readable) return FileHandleId{id};
  }
  return std::nullopt;
}

// True if the kernel itself may have dropped a page, or marked it as not up to date. The state of
// that page then proves nothing.
bool MayLosePages(const KernelFile& file) {
  return file.HasHandle(&Handle::is_writable) || file.HasHandle(&Handle::is_direct) ||
         file.MayBeTruncatingPages();
}

// A truncation drops the last page anyway, and a fill would overwrite a local writer's bytes.
bool CanKeepLastPage(const KernelFileInode& node) {
  return !MayLosePages(node.file) && !node.has_surplus_pages &&
         node.file.kernel_size().max() <= node.file.size();
}

}  // namespace

Task<> FileUpdater::RemovePages(KernelFileInodePointer node, Action action) {
  KernelFile& file = node->file;
  const bool has_reader = FindPageReader(file).has_value();
  if (has_reader && CanKeepLastPage(*node)) {
    if (co_await RemovePagesUnderReaders(node, action)) co_return;
  }
  // A reader may hold a page of zeros beyond the size, about which the eviction proves nothing.
  const bool may_have_lost_page = MayLosePages(file) || node->has_surplus_pages;
  if (action.range == kWholeFile) node->has_surplus_pages = false;
  node->delays_opens = !has_reader;
  const std::optional<FileRange> page = action.padded_page;
  bool is_evicted = false;
  if (page && page != file.pages().GetInvalidLockedPage()) {
    is_evicted = co_await WaitUntilEvicted(node, *page, true, kMaxEvictionCount) == kNotUpToDate;
  }
  // After a failed write, a page that is still mapped is not up to date, and so appears evicted.
  co_await InvalidateValidPages(node, action.range);
  node->delays_opens = false;
  // A READ reply may have padded the page again, before the invalidation reached it.
  if (is_evicted && !may_have_lost_page && !MayLosePages(file) && !node->has_surplus_pages &&
      !file.pages().padded_page()) {
    readers_.RecordEviction(node->id);
  } else {
    readers_.RecordForcedDrop(*node);
  }
}

Task<> FileUpdater::InvalidateValidPages(KernelFileInodePointer node, FileRange range) {
  const KernelPages& pages = node->file.pages();
  std::vector<FileRange> ranges{range};
  std::optional<FileRange> locked_page = pages.GetInvalidLockedPage();
  if (!locked_page) {
    const Future<int> invalidation = InvalidatePages(*node, ranges);
    for (; !locked_page; locked_page = pages.GetInvalidLockedPage()) {
      if (co_await AwaitFor(kLockedPageCheckInterval, invalidation)) co_return;
    }
    tasks_.Spawn([this, node, invalidation]() -> Task<> {
      ++node->blocked_invalidation_count;
      node->file.pages().BeginDrop();
      co_await invalidation;
      node->file.pages().EndDrop();
      --node->blocked_invalidation_count;
      readers_.RecordForcedDrop(*node);
    });
  }
  ranges = ExcludeRange(ranges, *locked_page);
  co_await InvalidatePages(*node, ranges);
}

Task<bool> FileUpdater::RemovePagesUnderReaders(KernelFileInodePointer node, Action action) {
  const KernelFile& file = node->file;
  // A READ reply may pad this page before the invalidation reaches it.
  const FileRange last_page = GetPageRange(file.size());
  // The size of the preceding removal can reach the kernel during this one.
  const uint64_t max_size = std::max(file.kernel_size().max(), action.size);
  const bool may_have_last_page = last_page.begin < max_size && last_page.Overlaps(action.range);
  std::vector<FileRange> ranges{action.range};
  if (may_have_last_page) ranges = ExcludeRange(ranges, last_page);
  if (action.padded_page) ranges = ExcludeRange(ranges, *action.padded_page);
  co_await InvalidatePages(*node, ranges);
  if (action.padded_page) {
    if (!co_await RefreshPage(node, *action.padded_page)) co_return false;
  }
  if (!may_have_last_page || last_page == action.padded_page) co_return true;
  co_return co_await RefreshPage(node, last_page);
}

Task<bool> FileUpdater::RefreshPage(KernelFileInodePointer node, FileRange page) {
  KernelFile& file = node->file;
  const absl::Cleanup end_wait = [&] { node->awaits_fill = false; };
  std::shared_ptr<PageFill> fill;
  node->fill_deadline = GetTime() + kGrowthLockTimeout;
  while (CanKeepLastPage(*node)) {
    if (fill && fill->is_written) {
      file.pages().AssumePadding(fill->end);
      co_return true;
    }
    if (fill && fill != node->page_fill && !fill->bytes->is_revoked()) break;
    if (GetTime() >= node->fill_deadline) {
      node->RevokeFill(/*shrinks=*/false);
      break;
    }
    if (co_await WaitUntilEvicted(node, page, /*awaits_lock=*/true, /*max_attempt_count=*/1) ==
        kNotUpToDate) {
      if (!CanKeepLastPage(*node)) break;
      if (!file.pages().padded_page()) readers_.RecordEviction(node->id);
      co_return true;
    }
    if (!node->page_fill && !(fill && fill->is_written)) {
      const auto started = co_await StartFill(node, page);
      if (!started.ok()) break;
      fill = *started;
    }
    node->awaits_fill = true;
    const TimePoint deadline = GetTime() + kFillRetryInterval;
    while (node->page_fill && GetTime() < deadline) {
      co_await AwaitUntil(deadline, node->changed.Wait());
    }
    node->changed.NotifyAll();
  }
  co_return false;
}

Task<Result<std::shared_ptr<PageFill>>> FileUpdater::StartFill(KernelFileInodePointer node,
                                                               FileRange page) {
  KernelFile& file = node->file;
  co_await WaitForReaders(*node);
  const std::optional<FileHandleId> handle = FindPageReader(file);
  if (!handle) co_return Status::FromErrno(EBADF);
  const uint64_t change_count = node->change_count;
  const Result<BufferList> data = co_await filesystem_.Read(*handle, page.begin, kKernelPageSize);
  if (change_count != node->change_count || !file.handles().contains(handle->value) ||
      !CanKeepLastPage(*node)) {
    co_return std::shared_ptr<PageFill>();
  }
  const Buffer bytes = JoinBuffers(HIVEFS_CO_TRY(data));
  const uint64_t end = page.begin + bytes.size();
  if (bytes.size() == 0 || end > file.size()) co_return Status::FromErrno(ESTALE);
  const auto fill = node->page_fill = std::make_shared<PageFill>(
      std::make_shared<RevocableBuffer>(std::string_view(bytes.data(), bytes.size())), end);
  file.pages().RecordCachedWrite();
  tasks_.Spawn([this, node, fill, page]() -> Task<> {
    fill->is_written = co_await device_.GetNodeAccess().FillPage(node->id, page.begin, fill->bytes);
    node->page_fill = nullptr;
    RunActions(node);
  });
  co_return fill;
}

}  // namespace hivefs
