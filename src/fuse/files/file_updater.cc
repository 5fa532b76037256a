#include "fuse/files/file_updater.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// After this time, a notification or a lookup is probably waiting for a page lock.
constexpr Duration kBlockedCallDelay = 1ms;
constexpr int kMaxLockedPageProbeCount = 16;
// From this count on, growth beside a waiting write needs the inode lock.
constexpr int kMaxBlockedStoreCount = 32;
constexpr Duration kNotificationCheckInterval = 100ms;
// A call of NodeAccess may need the root's lock, whose holder may be waiting for its result.
constexpr Duration kRootLockTimeout = 250ms;
// For the probe of a page that a write may have locked, which no invalidation can replace.
constexpr Duration kLockedPageProbeTimeout = 10s;

Task<> SleepBeforeAttempt(uint32_t attempt_count) {
  if (attempt_count >= 2) co_await SleepFor(1ms * (1 << std::min(attempt_count - 2, 7U)));
}

}  // namespace

void FileUpdater::RunActions(const KernelFileInodePointer& node) {
  if (is_stopped_) return;
  node->file.SetStoreLimitReached(blocked_store_count_ >= kMaxBlockedStoreCount);
  while (const auto action = node->file.TakeAction()) tasks_.Spawn(RunAction(node, *action));
  node->changed.NotifyAll();
}

void FileUpdater::Stop() {
  is_stopped_ = true;
  tasks_.CancelAll();
}

// Another thread drops these pages at an unknown time, so an earlier probe of a reader is void.
Task<> FileUpdater::WaitForReaders(KernelFileInode& node) {
  if (node.has_truncated_reply) readers_.RecordPaddedPage(node.id);
  if (node.has_truncated_reply || node.blocked_invalidation_count > 0) {
    readers_.RecordForcedDrop(node);
  }
  node.has_truncated_reply &= node.file.MayBeTruncatingPages();
  return readers_.Wait(node);
}

void FileUpdater::StartUpdate(const KernelFileInodePointer& node) {
  if (!node->file.IsCurrent()) node->file.RequestUpdate();
  RunActions(node);
}

Task<bool> FileUpdater::Update(KernelFileInodePointer node, TimePoint fill_deadline) {
  KernelFile& file = node->file;
  if (file.IsCurrent()) co_return true;
  const uint64_t ticket = file.RequestUpdate();
  RunActions(node);
  while (!file.IsUpdated(ticket) && !file.IsRefused(ticket)) {
    if (node->awaits_fill && GetTime() >= fill_deadline) break;
    co_await node->changed.Wait();
  }
  co_return file.IsUpdated(ticket);
}

Task<> FileUpdater::UpdatePages(KernelFileInodePointer node) {
  if (node->file.HasCurrentPages()) co_return;
  const uint64_t ticket = node->file.RequestUpdate();
  RunActions(node);
  while (!node->file.HasUpdatedPages(ticket)) co_await node->changed.Wait();
}

Task<bool> FileUpdater::WaitForLock(KernelFileInodePointer node) {
  RunActions(node);
  while (!node->file.HoldsLock() && !node->file.HasLockFailed()) co_await node->changed.Wait();
  co_return node->file.HoldsLock();
}

Task<> FileUpdater::WaitForSizeStore(KernelFileInodePointer node) {
  while (node->file.IsStoringSize() && node->file.HasHandle(&KernelFile::Handle::WritesPages)) {
    co_await node->changed.Wait();
  }
}

bool FileUpdater::HasWaitingChange(const KernelFileInode& node) const {
  if (node.cached_write_count == 0 && node.locked_change_count == 0) return false;
  const Result<FileState> state = filesystem_.GetFileState(node.inode);
  return state.ok() && !state->is_owned;
}

Future<std::optional<Attributes>> FileUpdater::GetKernelAttributes(const KernelFileInode& node,
                                                                   uint32_t mark_count) {
  if (is_stopped_) return MakeReadyFuture(std::optional<Attributes>());
  return device_.GetNodeAccess().GetAttributes(node.id, mark_count);
}

Future<NodeAccess::WritebackResult> FileUpdater::WriteBackRange(const KernelFileInode& node,
                                                                FileRange range,
                                                                std::optional<pid_t> lease_holder) {
  if (is_stopped_) return MakeReadyFuture(NodeAccess::WritebackResult::kFailed);
  return device_.GetNodeAccess().WriteBackRange(node.id, range, lease_holder);
}

Task<> FileUpdater::RunAction(KernelFileInodePointer node, Action action) {
  const TimePoint start_time = GetTime();
  std::optional<uint64_t> observed_size;
  switch (action.kind) {
    case Action::Kind::kRemovePages:
      co_await RemovePages(node, action);
      break;
    case Action::Kind::kRaiseSize:
      co_await RaiseSize(node, action);
      break;
    case Action::Kind::kDropLastPage:
      co_await DropPages(node, GetPaddingRange(action.size));
      break;
    case Action::Kind::kProbeSize:
    case Action::Kind::kLowerSize:
      observed_size = co_await ProbeSize(node, action);
      break;
    case Action::Kind::kBackOff:
      co_await SleepBeforeAttempt(action.attempt_count);
      break;
    case Action::Kind::kLockInode:
      co_await LockInode(node);
      break;
  }
  KernelFile& file = node->file;
  file.CompleteAction(action, observed_size);
  spdlog::trace("node {}: action {} took {} us; size {}, in the kernel {} to {}", node->id,
                static_cast<int>(action.kind), (GetTime() - start_time) / 1us, file.size(),
                file.kernel_size().min(), file.kernel_size().max());
  RunActions(node);
}

Future<int> FileUpdater::InvalidatePages(const KernelFileInode& node,
                                         const std::vector<FileRange>& ranges) {
  std::vector<FuseNotification> notifications;
  notifications.reserve(ranges.size());
  for (const auto [begin, end] : ranges) {
    notifications.push_back(EncodePageInvalidation(node.id.value, begin, end - begin));
  }
  if (notifications.empty()) return MakeReadyFuture(0);
  return device_.SendNotifications(std::move(notifications));
}

Future<> FileUpdater::StartDrop(const KernelFileInodePointer& node, std::vector<FileRange> ranges) {
  const Promise<> finished;
  if (is_stopped_) return finished.GetFuture();
  tasks_.Spawn([this, node, finished, ranges = std::move(ranges)]() -> Task<> {
    FileRange covered_range;
    for (const FileRange range : ranges) covered_range.Include(GetCoveredPages(range));
    node->file.pages().BeginDrop(covered_range);
    readers_.RecordForcedDrop(*node);
    co_await InvalidatePages(*node, ranges);
    node->file.pages().EndDrop(covered_range);
    readers_.RecordForcedDrop(*node);
    finished.SetValue();
  });
  return finished.GetFuture();
}

// A notification stops at the first locked page, whose READ request may be waiting for the caller.
Task<> FileUpdater::DropPages(KernelFileInodePointer node, FileRange range) {
  const KernelPages& pages = node->file.pages();
  std::vector<FileRange> remaining = pages.ExcludeReads({range});
  while (!remaining.empty()) {
    const Future<> drop = StartDrop(node, remaining);
    for (const std::vector<FileRange> requested = remaining; remaining == requested;) {
      if (co_await AwaitFor(kBlockedCallDelay, drop)) co_return;
      remaining = pages.ExcludeReads(remaining);
    }
  }
}

// The write keeps its last page locked if it covers only a part of it, and that is not up to date.
Task<> FileUpdater::DropWrittenPages(KernelFileInodePointer node, FileRange range,
                                     bool probes_first) {
  ++node->raced_write_count;
  const FileRange last_page = GetPageRange(range.end - 1);
  const KernelPages& pages = node->file.pages();
  if (!pages.MayBeLockedByWrite()) co_return co_await DropPages(node, range);
  co_await DropPages(node, {range.begin, last_page.begin});
  if (probes_first) {
    co_await readers_.WaitForPageLocks(*node);
    const auto state = co_await WaitUntilEvicted(node, last_page, false, /*max_attempt_count=*/1);
    if (state == NodeAccess::PageState::kNotUpToDate && pages.MayBeLockedByWrite()) co_return;
  }
  const Promise<> finished;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await DropPages(node, last_page);
    finished.SetValue();
  });
  scope.Spawn([&]() -> Task<> {
    co_await SleepFor(kBlockedCallDelay);
    // A reader's page is locked and not up to date too, until its thread has applied the reply.
    co_await readers_.WaitForPageLocks(*node);
    const NodeAccess::PageState state =
        co_await WaitUntilEvicted(node, last_page, false, kMaxLockedPageProbeCount);
    if (state == NodeAccess::PageState::kUpToDate) co_return;
    if (state == NodeAccess::PageState::kUnknown) co_await WaitUntilDropsAreBlocked(node);
    if (pages.MayBeLockedByWrite()) finished.SetValue();
  });
  co_await finished.GetFuture();
}

// A drop sleeps only for a page's lock or its writeback. Another notification can hold that lock.
Task<> FileUpdater::WaitUntilDropsAreBlocked(KernelFileInodePointer node) {
  while (true) {
    co_await SleepFor(kNotificationCheckInterval);
    const uint64_t write_request_count = node->write_request_count;
    if (is_stopped_ || node->writeback_count > 0) continue;
    if (co_await device_.HasRunnableNotification()) continue;
    if (write_request_count == node->write_request_count) co_return;
  }
}

Task<> FileUpdater::WriteBackPages(KernelFileInodePointer node) {
  if (!node->file.HasHandle(&KernelFile::Handle::WritesPages)) co_return;
  bool is_synced = false;
  if (!is_stopped_) is_synced = co_await device_.GetNodeAccess().SyncNode(node->id);
  if (!is_synced) co_await DropPages(node, kWholeFile);
  while (node->writeback_count > 0) co_await node->changed.Wait();
}

Task<NodeAccess::PageState> FileUpdater::WaitUntilEvicted(KernelFileInodePointer node,
                                                          FileRange page, bool awaits_lock,
                                                          int max_attempt_count) {
  using enum NodeAccess::PageState;
  const Duration timeout = awaits_lock ? kRootLockTimeout : kLockedPageProbeTimeout;
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    co_await SleepBeforeAttempt(attempt);
    if (is_stopped_) co_return kUnknown;
    const auto eviction = device_.GetNodeAccess().EvictPage(node->id, page, awaits_lock);
    const auto state = (co_await AwaitFor(timeout, eviction)).value_or(kUnknown);
    if (state != kUpToDate) co_return state;
  }
  co_return kUpToDate;
}

// Without a readable handle, the next open drops the outdated pages.
Task<> FileUpdater::FinishUncachedChange(KernelFileInodePointer node, FileRange range,
                                         uint64_t old_size) {
  KernelFile& file = node->file;
  const bool extends = file.size() > old_size || range.end > file.kernel_size().min();
  // A read call may sleep with the padded page, on one that a failed write has left beyond the
  // size.
  if (file.size() > old_size && file.HasHandle(&KernelFile::Handle::IsOpenPageReader)) {
    range.end = kWholeFile.end;
  }
  file.RecordChange(range, file.size());
  if (!file.HasHandle(&KernelFile::Handle::is_readable)) co_return;
  co_await UpdatePages(node);
  if (extends || file.size() > old_size) co_await WaitForReaders(*node);
}

// The kernel sets the size, and then waits for the lock of the last page.
Task<> FileUpdater::RaiseSize(KernelFileInodePointer node, Action action) {
  // A killed append may have copied into a reader's last page, and sent no request.
  if (node->file.HasHandle(&KernelFile::Handle::AppendsToPages)) {
    readers_.RecordForcedDrop(*node);
  }
  co_await WaitForReaders(*node);
  if (action.may_have_size) {
    if (co_await ReadSize(node) >= action.size) co_return;
  }
  const Future<int> store =
      device_.SendNotifications({EncodeSizeStore(node->id.value, action.size)});
  while (!co_await AwaitFor(kBlockedCallDelay, store)) {
    const bool may_await_request = node->cached_write_count > 0 ||
                                   node->file.pages().IsBeingRead(GetPageRange(action.size - 1));
    if (!may_await_request) continue;
    const std::optional<uint64_t> size = co_await ReadSize(node);
    if (size >= action.size) {
      ++blocked_store_count_;
      tasks_.Spawn([this, store]() -> Task<> {
        co_await store;
        --blocked_store_count_;
      });
      break;
    }
    node->is_size_store_unobservable = !size;
    node->changed.NotifyAll();
  }
  node->is_size_store_unobservable = false;
}

Task<std::optional<uint64_t>> FileUpdater::ReadSize(KernelFileInodePointer node) {
  const auto attributes = co_await AwaitFor(kRootLockTimeout, GetKernelAttributes(*node));
  co_return attributes && *attributes ? std::optional((*attributes)->size) : std::nullopt;
}

Task<std::optional<uint64_t>> FileUpdater::ProbeSize(KernelFileInodePointer node, Action action) {
  const auto probe = GetKernelAttributes(*node, action.lookup_count);
  auto result = co_await AwaitFor(kBlockedCallDelay, probe);
  if (!result) {
    node->file.AllowNextProbe(action);
    RunActions(node);
    result = co_await probe;
  }
  readers_.RecordForcedDrop(*node);
  node->is_unreachable = !result->has_value();
  co_return node->is_unreachable ? std::nullopt : std::optional((*result)->size);
}

Task<> FileUpdater::LockInode(KernelFileInodePointer node) {
  const Future<> call = device_.GetNodeAccess().LockNode(node->id);
  node->lock_request_time = GetTime();
  while (!co_await AwaitFor(kInodeLockTimeout, call)) {
    if (node->cached_write_count > 0 || GetTime() < node->cached_write_time + kInodeLockTimeout) {
      continue;
    }
    node->file.RecordLockTimeout();
    RunActions(node);
  }
}

Future<InodeLockUse> FileUpdater::GetInodeLockUse(pid_t thread_id) {
  if (is_stopped_) return MakeReadyFuture(InodeLockUse::kNone);
  return device_.GetCallerInspector().GetInodeLockUse(thread_id);
}

}  // namespace hivefs
