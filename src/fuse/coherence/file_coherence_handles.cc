#include <fcntl.h>

#include "async/wait.h"
#include "fuse/coherence/file_coherence.h"

namespace hivefs {
namespace {

// __FMODE_EXEC, which the kernel adds to the flags of the opens that execve makes.
constexpr int kExecuteFlag = 0x20;
constexpr Duration kReadRetryInterval = 100ms;
constexpr Duration kPaddingLockTimeout = 100ms;
// Longer than a write waits for the ownership by default.
constexpr Duration kDelayedReadTimeout = 60s;
constexpr Duration kOutdatedAppendTimeout = 250ms;

using Handle = KernelFile::Handle;

// A direct handle makes the kernel drop the padded page, which blocks growth. So it avoids sharing
// a node with cached readers, unless the file has whole pages, like a database or a disk image.
bool ChooseDirectMode(const KernelFile& file, int flags, bool lacks_ownership) {
  const bool may_be_padded =
      file.size() == 0 || !GetPaddingRange(file.size()).IsEmpty() || (flags & O_APPEND) != 0;
  const bool has_page_reader =
      file.HasHandle([](const Handle& other) { return other.is_answered && other.ReadsPages(); });
  if (lacks_ownership) return !(has_page_reader && may_be_padded);
  return (flags & O_ACCMODE) == O_RDONLY && file.HasHandle(&Handle::WritesDirectly) &&
         !has_page_reader && may_be_padded;
}

}  // namespace

Status FileCoherence::PrepareCreatedNode(InodeId inode) {
  const FileNodePointer node = nodes_.Find(table_.GetCurrentNode(inode));
  if (node && !node->file.handles().empty()) return Status::FromErrno(ESTALE);
  table_.Retire(inode);
  return {};
}

// The kernel sends this open without the inode lock. Its holder may be between the requests of a
// write. It may also be waiting for a page, whose READ request the truncation would delay until
// that holder lets the size fall.
Task<> FileCoherence::PrepareTruncatingOpen(KernelNodeId id,
                                            std::optional<InodeLockDemand>& demand) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node || node->file.handles().empty()) co_return;
  demand.emplace(updater_, node);
  co_await updater_.WaitForLock(node);
}

Task<Status> FileCoherence::AddHandle(KernelNodeId id, OpenReply& reply, int flags) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node) co_return Status::FromErrno(ESTALE);
  KernelFile& file = node->file;
  const bool truncates = (flags & O_TRUNC) != 0;
  const bool is_executable = (flags & kExecuteFlag) != 0;
  const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
  const bool is_readable = (flags & O_ACCMODE) != O_WRONLY;
  const bool lacks_ownership = reply.direct_io;
  if (lacks_ownership) {
    node->has_yielded = true;
    file.RecordChange(file.GetPaddedRange(), file.size());
  }
  // It counts as a reader from now on, so that a direct write drops the pages that it replaces.
  // A handle that can dirty pages also waits for the direct writes that have not seen it.
  const bool may_undo_write = is_writable && is_readable &&
                              !ChooseDirectMode(file, flags, lacks_ownership) &&
                              file.HasHandle(&Handle::WritesDirectly);
  file.SetHandle(reply.handle.value, {.is_readable = is_readable, .is_writable = may_undo_write});
  open_nodes_.emplace(id, node);
  while (may_undo_write && !node->pending_direct_writes.empty()) co_await node->changed.Wait();
  bool is_updated = true;
  if (truncates) {
    RecordTruncation(*node, HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).size);
    // The caller will hold the inode lock while it waits for the pages of delayed reads. Those wait
    // until no earlier reply can raise the size, which only that lock proves.
    if (file.handles().size() > 1 && file.kernel_size().MayRevertFrom(0)) {
      const InodeLockDemand demand(updater_, node);
      co_await updater_.WaitForLock(node);
    }
    file.RecordTruncatingOpen(reply.handle.value);
  } else {
    do {
      is_updated = co_await updater_.Update(node);
    } while (is_executable && is_updated && !file.HasCurrentPages());
  }
  // A reader that joins a forced drop would block growth too. An append must not take a size that
  // is about to rise.
  ++node->waiting_open_count;
  while (!truncates && ((is_readable && (file.HasForcedDrop() || node->growth_wait_count > 0)) ||
                        (is_writable && file.IsStoringSize()))) {
    co_await node->changed.Wait();
  }
  --node->waiting_open_count;
  if (!is_updated) RetireBlockedNode(node);
  if (IsRetired(*node) || (is_executable && !is_updated)) co_return Status::FromErrno(ESTALE);
  reply.direct_io = !is_updated || ChooseDirectMode(file, flags, lacks_ownership);
  file.SetHandle(reply.handle.value,
                 {.is_readable = is_readable,
                  .is_writable = is_writable,
                  .is_direct = reply.direct_io,
                  .is_executable = is_executable,
                  .truncation_token = file.handles().at(reply.handle.value).truncation_token,
                  .is_answered = true,
                  .appends = (flags & O_APPEND) != 0});
  updater_.ScheduleEviction(node);
  updater_.RunActions(node);
  ScheduleConfirmation(node);
  co_return Status();
}

void FileCoherence::RemoveHandle(const Call& call) {
  writeback_errors_.RemoveHandle(call.handle);
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node) return;
  node->file.RemoveHandle(call.handle.value);
  node->failed_direct_writers.erase(call.handle);
  if (node->file.handles().empty()) open_nodes_.erase(call.node);
  updater_.RunActions(node);
}

// The kernel withdraws a killed caller's unread request, after it has copied the bytes. It marks
// the pages as not up to date, but leaves them mapped.
bool FileCoherence::MayHaveWithdrawnWrite(const Call& call) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node) return false;
  KernelFile& file = node->file;
  const auto found = file.handles().find(call.handle.value);
  return found != file.handles().end() && found->second.WritesPages() &&
         file.HasHandle(&Handle::is_readable) && file.pages().MayExist();
}

Task<> FileCoherence::DropWithdrawnWrite(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node) co_return;
  co_await ReadPaddedPages(node);
  co_await updater_.DropUnpaddedPages(node, kWholeFile);
}

Task<> FileCoherence::ReadPaddedPages(FileNodePointer node) {
  const FileRange padded = node->file.GetPaddedRange();
  for (uint64_t offset = padded.begin; offset < padded.end; offset += kKernelPageSize) {
    co_await device_.GetNodeAccess().ReadPage(node->id, offset);
  }
}

Task<Result<BufferList>> FileCoherence::ReadPages(Call call, FileRange range) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node || !call.handle) co_return Status::FromErrno(EBADF);
  KernelFile& file = node->file;
  file.RecordPageRead(call.handle.value);
  file.pages().BeginRead(range);
  bool has_page_locks = true;
  const auto end_read = [&] {
    if (std::exchange(has_page_locks, false)) file.pages().EndRead(range);
  };
  const absl::Cleanup cleanup = end_read;
  const auto watch = call.WatchCancellation(end_read);
  const TimePoint start_time = GetTime();
  // An append at an old size must not meet the padded page, so that is cached only under the lock.
  std::optional<InodeLockDemand> demand;
  if (range.end > file.kernel_size().min() && node->MayAppendAtOldSize() && !file.IsShrinking() &&
      !file.HasLockedRequest()) {
    demand.emplace(updater_, node);
    // The lock's holder may be such an append, which waits for this page.
    if (!co_await AwaitFor(kPaddingLockTimeout, updater_.WaitForLock(node))) {
      updater_.CountGrowthDelay();
      co_return Status::FromErrno(EINTR);
    }
  }
  for (std::optional<uint64_t> ticket;;) {
    if (node->is_abandoned) co_return Status::FromErrno(ESTALE);
    const uint64_t raced_write_count = node->raced_write_count;
    const uint64_t change_count = file.pages().change_count();
    BufferList data =
        HIVEFS_CO_TRY(co_await filesystem_.Read(call.handle, range.begin, range.end - range.begin));
    while (file.HasHandle(&Handle::WritesPages) &&
           std::ranges::any_of(node->pending_direct_writes,
                               [range](FileRange write) { return write.Overlaps(range); })) {
      co_await node->changed.Wait();
    }
    if (!has_page_locks) co_return Status::FromErrno(EINTR);
    if (raced_write_count != node->raced_write_count) continue;
    const uint64_t data_end = range.begin + GetTotalSize(data);
    // A removal invalidates whole pages after their reply, but leaves out one that gets padding.
    if (data_end < range.end && change_count != file.pages().change_count()) continue;
    if (file.MayReplyToRead(range, data_end)) {
      if (change_count == file.pages().change_count()) file.RecordCurrentBytes(range);
      if (data_end < range.end) file.RecordShortRead(range.end);
      if (data_end < range.end && (ticket || data_end == range.begin || file.IsShrinking() ||
                                   file.kernel_size().GetAwaitedSize())) {
        node->truncated_reader_ids.insert(call.thread_id);
        node->truncated_read_time = GetTime();
      }
      if (node->MayAppendAtOldSize()) file.RecordReadBeyondSize(range);
      if (range.end > file.kernel_size().min()) updater_.ScheduleEviction(node);
      // For a partial page, the kernel would first zero all of it, also if it is still mapped.
      const FileRange padding = GetPaddingRange(data_end);
      if (!padding.IsEmpty() && padding.end <= range.end) {
        data.push_back(Buffer::FromString(std::string(padding.end - padding.begin, '\0')));
      }
      co_return data;
    }
    const Duration delay = GetTime() - start_time;
    const bool is_refused =
        ticket && file.IsRefused(*ticket) && (node->is_unreachable || delay >= kRefusedSizeTimeout);
    if (is_refused || delay >= kDelayedReadTimeout) co_return Status::FromErrno(ESTALE);
    if (!ticket || !(file.IsUpdateRequested() || file.IsCurrent())) {
      ticket = file.RequestUpdate();
      updater_.RunActions(node);
    }
    co_await AwaitFor(kReadRetryInterval, node->changed.Wait());
  }
}

Task<Status> FileCoherence::SetLock(Call call, Caller caller, FileLock lock, bool wait) {
  const FileNodePointer node = nodes_.Find(call.node);
  const bool is_unlock = lock.type == LockType::kUnlock;
  if (!node || (IsRetired(*node) && !is_unlock)) co_return Status::FromErrno(ESTALE);
  KernelFile& file = node->file;
  // Stores to a mapping acquire no ownership, so nothing else would write them back before the next
  // holder's changes.
  if (lock.type != LockType::kExclusive && node->has_exclusive_lock) {
    const bool is_owned = HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).is_owned;
    if (!is_owned) co_await updater_.WriteBackPages(node);
    // After a cancellation, `lock.lock_owner` can belong to a new process.
    HIVEFS_CO_TRY(CheckCancelled(caller.interrupt));
  }
  HIVEFS_CO_TRY(co_await filesystem_.SetLock(caller, call.handle, lock, wait));
  node->has_exclusive_lock |= lock.type == LockType::kExclusive;
  node->has_exclusive_lock &= HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).has_locks;
  if (is_unlock) co_return Status();
  const bool is_updated = co_await updater_.Update(node);
  // A mapping or a splice would silently end at the old size.
  if (node->is_abandoned || (!is_updated && file.AwaitsReaders())) {
    lock.type = LockType::kUnlock;
    HIVEFS_CO_TRY(CheckCancelled(caller.interrupt));
    HIVEFS_CO_TRY(
        co_await filesystem_.SetLock(std::move(caller), call.handle, lock, /*wait=*/false));
    co_return Status::FromErrno(ESTALE);
  }
  if (!is_updated) co_await updater_.UpdatePages(node);
  // Otherwise the holder's write at an old size would look like a misplaced append.
  const TimePoint deadline = GetTime() + kOutdatedAppendTimeout;
  while (file.HasOutdatedSizes() && !file.HasLockFailed() && GetTime() < deadline) {
    co_await AwaitUntil(deadline, node->changed.Wait());
  }
  co_return Status();
}

}  // namespace hivefs
