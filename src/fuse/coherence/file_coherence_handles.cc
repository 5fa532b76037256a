#include <fcntl.h>

#include "async/wait.h"
#include "fuse/coherence/file_coherence.h"

namespace hivefs {
namespace {

// __FMODE_EXEC, which the kernel adds to the flags of the opens that execve makes.
constexpr int kExecuteFlag = 0x20;
constexpr Duration kReadRetryInterval = 100ms;
// Longer than a write waits for the ownership by default.
constexpr Duration kDelayedReadTimeout = 60s;
constexpr Duration kOutdatedAppendTimeout = 250ms;

using Handle = KernelFile::Handle;

// io_uring does not advance the file position of a direct handle that has O_DIRECT. After Linux
// 6.12, which shares version 7.41 of the protocol with its successor, it needs no such flag.
bool HasExactDirectPosition(uint32_t kernel_minor_version, int flags) {
  return kernel_minor_version < 41 && (flags & O_DIRECT) == 0;
}

// `handle.is_direct` is the mode that the handle would have by itself. A direct write drops the
// padded page, whereas a cached one fills it in place, so a writer beside a reader stays cached.
bool ChooseDirectMode(const KernelFile& file, const Handle& handle, bool is_owned,
                      bool has_exact_position) {
  if (!handle.is_direct || handle.is_readable || !is_owned) return handle.is_direct;
  return (has_exact_position || handle.appends) && !file.HasHandle(&Handle::IsOpenPageReader);
}

}  // namespace

Status FileCoherence::PrepareCreatedNode(InodeId inode) {
  const FileNodePointer node = nodes_.Find(table_.GetCurrentNode(inode));
  if (node && !node->file.handles().empty()) return Status::FromErrno(ESTALE);
  table_.Retire(inode);
  return {};
}

Task<Status> FileCoherence::AddHandle(KernelNodeId id, OpenReply& reply, int flags,
                                      pid_t thread_id) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node) co_return Status::FromErrno(ESTALE);
  KernelFile& file = node->file;
  const bool is_executable = (flags & kExecuteFlag) != 0;
  const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
  const bool is_owned = HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).is_owned;
  if (is_writable) {
    // An eviction now saves a later drop its wait for the page's readers. Beside another writer, it
    // would be a drop itself.
    const auto page = file.pages().padded_page();
    if (page && (!is_owned || !file.HasHandle(&Handle::is_writable))) {
      file.RecordChange(*page, file.size());
    }
  }
  // It counts as a reader from now on, so that a direct write drops the pages that it replaces.
  // A handle that can dirty pages also waits for the direct writes that have not seen it.
  const bool may_undo_write =
      is_writable && !reply.direct_io && file.HasHandle(&Handle::WritesDirectly);
  if (file.handles().empty()) node->checked_gap_count = withdrawn_requests_.gap_count();
  file.SetHandle(reply.handle.value, {.is_writable = may_undo_write});
  open_nodes_.emplace(id, node);
  while (may_undo_write && !node->pending_direct_writes.empty()) co_await node->changed.Wait();
  bool is_updated = true;
  do {
    is_updated = HIVEFS_CO_TRY(co_await UpdateForOpen(node, thread_id));
  } while (is_executable && is_updated && !file.HasCurrentPages());
  Handle handle{.is_readable = (flags & O_ACCMODE) != O_WRONLY,
                .is_writable = is_writable,
                .is_direct = reply.direct_io,
                .is_executable = is_executable,
                .appends = (flags & O_APPEND) != 0};
  const bool has_exact_position = HasExactDirectPosition(kernel_minor_version_, flags);
  reply.direct_io = handle.is_direct =
      !is_updated || ChooseDirectMode(file, handle, is_owned, has_exact_position);
  if (is_writable) node->RevokeFill(/*shrinks=*/false);
  file.SetHandle(reply.handle.value, handle);
  if (handle.ReadsPages()) {
    file.pages().AssumePadding(file.kernel_size().min());
    if (!TracksReaders(id)) device_.InvalidateAttributes(id.value);
    updater_.readers().Add(*node, reply.handle, thread_id);
  }
  handle.opener_id = thread_id;
  file.SetHandle(reply.handle.value, handle);
  if (handle.WritesPages()) co_await FileUpdater::WaitForSizeStore(node);
  while (node->delays_opens && handle.is_readable) co_await node->changed.Wait();
  if (IsRetired(*node) || (is_executable && !is_updated)) co_return Status::FromErrno(ESTALE);
  updater_.RunActions(node);
  ScheduleConfirmation(node);
  co_return Status();
}

Task<Result<bool>> FileCoherence::AdmitOffset(Call call, FileRange range, int open_flags,
                                              bool is_write) {
  if (has_synchronous_direct_io_ || !IsDirectHandle(call) ||
      HasExactDirectPosition(kernel_minor_version_, open_flags)) {
    co_return false;
  }
  const FileNodePointer node = nodes_.Find(call.node);
  const DirectCall direct_call{call.thread_id,
                               table_.GetInode(call.node),
                               range.begin,
                               range.end - range.begin,
                               is_write,
                               (open_flags & O_DIRECT) != 0,
                               node->file.handles().size() > 1,
                               std::min(node->file.size(), node->file.kernel_size().min())};
  co_return co_await positions_.AdmitRequest(call.handle, direct_call);
}

void FileCoherence::RemoveHandle(const Call& call) {
  positions_.RemoveHandle(call.handle);
  writeback_errors_.RemoveHandle(call.handle);
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node) return;
  // A killed caller's direct write may have dropped the padded page without a request.
  if (node->file.HasHandle(&Handle::WritesDirectly)) updater_.readers().RecordForcedDrop(call.node);
  node->file.RemoveHandle(call.handle.value);
  if (node->file.handles().empty()) open_nodes_.erase(call.node);
  updater_.readers().RemoveHandle(call.node, call.handle);
  updater_.RunActions(node);
}

// The kernel withdraws a killed caller's unread request, after it has copied the bytes. It marks
// the pages as not up to date, but leaves them mapped.
bool FileCoherence::MayHaveWithdrawnWrite(const Call& call) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node || node->checked_gap_count == withdrawn_requests_.gap_count()) return false;
  KernelFile& file = node->file;
  const auto found = file.handles().find(call.handle.value);
  return found != file.handles().end() && found->second.WritesPages() &&
         file.HasHandle(&Handle::is_readable) && file.pages().MayExist();
}

Task<> FileCoherence::DropWithdrawnWrite(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node) co_return;
  const uint64_t gap_count = withdrawn_requests_.gap_count();
  co_await updater_.DropPages(node, kWholeFile);
  node->checked_gap_count = std::max(node->checked_gap_count, gap_count);
}

bool FileCoherence::MayBlockDrops(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  return node && (node->cached_write_count > 0 || node->writeback_count > 0 ||
                  node->file.HasLockedRequest() || node->file.HasBlockedHolder());
}

Task<Result<BufferList>> FileCoherence::ReadPages(Call call, FileRange range) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node || !call.handle) co_return Status::FromErrno(EBADF);
  KernelFile& file = node->file;
  uint64_t reply_end = range.end;
  file.pages().BeginRead(range);
  bool has_page_locks = true;
  const auto end_read = [&] {
    if (std::exchange(has_page_locks, false)) file.pages().EndRead(range, reply_end);
  };
  const absl::Cleanup cleanup = end_read;
  const auto watch = call.WatchCancellation(end_read);
  const TimePoint start_time = GetTime();
  for (std::optional<uint64_t> ticket;;) {
    const uint64_t raced_write_count = node->raced_write_count;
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
    if (file.MayReplyToRead(range, data_end)) {
      reply_end = data_end;
      PaddedPageReaders& readers = updater_.readers();
      if (!device_.GetNodeAccess().IsOwnThread(call.thread_id)) {
        readers.AddPageReader(*node, call.handle, call.thread_id);
      }
      if (data_end < range.end || file.HasOutdatedSizes()) readers.RecordPaddedPage(call.node);
      if (data_end < range.end) {
        // A call from before a truncation can cache a page beyond the size.
        node->has_surplus_pages |=
            node->was_truncated && GetPageRange(range.end - 1).begin >= file.kernel_size().min();
        // The thread that lowered the size may still be dropping pages.
        if (ticket || file.MayBeTruncatingPages()) readers.RecordForcedDrop(call.node);
      }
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
  HIVEFS_CO_TRY(co_await filesystem_.SetLock(std::move(caller), call.handle, lock, wait));
  node->has_exclusive_lock |= lock.type == LockType::kExclusive;
  node->has_exclusive_lock &= HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).has_locks;
  if (is_unlock) co_return Status();
  if (!co_await updater_.Update(node)) co_await updater_.UpdatePages(node);
  // Otherwise the holder's write at an old size would look like a misplaced append.
  // A request that has the inode lock may be waiting for the ownership.
  const TimePoint start_time = GetTime();
  while (file.HasOutdatedSizes() && !file.HasLockFailed()) {
    const bool is_blocked = MayBlockDrops(call.node) || !node->pending_direct_writes.empty();
    const TimePoint deadline =
        start_time + (is_blocked ? kOutdatedAppendTimeout : FileUpdater::kGrowthLockTimeout);
    if (GetTime() >= deadline) break;
    co_await AwaitFor(kOutdatedAppendTimeout, node->changed.Wait());
  }
  co_return Status();
}

}  // namespace hivefs
