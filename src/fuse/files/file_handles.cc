#include "fuse/files/file_handles.h"

#include <fcntl.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// __FMODE_EXEC, which the kernel adds to the flags of the opens that execve makes.
constexpr int kExecuteFlag = 0x20;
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

// If a read call can sleep on the page that a cached append has locked, SleepingReaderGuard may
// have to refuse that append. A direct append locks no page. But it would detach a pinned page of a
// writable mapping, so an appender stays cached beside a handle that may have one.
bool MustBypassPageReaders(const KernelFile& file, const Handle& handle) {
  return handle.appends && handle.is_writable && !handle.is_readable &&
         file.HasHandle(&Handle::IsOpenPageReader) && !file.HasHandle(&Handle::MayDirtyPages);
}

}  // namespace

Status FileHandles::PrepareCreatedNode(InodeId inode) {
  const KernelFileInodePointer node = inodes_.FindCurrent(inode);
  if (node && !node->file.handles().empty()) return Status::FromErrno(ESTALE);
  inodes_.Retire(inode);
  return {};
}

Task<Status> FileHandles::AddOpenedHandle(KernelNodeId id, OpenReply& reply, int flags,
                                          pid_t thread_id) {
  const KernelFileInodePointer node = inodes_.Find(id);
  if (node && (flags & O_ACCMODE) == O_RDONLY) co_await parts_.mappings.UpdateModifyTime(node);
  if (!node || (flags & O_ACCMODE) != O_RDWR || reply.direct_io) {
    co_return co_await AddHandle(id, reply, flags, thread_id);
  }
  ++node->mappable_open_count;
  const absl::Cleanup end_open = [&] { --node->mappable_open_count; };
  reply.direct_io = !co_await parts_.ranges.WaitForPartialPageCopies(node);
  // The kernel may have cached a block count of 0; see FuseRequest::GrantTimeouts.
  const Attributes attributes = HIVEFS_CO_TRY(co_await filesystem_.GetKnownAttributes(node->inode));
  const Status status = co_await AddHandle(id, reply, flags, thread_id);
  if (attributes.size > 0 && attributes.mapped_bytes == 0) device_.InvalidateAttributes(id.value);
  co_return status;
}

Task<Status> FileHandles::AddHandle(KernelNodeId id, OpenReply& reply, int flags, pid_t thread_id) {
  const KernelFileInodePointer node = inodes_.Find(id);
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
  if (file.handles().empty()) parts_.withdrawn_writes.RecordFirstOpen(*node);
  file.SetHandle(reply.handle.value, {.is_writable = may_undo_write});
  inodes_.RecordOpen(node);
  while (may_undo_write && !node->pending_direct_writes.empty()) co_await node->changed.Wait();
  bool is_updated = true;
  do {
    is_updated = HIVEFS_CO_TRY(co_await parts_.lock_holders.UpdateForOpen(node, thread_id));
  } while (is_executable && is_updated && !file.HasCurrentPages());
  Handle handle{.is_readable = (flags & O_ACCMODE) != O_WRONLY,
                .is_writable = is_writable,
                .is_direct = reply.direct_io,
                .is_executable = is_executable,
                .appends = (flags & O_APPEND) != 0};
  const bool has_exact_position =
      HasExactDirectPosition(direct_io_mode_.kernel_minor_version, flags);
  handle.is_direct = !is_updated || ChooseDirectMode(file, handle, is_owned, has_exact_position);
  handle.bypasses_page_readers = !handle.is_direct && MustBypassPageReaders(file, handle) &&
                                 device_.GetCallerInspector().MayReaderSleepWithPages();
  reply.direct_io = handle.is_direct |= handle.bypasses_page_readers;
  if (handle.bypasses_page_readers) file.StopTrackingReadOnlyHandles();
  // Without a writer on this host, the drop of a padded page is rare. So it may be expensive.
  handle.is_tracked = (is_writable || file.HasHandle(&Handle::is_writable)) &&
                      !file.HasHandle(&Handle::bypasses_page_readers);
  handle.is_open = true;
  if (is_writable) node->RevokeFill(/*shrinks=*/false);
  if (handle.IsTrackedReader() && !inodes_.TracksReaders(id))
    device_.InvalidateAttributes(id.value);
  file.SetHandle(reply.handle.value, handle);
  if (handle.ReadsPages()) {
    file.pages().AssumePadding(file.kernel_size().min());
    updater_.readers().Add(*node, reply.handle, thread_id);
  }
  if (handle.WritesPages()) co_await FileUpdater::WaitForSizeStore(node);
  while (node->delays_opens && handle.is_readable) co_await node->changed.Wait();
  if (inodes_.IsRetired(node->id) || (is_executable && !is_updated))
    co_return Status::FromErrno(ESTALE);
  updater_.RunActions(node);
  parts_.sizes.ScheduleConfirmation(node);
  co_return Status();
}

Task<> FileHandles::CloseHandle(KernelNodeId id, FileHandleId handle) {
  positions_.RemoveHandle(handle);
  parts_.mappings.writeback_errors().RemoveHandle(handle);
  if (const KernelFileInodePointer node = inodes_.Find(id)) {
    // A killed caller's direct write may have dropped the padded page without a request.
    if (node->file.HasHandle(&Handle::WritesDirectly)) updater_.readers().RecordForcedDrop(*node);
    node->file.RemoveHandle(handle.value);
    if (node->file.handles().empty()) inodes_.RecordLastClose(id);
    updater_.readers().RemoveHandle(*node, handle);
    updater_.RunActions(node);
  }
  co_await filesystem_.Release(handle);
}

bool FileHandles::IsDirectHandle(const FileCall& call) const {
  const KernelFileInode* node = inodes_.FindOpen(call.node);
  if (node == nullptr) return false;
  const auto& handles = node->file.handles();
  const auto handle = handles.find(call.handle.value);
  return handle != handles.end() && handle->second.is_direct;
}

Task<Result<bool>> FileHandles::AdmitOffset(FileCall call, FileRange range, int open_flags,
                                            bool is_write) {
  if (direct_io_mode_.is_synchronous || !IsDirectHandle(call) ||
      HasExactDirectPosition(direct_io_mode_.kernel_minor_version, open_flags)) {
    co_return false;
  }
  const KernelFileInodePointer node = inodes_.Find(call.node);
  const DirectCall direct_call{call.thread_id,
                               filesystem_.GetKernelInodeTable().GetInode(call.node),
                               range.begin,
                               range.end - range.begin,
                               is_write,
                               (open_flags & O_DIRECT) != 0,
                               node->file.handles().size() > 1};
  co_return co_await positions_.AdmitRequest(call.handle, direct_call);
}

Task<Status> FileHandles::SetLock(FileCall call, Caller caller, FileLock lock, bool wait) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  const bool is_unlock = lock.type == LockType::kUnlock;
  if (!node || (inodes_.IsRetired(node->id) && !is_unlock)) co_return Status::FromErrno(ESTALE);
  KernelFile& file = node->file;
  // Stores to a mapping acquire no ownership, so nothing else would write them back before the next
  // holder's changes.
  if (lock.type != LockType::kExclusive && node->locks.has_exclusive_lock_) {
    const bool is_owned = HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).is_owned;
    if (!is_owned) co_await updater_.WriteBackPages(node);
    // After a cancellation, `lock.lock_owner` can belong to a new process.
    HIVEFS_CO_TRY(CheckCancelled(caller.interrupt));
  }
  HIVEFS_CO_TRY(co_await filesystem_.SetLock(std::move(caller), call.handle, lock, wait));
  node->locks.has_exclusive_lock_ |= lock.type == LockType::kExclusive;
  node->locks.has_exclusive_lock_ &= HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).has_locks;
  if (is_unlock) co_return Status();
  if (!co_await updater_.Update(node)) co_await updater_.UpdatePages(node);
  // Otherwise the holder's write at an old size would look like a misplaced append.
  // A request that has the inode lock may be waiting for the ownership.
  const TimePoint start_time = GetTime();
  while (file.HasOutdatedSizes() && !file.HasLockFailed()) {
    const bool is_blocked = node->MayBlockDrops() || !node->pending_direct_writes.empty();
    const TimePoint deadline =
        start_time + (is_blocked ? kOutdatedAppendTimeout : FileUpdater::kGrowthLockTimeout);
    if (GetTime() >= deadline) break;
    co_await AwaitFor(kOutdatedAppendTimeout, node->changed.Wait());
  }
  co_return Status();
}

}  // namespace hivefs
