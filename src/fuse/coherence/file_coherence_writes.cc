#include <fcntl.h>

#include "async/wait.h"
#include "fuse/coherence/file_coherence.h"
#include "fuse/transport/message_reader.h"

namespace hivefs {
namespace {

// The kernel accepts no lower size during a truncation, or a cached write beyond its size.
constexpr Duration kSizeCorrectionTimeout = 100ms;
// Shorter than the time after which the dispatcher can cancel a request.
constexpr Duration kThrottledWriteDelay = 150ms;

using Handle = KernelFile::Handle;

// `offset` stays an outdated size until a thread of the mount has had the inode lock. A caller that
// repeats its write at once would keep failing while that thread has not even requested the lock.
Task<> DelayRepeatedRefusal(FileNodePointer node, uint64_t offset) {
  // A refusal can itself cause the lock request, and so precede it.
  std::erase_if(node->refusal_times, [&](const auto& item) {
    return item.second + kSizeCorrectionTimeout < node->lock_request_time;
  });
  const bool is_first = node->refusal_times.insert_or_assign(offset, GetTime()).second;
  if (!is_first) co_await SleepFor(kSizeCorrectionTimeout);
}

}  // namespace

// With FUSE_ASYNC_DIO, the kernel may send all direct requests of a call at once. It then keeps the
// inode lock until their replies only if the call extends the file.
struct FileCoherence::WriteCall {
  enum class Path : uint8_t {
    kCached,     // The kernel has copied the bytes into its pages.
    kDirect,     // Not every kernel drops the pages that the write replaces.
    kWriteback,  // Pages of a mapping.
  };

  FileNodePointer node;
  pid_t thread_id = 0;
  FileRange range;  // At the kernel's offset.
  const WriteFlags& flags;
  Path path = SelectPath(flags);
  bool is_append = false;
  bool may_be_misplaced = false;
  bool may_be_repeated = false;               // After a refusal, by the kernel, as a cached write.
  bool holds_lock = false;                    // The caller is known to hold the inode lock.
  std::shared_ptr<CachedWrite> cached_write;  // Set for kCached.
  bool has_permitted_growth = false;
  bool has_explicit_offset = false;         // It is no size that the kernel had before that growth.
  std::optional<TaskScope> ownership_wait;  // Runs UnblockUpdates.

  static Path SelectPath(const WriteFlags& flags) {
    if (flags.is_writeback) return Path::kWriteback;
    return flags.is_direct ? Path::kDirect : Path::kCached;
  }

  bool HasOpenFlag(int flag) const { return (flags.open_flags & flag) != 0; }

  // The kernel ends a request at its size limit, and after a first page that is not up to date.
  bool MayHaveSuccessor() const {
    const uint64_t size = range.end - range.begin;
    return size > kMaxFuseWriteBytes - kKernelPageSize ||
           (path == Path::kCached && size < kKernelPageSize && range.end % kKernelPageSize == 0);
  }

  // O_DIRECT requests are concurrent, and only those with O_APPEND can wait and keep their order.
  bool CanBeHidden() const { return !HasOpenFlag(O_DIRECT) || HasOpenFlag(O_APPEND); }

  void RecordArrival(FileHandleId handle, bool has_synchronous_direct_io) {
    KernelFile& file = node->file;
    if (HasOpenFlag(O_APPEND)) file.RecordAppendMode(handle.value);
    node->failed_direct_writer = {};
    // The kernel completes a partial O_DIRECT write through its pages.
    may_be_repeated = has_synchronous_direct_io && path == Path::kDirect &&
                      !file.handles().at(handle.value).is_direct &&
                      file.IsLastWriteEnd(range.begin);
    holds_lock = has_synchronous_direct_io || path == Path::kCached || HasOpenFlag(O_APPEND) ||
                 range.end > file.kernel_size().max();
    file.ConfirmRepliesBeforeWrite(range);
  }

  void RecordStart() const {
    if (path == Path::kCached) ++node->cached_write_count;
    if (path == Path::kWriteback) ++node->writeback_count;
  }

  void RecordEnd() const {
    if (path == Path::kWriteback && --node->writeback_count == 0) node->changed.NotifyAll();
    if (path != Path::kCached) return;
    --node->cached_write_count;
    node->written_back_range = {};
    node->cached_write_time = GetTime();
    node->file.pages().ResetWriteRace();
  }

  // The pages no longer have unapplied bytes of this write.
  void ForgetCachedWrite() const {
    if (node->cached_write == cached_write) node->cached_write.reset();
  }
};

Task<Status> FileCoherence::AdmitTruncation(Call call, uint64_t size, InterruptFlag interrupt) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node) co_return Status();
  const bool follows_failed_write = std::exchange(node->failed_direct_writer, {}) == call.handle;
  KernelFile& file = node->file;
  const KernelSize& bounds = file.kernel_size();
  if (!bounds.Contains(size) && !file.IsOutdatedSize(size)) co_return Status();
  bool is_ftruncate = false;
  while (true) {
    if (!HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).is_owned) {
      if (follows_failed_write) break;  // Its caller must not wait for the owner twice.
      // An empty allocation only acquires the ownership, which makes `file.size()` the true size.
      HIVEFS_CO_TRY(
          co_await filesystem_.Allocate(call.handle, FALLOC_FL_KEEP_SIZE, 0, 0, interrupt));
      continue;
    }
    if (is_ftruncate || size == file.size() || !file.IsOutdatedSize(size)) co_return Status();
    is_ftruncate = co_await IsFtruncate(call, node, size);
    HIVEFS_CO_TRY(CheckCancelled(interrupt));  // Otherwise, /proc may have shown a later call.
    if (!is_ftruncate) break;
  }
  if (bounds.max() <= file.size()) co_await CorrectSize(node, interrupt);
  updater_.StartUpdate(node);
  co_return Status::FromErrno(EINTR, "another host may have changed the file's size");
}

Task<bool> FileCoherence::IsFtruncate(Call call, FileNodePointer node, uint64_t size) {
  NodeAccess& access = device_.GetNodeAccess();
  if (!node->file.MayHaveRemoteBytesFrom(size)) {
    const CallKind kind = co_await access.GetCallKind(call.thread_id);
    if (!node->file.MayHaveRemoteBytesFrom(size)) co_return kind == CallKind::kFtruncate;
  }
  // SETATTR has no open flags, so those of the caller's descriptor must be the handle's.
  const auto is_writable = [](const auto& item) { return item.second.is_writable; };
  if (std::ranges::count_if(node->file.handles(), is_writable) != 1) co_return false;
  co_return co_await access.HasExplicitOffset({call.thread_id, node->inode, size, true});
}

// Precedes the error reply to a caller that holds the inode lock, so that its next call is exact.
Task<> FileCoherence::CorrectSize(FileNodePointer node, InterruptFlag interrupt) {
  // A cancellation would release the lock during the update.
  if (!BeginCommit(interrupt).ok()) co_return;
  const LockedRequest locked_request(node->file);
  co_await AwaitFor(kSizeCorrectionTimeout, updater_.Update(node));
  while (IsRaisingSize(node->id)) co_await node->changed.Wait();
  node->file.ClearOutdatedSizesIfCurrent();
}

bool FileCoherence::IsRaisingSize(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  return node && node->file.IsStoringSize() && !node->is_size_store_unobservable &&
         node->file.HasHandle(&Handle::WritesPages);
}

bool FileCoherence::HasOutdatedSizes(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  return node && node->file.HasOutdatedSizes();
}

Task<Status> FileCoherence::Write(Call call, uint64_t offset, Buffer data, WriteFlags flags) {
  using enum WriteCall::Path;
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node || !node->file.handles().contains(call.handle.value))
    co_return Status::FromErrno(EBADF);
  KernelFile& file = node->file;
  const bool has_direct_handle = file.handles().at(call.handle.value).is_direct;
  WriteCall write{node, call.thread_id, {offset, offset + data.size()}, flags};
  if (write.path != kWriteback) write.RecordArrival(call.handle, has_synchronous_direct_io_);
  std::optional<LockedRequest> locked_request;
  if (write.path == kDirect) {
    // Since Linux 6.6, the kernel has dropped the pages of an uncached write.
    updater_.readers().RecordForcedDrop(call.node);
    if (write.holds_lock) locked_request.emplace(file);
  }
  bool is_answered = false;
  const auto watch = call.WatchCancellation([&] {
    is_answered = true;
    locked_request.reset();
    write.ownership_wait.reset();
  });
  std::optional<TaskScope> lock_probe;
  if (write.path == kDirect && !write.holds_lock && file.HasHandle(&Handle::WritesPages)) {
    // A plain write call is synchronous, so the size need not wait until it has the ownership.
    lock_probe.emplace().Spawn([&]() -> Task<> {
      co_await SleepFor(FileUpdater::kInodeLockTimeout);
      const AppendFlag flag = co_await device_.GetNodeAccess().GetAppendFlag(call.thread_id);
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
    scope.emplace().Spawn(HideWaitingWrite(write, is_owned));
    if (!is_owned) write.ownership_wait.emplace().Spawn(UnblockUpdates(write));
  } else if (has_direct_handle && file.HasHandle(&Handle::WritesPages)) {
    // Not every kernel writes back a mapped page first. Its later writeback would undo this write.
    co_await updater_.DropPages(node, write.range);
  }

  Status status = co_await ApplyWrite(write, call.handle, std::move(data), flags);
  pending_write.reset();
  write.ownership_wait.reset();
  if (write.cached_write) {
    write.cached_write->is_applied = status.ok();
    node->changed.NotifyAll();
  }
  co_await (status.ok() ? FinishWrite(write) : FinishRefusedWrite(write));
  write.ForgetCachedWrite();
  if (!status.ok() && write.path == kDirect && write.range.end > file.kernel_size().min())
    node->failed_direct_writer = call.handle;
  if (write.may_be_misplaced && !write.holds_lock) co_await DelayRepeatedRefusal(node, offset);
  if (!status.ok() && flags.is_writeback) {
    writeback_errors_.RecordError(*node, status);
    co_return Status();
  }
  const bool is_synchronous = !flags.is_writeback && (flags.open_flags & O_DSYNC) != 0;
  if (status.ok() && is_synchronous) status = co_await SyncWrite(node, call.handle);
  lock_probe.reset();
  if (locked_request) co_await FileUpdater::WaitForSizeStore(node);
  while (write.has_permitted_growth && IsRaisingSize(call.node)) co_await node->changed.Wait();
  co_return status;
}

Task<Status> FileCoherence::SyncWrite(FileNodePointer node, FileHandleId handle) {
  const Status status = co_await filesystem_.Sync(handle);
  if (!status.ok()) {
    node->file.RecordFailedWriteReply();
    updater_.RunActions(node);
  }
  co_return status;
}

// Readers must not see the bytes while the write waits, because it may be refused or cancelled.
Task<> FileCoherence::HideWaitingWrite(WriteCall& write, bool is_owned) {
  if (is_owned) co_await SleepFor(kThrottledWriteDelay);
  const Future<> drop = updater_.StartDrop(write.node, {write.range});
  co_await drop;
  write.ForgetCachedWrite();
}

// The caller keeps the inode lock, and perhaps that of its last page, while it awaits the
// ownership. This lets the kernel follow the owner's changes meanwhile, until it is cancelled.
Task<> FileCoherence::UnblockUpdates(WriteCall& write) {
  if (!CheckCancelled(write.flags.interrupt).ok()) co_return;
  const FileNodePointer node = write.node;
  KernelFile& file = node->file;
  co_await SleepFor(FileUpdater::kInodeLockTimeout);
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

Task<Status> FileCoherence::ApplyWrite(WriteCall& write, FileHandleId handle, Buffer data,
                                       WriteFlags flags) {
  // Filesystem::Write must not suspend after its change, which FinishWrite records.
  flags.open_flags &= ~O_SYNC;
  if (flags.is_writeback) co_return co_await ApplyWriteback(write, handle, std::move(data), flags);
  flags.is_append = [&] { return IsAppend(write); };
  if (write.CanBeHidden() &&
      (write.MayHaveSuccessor() || write.node->synchronous_appender == write.thread_id)) {
    flags.find_append_call = [&] { return FindAppendCall(write, handle); };
  }
  // A writeback may have stored some of the bytes already. So the call must neither fail nor start
  // a wait, which a signal could end. FinishWrites keeps the ownership for it.
  flags.ignores_capacity =
      write.cached_write && write.node->written_back_range.Overlaps(write.range);
  co_return co_await filesystem_.Write(handle, write.range.begin, std::move(data), flags);
}

// Which bytes are valid is known only once the host has the ownership and could apply them. If some
// are not, that attempt is abandoned, and the others are written separately.
Task<Status> FileCoherence::ApplyWriteback(WriteCall& write, FileHandleId handle, Buffer data,
                                           WriteFlags flags) {
  FileNode& node = *write.node;
  const std::array<std::shared_ptr<const CachedWrite>, 2> cached_writes{node.cached_write,
                                                                        node.GetNextCachedWrite()};
  const auto may_contain = [&](const std::shared_ptr<const CachedWrite>& cached) {
    return cached && cached->range.Overlaps(write.range);
  };
  Status result;
  for (std::vector<FileRange> parts{write.range}; !parts.empty();) {
    const FileRange part = parts.back();
    parts.pop_back();
    bool is_split = false;
    flags.is_append = [&]() -> Task<Result<bool>> {
      for (const auto& cached : cached_writes) {
        while (may_contain(cached) && !cached->is_applied.has_value()) co_await node.changed.Wait();
      }
      if (node.file.MayWriteBackOldBytes()) {
        co_return Status::FromErrno(ESTALE, "another host has changed the mapped file");
      }
      std::vector<FileRange> valid = node.file.pages().ExcludeMissedWrites(part);
      // The kernel crops a writeback to its own size, which may exceed the file's.
      const uint64_t size = HIVEFS_CO_TRY(filesystem_.GetFileState(node.inode)).size;
      valid = ExcludeRange(valid, {size, kWholeFile.end});
      for (const auto& cached : cached_writes) {
        if (!may_contain(cached) || cached->is_applied.value_or(true)) continue;
        valid = ExcludeRange(valid, cached->range);
        result = Status::FromErrno(ESTALE, "a failed write may have overwritten mapped stores");
      }
      is_split = valid.size() != 1 || valid.front() != part;
      if (!is_split) co_return false;
      parts.insert(parts.end(), valid.begin(), valid.end());
      co_return Status::FromErrno(EAGAIN);
    };
    const Status status = co_await filesystem_.Write(
        handle, part.begin, data.Slice(part.begin - write.range.begin, part.end - part.begin),
        flags);
    if (is_split) continue;
    HIVEFS_CO_TRY(status);
    node.written_back_range.Include(part);
  }
  co_return result;
}

// The host has the ownership, so the file's size is the true one. A request has neither RWF_APPEND
// nor RWF_NOAPPEND. So a write at an outdated size is refused unless /proc shows its call.
Task<Result<bool>> FileCoherence::IsAppend(WriteCall& write) {
  KernelFile& file = write.node->file;
  write.ownership_wait.reset();
  while (write.has_permitted_growth && IsRaisingSize(write.node->id)) {
    co_await write.node->changed.Wait();
  }
  if (write.has_explicit_offset) {
    HIVEFS_CO_TRY(CheckCancelled(write.flags.interrupt));  // Otherwise, it has the inode lock.
    file.ResetOutdatedSizes();
    co_return false;
  }
  const uint64_t offset = write.range.begin;
  const bool has_append_mode = write.HasOpenFlag(O_APPEND);
  if (offset == file.size()) co_return write.is_append = has_append_mode;
  const bool may_be_old_size =
      file.IsOutdatedSize(offset) || (has_append_mode && file.kernel_size().Contains(offset));
  if (!may_be_old_size) co_return false;
  if (has_append_mode) {
    const AppendFlag flag = co_await device_.GetNodeAccess().GetAppendFlag(write.thread_id);
    write.may_be_misplaced = flag == AppendFlag::kNoAppend;
  } else {
    write.may_be_misplaced = !co_await IsPlainWrite(write);
  }
  // After a cancellation, /proc may have shown a later call.
  HIVEFS_CO_TRY(CheckCancelled(write.flags.interrupt));
  if (write.may_be_misplaced) {
    co_return Status::FromErrno(EINTR, "the offset may be an outdated size of the file");
  }
  co_return write.is_append = has_append_mode;
}

// With O_NONBLOCK or O_DIRECT, io_uring can write from the submitter's thread, whose system call is
// then another one. Bytes of another host are replaced only after a proof of the call.
Task<bool> FileCoherence::IsPlainWrite(WriteCall& write) {
  NodeAccess& access = device_.GetNodeAccess();
  const uint64_t offset = write.range.begin;
  if (write.HasOpenFlag(O_NONBLOCK)) co_return false;
  if (!write.node->file.MayHaveRemoteBytesFrom(offset)) {
    co_return co_await access.GetAppendFlag(write.thread_id) != AppendFlag::kMayAppend;
  }
  if (write.HasOpenFlag(O_DIRECT)) co_return false;
  co_return co_await access.HasExplicitOffset({write.thread_id, write.node->inode, offset});
}

Task<std::optional<AppendCall>> FileCoherence::FindAppendCall(WriteCall& write,
                                                              FileHandleId handle) {
  FileNode& node = *write.node;
  node.synchronous_appender.reset();
  const bool has_append_mode = write.HasOpenFlag(O_APPEND);
  if (!has_append_mode && (write.range.begin != node.file.size() || node.plain_writer == handle)) {
    co_return std::nullopt;
  }
  auto call = co_await device_.GetNodeAccess().FindAppendCall(write.thread_id, has_append_mode);
  if (!call) {
    if (!has_append_mode && write.MayHaveSuccessor()) node.plain_writer = handle;
    co_return call;
  }
  call->may_continue = write.MayHaveSuccessor();
  call->is_confirmed_by_reply =
      write.path == WriteCall::Path::kDirect && write.HasOpenFlag(O_DSYNC);
  if (call->may_continue && call->is_confirmed_by_reply)
    node.synchronous_appender = write.thread_id;
  co_return call;
}

Task<> FileCoherence::FinishWrite(WriteCall& write) {
  using enum WriteCall::Path;
  const FileNodePointer& node = write.node;
  KernelFile& file = node->file;
  const auto [offset, end] = write.range;
  const uint64_t old_size = file.size();
  const uint64_t old_kernel_size = file.kernel_size().min();
  if (write.path == kWriteback) co_return updater_.RunActions(node);

  const bool is_misplaced = write.is_append && offset != old_size;
  const FileRange range = is_misplaced ? FileRange{old_size, old_size + end - offset} : write.range;
  if (is_misplaced) {
    file.RecordMisplacedAppend(write.range);
  } else {
    file.RecordExtension(end);
  }
  if (write.path != kCached) {
    co_await FinishUncachedChange(node, range, old_size);
  } else {
    file.pages().RecordCachedWrite();
    // The reply raises the kernel's size, which exposes the padding of an outdated last page.
    const bool extends = end > old_kernel_size;
    if (is_misplaced || file.MayLackCachedWrite() || (extends && !file.HasCurrentPages())) {
      if (!is_misplaced && file.HasHandle(&Handle::MayDirtyPages)) {
        file.pages().RecordMissedWrite(range);
      }
      co_await updater_.DropWrittenPages(node, write.range);
      co_await updater_.DropPages(node, {old_kernel_size, GetPageRange(offset).begin});
    }
    // A direct write whose caller is killed can drop the padded page and send no request.
    if (file.HasHandle(&Handle::WritesDirectly)) {
      updater_.readers().RecordForcedDrop(node->id);
    }
    if (extends) co_await updater_.WaitForReaders(*node);
  }
  file.RecordWriteReply(end, write.path != kCached);
  file.SetUnconfirmedThread(write.holds_lock ? write.thread_id : 0);
  if (!is_misplaced && write.holds_lock) file.ClearOutdatedSizesIfCurrent();
  if (file.HasOutdatedSizes()) file.RequestUpdate();
  updater_.RunActions(node);
}

Task<> FileCoherence::FinishRefusedWrite(WriteCall& write) {
  using enum WriteCall::Path;
  const FileNodePointer& node = write.node;
  KernelFile& file = node->file;
  // The kernel keeps refused bytes in clean pages. Those of a writeback are locked until the reply.
  if (write.path == kWriteback) file.RecordChange(write.range, file.size());
  if (write.path == kCached) co_await updater_.DropWrittenPages(node, write.range);
  // Otherwise, the update corrects the size once it has the inode lock.
  if (write.may_be_misplaced && (write.holds_lock || file.HasLockFailed())) {
    if (write.path == kDirect) co_await updater_.Update(node);
    co_await CorrectSize(node, write.flags.interrupt);
    if (write.may_be_repeated) file.AddOutdatedSizes({write.range.begin, write.range.begin + 1});
  }
  // The next request of an append that may have an outdated offset arrives despite the error.
  const Result<FileState> state = filesystem_.GetFileState(node->inode);
  if (write.path == kDirect && !has_synchronous_direct_io_ &&
      (write.may_be_misplaced || file.IsOutdatedSize(write.range.begin) || !state.ok() ||
       !state->is_owned)) {
    file.AddOutdatedSizes({write.range.end, write.range.end + 1});
  }
  updater_.StartUpdate(node);
}

// Without a readable handle, the next open drops the outdated pages.
Task<> FileCoherence::FinishUncachedChange(FileNodePointer node, FileRange range,
                                           uint64_t old_size) {
  KernelFile& file = node->file;
  file.RecordChange(range, file.size());
  if (!file.HasHandle(&Handle::is_readable)) co_return;
  co_await updater_.UpdatePages(node);
  if (file.size() > old_size || range.end > file.kernel_size().min()) {
    co_await updater_.WaitForReaders(*node);
  }
}

}  // namespace hivefs
