#include "fuse/files/file_writes.h"

#include "async/wait.h"
#include "fuse/files/write_call.h"

namespace hivefs {
namespace {

// Shorter than the time after which the dispatcher can cancel a request.
constexpr Duration kThrottledWriteDelay = 150ms;
constexpr Duration kWritebackTimeout = 5s;

using Handle = KernelFile::Handle;

}  // namespace

Task<Status> FileWrites::Write(FileCall call, uint64_t offset, Buffer data, WriteFlags flags) {
  using enum WriteCall::Path;
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node || !node->file.handles().contains(call.handle.value))
    co_return Status::FromErrno(EBADF);
  KernelFile& file = node->file;
  const bool has_direct_handle = file.handles().at(call.handle.value).is_direct;
  WriteCall write{node, call.thread_id, {offset, offset + data.size()}, flags};
  if (write.path != kWriteback) {
    write.RecordArrival(call.handle, direct_io_mode_.is_synchronous);
    OutdatedSizeGuard::SetFailedDirectWriter(*node, {});
  }
  std::optional<LockedRequest> locked_request;
  if (write.path == kDirect) {
    // Since Linux 6.6, the kernel has dropped the pages of an uncached write.
    updater_.readers().RecordForcedDrop(*node);
    SleepingReaderGuard::CancelPreparation(*node);
    if (write.holds_lock) locked_request.emplace(file);
  }
  bool is_answered = false;
  const auto watch = call.WatchCancellation([&] {
    is_answered = true;
    locked_request.reset();
    write.ownership_wait.reset();
    if (write.path == kCached) reader_guard_.RecordErrorReply(write);
  });
  std::optional<TaskScope> lock_probe;
  if (write.path == kDirect && !write.holds_lock && file.HasHandle(&Handle::WritesPages)) {
    // A plain write call is synchronous, so the size need not wait until it has the ownership.
    lock_probe.emplace().Spawn([&]() -> Task<> {
      co_await SleepFor(FileUpdater::kInodeLockTimeout);
      const AppendFlag flag = co_await device_.GetCallerInspector().GetAppendFlag(call.thread_id);
      if (flag != AppendFlag::kNone || is_answered || write.HasOpenFlag(O_NONBLOCK)) co_return;
      locked_request.emplace(file);
      updater_.RunActions(node);
    });
  }
  write.RecordStart();
  const absl::Cleanup end_write = [&] { write.RecordEnd(); };
  std::optional<PendingDirectWrite> pending_write;
  if (has_direct_handle && !flags.is_writeback) pending_write.emplace(*node, write.range);
  std::optional<TaskScope> scope;
  if (write.path == kCached) {
    file.pages().BeginCachedWrite(write.range);
    write.cached_write = node->BeginCachedWrite(write.range);
    const bool is_owned = HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).is_owned;
    reader_guard_.BeginWrite(write, is_owned);
    scope.emplace().Spawn(HideWaitingWrite(write, is_owned));
    if (!is_owned) write.ownership_wait.emplace().Spawn(UnblockUpdates(write));
  } else if (has_direct_handle && file.HasHandle(&Handle::WritesPages)) {
    // Not every kernel writes back a mapped page first. Its later writeback would undo this write.
    co_await updater_.DropPages(node, write.range);
  }

  Status status = co_await ApplyWrite(write, call.handle, std::move(data), flags);
  pending_write.reset();
  co_await RecordResult(write, call.handle, status.ok());
  if (!status.ok() && flags.is_writeback) {
    mappings_.RecordFailedWriteback(*node, status);
    co_return Status();
  }
  const bool is_synchronous = !flags.is_writeback && (flags.open_flags & O_DSYNC) != 0;
  if (status.ok() && is_synchronous) status = co_await SyncWrite(node, call.handle);
  lock_probe.reset();
  if (locked_request) co_await FileUpdater::WaitForSizeStore(node);
  while (write.has_permitted_growth && node->IsRaisingSize()) co_await node->changed.Wait();
  if (write.path == kCached && !status.ok()) reader_guard_.RecordErrorReply(write);
  co_return status;
}

Task<> FileWrites::RecordResult(WriteCall& write, FileHandleId handle, bool is_applied) {
  const KernelFileInodePointer& node = write.node;
  write.ownership_wait.reset();
  if (write.cached_write) {
    write.cached_write->is_applied = is_applied;
    reader_guard_.RecordWriteResult(write, is_applied && write.IsMisplaced());
    node->changed.NotifyAll();
  }
  co_await (is_applied ? FinishWrite(write) : FinishRefusedWrite(write));
  write.ForgetCachedWrite();
  if (!is_applied && write.path == WriteCall::Path::kDirect &&
      write.range.end > node->file.kernel_size().min()) {
    OutdatedSizeGuard::SetFailedDirectWriter(*node, handle);
  }
  if (write.may_be_misplaced && !write.holds_lock) {
    co_await OutdatedSizeGuard::DelayRepeatedRefusal(node, write.range.begin);
  }
}

// A write call holds the inode lock from its first copy, which a writeback may store, to its last
// request.
Task<bool> FileWrites::FinishWrites(InodeId inode) {
  const KernelFileInodePointer node = inodes_.FindCurrent(inode);
  if (!node) co_return true;
  // The holder of the inode lock may be waiting for the end of this release.
  if (!co_await AwaitFor(kWritebackTimeout, updater_.WriteBackPages(node))) co_return false;
  const bool guards_readers =
      node->file.HasHandle(&Handle::AppendsToPages) && reader_guard_.MayHaveSleepingReader(*node);
  if (!guards_readers && !node->file.kernel_size().HasUnconfirmedReply() &&
      !node->file.HasLockedRequest() && node->cached_write_count == 0 &&
      node->written_back_range.IsEmpty()) {
    co_return true;
  }
  const InodeLockDemand demand(updater_, node);
  if (!co_await AwaitFor(FileUpdater::kWriteCallTimeout, updater_.WaitForLock(node)))
    co_return false;
  // After new attributes, the next append reaches SleepingReaderGuard::PrepareWriteCall.
  if (guards_readers) {
    co_await AwaitFor(FileUpdater::kInodeLockTimeout, updater_.GetKernelAttributes(*node));
  }
  co_return true;
}

Task<Status> FileWrites::SyncWrite(KernelFileInodePointer node, FileHandleId handle) {
  const Status status = co_await filesystem_.Sync(handle);
  if (!status.ok()) {
    node->file.RecordFailedWriteReply();
    updater_.RunActions(node);
  }
  co_return status;
}

// Readers must not see the bytes while the write waits, because it may be refused or cancelled.
Task<> FileWrites::HideWaitingWrite(WriteCall& write, bool is_owned) {
  if (is_owned) {
    co_await SleepFor(kThrottledWriteDelay);
    // A probe of all threads costs little beside a throttled write.
    write.node->file.StopTrackingReadOnlyHandles();
  }
  // No reader reaches a page beyond the size, and its drop would outlast the write.
  FileRange range = write.range;
  if (write.is_last_page_hidden) range.end = write.preceding_pages->end;
  if (range.IsEmpty()) co_return;
  co_await updater_.StartDrop(write.node, {range});
  if (range == write.range) write.ForgetCachedWrite();
}

// The caller keeps the inode lock, and perhaps that of its last page, while it awaits the
// ownership. This lets the kernel follow the owner's changes meanwhile, until it is cancelled.
Task<> FileWrites::UnblockUpdates(WriteCall& write) {
  if (!CheckCancelled(write.flags.interrupt).ok()) co_return;
  const KernelFileInodePointer node = write.node;
  KernelFile& file = node->file;
  co_await SleepFor(FileUpdater::kInodeLockTimeout);
  if (!co_await reader_guard_.ExcludeReaders(write)) co_return;
  const absl::Cleanup end_wait = [&file] {
    file.pages().SetWrittenPageInvalid(false);
    file.SetWaitingWrite(false);
  };
  if (node->cached_write == write.cached_write) {
    co_await updater_.DropWrittenPages(node, write.range);
    file.pages().SetWrittenPageInvalid(true);
  }
  // An append would copy the rest of its call below the new size. IsAppend refuses RWF_APPEND.
  if (!write.HasOpenFlag(O_APPEND)) {
    const uint64_t offset = write.range.begin;
    write.has_explicit_offset =
        !file.IsOutdatedSize(offset) && !file.kernel_size().Contains(offset);
    write.has_permitted_growth = true;
    file.SetWaitingWrite(true);
    updater_.RunActions(node);
  }
  while (true) co_await node->changed.Wait();
}

Task<Status> FileWrites::ApplyWrite(WriteCall& write, FileHandleId handle, Buffer data,
                                    WriteFlags flags) {
  // Filesystem::Write must not suspend after its change, which FinishWrite records.
  flags.open_flags &= ~O_SYNC;
  if (flags.is_writeback)
    co_return co_await mappings_.ApplyWriteback(write, handle, std::move(data), flags);
  flags.is_append = [&]() -> Task<Result<bool>> {
    write.ownership_wait.reset();
    HIVEFS_CO_TRY(co_await reader_guard_.AdmitWrite(write));
    co_return co_await size_guard_.IsAppend(write);
  };
  if (write.CanBeHidden() &&
      (write.MayHaveSuccessor() || write.node->appends.synchronous_thread_ == write.thread_id)) {
    flags.find_append_call = [&] { return FindAppendCall(write, handle); };
  }
  // A writeback may have stored some of the bytes already. So the call must neither fail nor start
  // a wait, which a signal could end. FinishWrites keeps the ownership for it.
  flags.ignores_capacity =
      write.cached_write && write.node->written_back_range.Overlaps(write.range);
  co_return co_await filesystem_.Write(handle, write.range.begin, std::move(data), flags);
}

Task<std::optional<AppendCall>> FileWrites::FindAppendCall(WriteCall& write, FileHandleId handle) {
  KernelFileInode& node = *write.node;
  node.appends.synchronous_thread_.reset();
  const bool has_append_mode = write.HasOpenFlag(O_APPEND);
  if (!has_append_mode &&
      (write.range.begin != node.file.size() || node.appends.plain_writer_ == handle)) {
    co_return std::nullopt;
  }
  auto call =
      co_await device_.GetCallerInspector().FindAppendCall(write.thread_id, has_append_mode);
  if (!call) {
    if (!has_append_mode && write.MayHaveSuccessor()) node.appends.plain_writer_ = handle;
    co_return call;
  }
  call->may_continue = write.MayHaveSuccessor();
  call->is_confirmed_by_reply =
      write.path == WriteCall::Path::kDirect && write.HasOpenFlag(O_DSYNC);
  if (call->may_continue && call->is_confirmed_by_reply)
    node.appends.synchronous_thread_ = write.thread_id;
  co_return call;
}

Task<> FileWrites::DropWrittenPages(WriteCall& write, bool probes_first) {
  KernelPages& pages = write.node->file.pages();
  // After an early reply, the next write may have started.
  if (!write.is_answered) pages.BeginFillCount(GetPageRange(write.range.end - 1));
  co_await updater_.DropWrittenPages(write.node, write.range, probes_first);
  if (!write.is_answered) pages.EndFillCount();
}

Task<> FileWrites::FinishWrite(WriteCall& write) {
  using enum WriteCall::Path;
  const KernelFileInodePointer& node = write.node;
  KernelFile& file = node->file;
  const auto [offset, end] = write.range;
  const uint64_t old_size = file.size();
  const uint64_t old_kernel_size = file.kernel_size().min();
  if (write.path == kWriteback) co_return updater_.RunActions(node);

  const bool is_misplaced = write.IsMisplaced();
  const FileRange range = is_misplaced ? FileRange{old_size, old_size + end - offset} : write.range;
  if (is_misplaced) {
    file.RecordMisplacedAppend(write.range);
  } else {
    file.RecordExtension(end);
  }
  if (write.path != kCached) {
    co_await updater_.FinishUncachedChange(node, range, old_size);
  } else {
    file.pages().RecordCachedWrite();
    // The reply raises the kernel's size, which exposes the padding of an outdated last page.
    const bool extends = end > old_kernel_size;
    if (is_misplaced || file.MayLackCachedWrite() || (extends && !file.HasCurrentPages())) {
      if (!is_misplaced && file.HasHandle(&Handle::MayDirtyPages)) {
        file.pages().RecordMissedWrite(range);
      }
      co_await DropWrittenPages(write, /*probes_first=*/write.is_last_page_hidden);
      co_await updater_.DropPages(node, {old_kernel_size, GetPageRange(offset).begin});
    }
    // A direct write whose caller is killed can drop the padded page and send no request.
    if (file.HasHandle(&Handle::WritesDirectly)) {
      updater_.readers().RecordForcedDrop(*node);
    }
    if (extends) co_await updater_.WaitForReaders(*node);
    SleepingReaderGuard::EndWrite(write);
  }
  file.RecordWriteReply(end, write.path != kCached);
  file.SetUnconfirmedThread(write.holds_lock ? write.thread_id : 0);
  if (!is_misplaced && write.holds_lock) file.ClearOutdatedSizesIfCurrent();
  if (file.HasOutdatedSizes()) file.RequestUpdate();
  updater_.RunActions(node);
}

Task<> FileWrites::FinishRefusedWrite(WriteCall& write) {
  using enum WriteCall::Path;
  const KernelFileInodePointer& node = write.node;
  KernelFile& file = node->file;
  // The kernel keeps refused bytes in clean pages. Those of a writeback are locked until the reply.
  if (write.path == kWriteback) file.RecordChange(write.range, file.size());
  if (write.path == kCached) {
    co_await DropWrittenPages(write, /*probes_first=*/false);
    SleepingReaderGuard::EndWrite(write);
  }
  // Otherwise, the update corrects the size once it has the inode lock.
  if (write.may_be_misplaced && (write.holds_lock || file.HasLockFailed())) {
    if (write.path == kDirect) co_await updater_.Update(node);
    co_await size_guard_.CorrectSize(node, write.flags.interrupt);
    if (write.may_be_repeated) file.AddOutdatedSizes({write.range.begin, write.range.begin + 1});
  }
  // The next request of an append that may have an outdated offset arrives despite the error.
  const Result<FileState> state = filesystem_.GetFileState(node->inode);
  if (write.path == kDirect && !direct_io_mode_.is_synchronous &&
      (write.may_be_misplaced || file.IsOutdatedSize(write.range.begin) || !state.ok() ||
       !state->is_owned)) {
    file.AddOutdatedSizes({write.range.end, write.range.end + 1});
  }
  updater_.StartUpdate(node);
}

}  // namespace hivefs
