#include <fcntl.h>

#include "async/wait.h"
#include "fuse/coherence/file_coherence.h"

namespace hivefs {
namespace {

// The kernel accepts no lower size during a cached write beyond its size.
constexpr Duration kAppendCorrectionTimeout = 100ms;
// Shorter than the time after which the dispatcher can cancel a request.
constexpr Duration kThrottledWriteDelay = 150ms;

using Handle = KernelFile::Handle;

}  // namespace

struct FileCoherence::WriteCall {
  enum class Path : uint8_t {
    kCached,        // The kernel has copied the bytes into its pages.
    kDirectHandle,  // Not every kernel drops the pages that the write replaces.
    kDirectFlag,    // O_DIRECT. It may be asynchronous, and then does not hold the inode lock.
    kWriteback,     // Pages of a mapping.
  };

  FileNodePointer node;
  pid_t thread_id = 0;
  FileRange range;  // At the kernel's offset.
  bool has_append_mode = false;
  Path path = Path::kCached;
  bool is_append = false;
  bool may_be_misplaced = false;
  std::shared_ptr<CachedWrite> cached_write;  // Set for kCached.

  static Path SelectPath(const WriteFlags& flags, bool has_direct_handle) {
    if (flags.is_writeback) return Path::kWriteback;
    if ((flags.open_flags & O_DIRECT) != 0) return Path::kDirectFlag;
    return has_direct_handle ? Path::kDirectHandle : Path::kCached;
  }

  // The pages no longer have unapplied bytes of this write.
  void ForgetCachedWrite() const {
    if (node->cached_write == cached_write) node->cached_write.reset();
  }
};

Task<Status> FileCoherence::AdmitTruncation(Call call, uint64_t size, InterruptFlag interrupt) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node) co_return Status();
  const bool follows_failed_request = node->failed_direct_writers.erase(call.handle) != 0;
  KernelFile& file = node->file;
  // An ftruncate sends the same request. Only a `size` that the kernel may have had is suspect.
  const auto is_suspect = [&] {
    if (size != file.size()) return file.IsOutdatedSize(size);
    const Result<FileState> state = filesystem_.GetFileState(node->inode);
    return !state.ok() || !state->is_owned;
  };
  if (!is_suspect()) co_return Status();
  const CallKind kind = co_await device_.GetNodeAccess().GetCallKind(call.thread_id);
  if (kind == CallKind::kFtruncate) co_return Status();
  if (kind == CallKind::kWrite || follows_failed_request) {
    // The successful requests of the write have not raised the kernel's size.
    if (size < file.kernel_size().min()) file.RecordFailedWriteReply();
    if (size != file.size()) file.AddOutdatedSizes({size, size + 1});
  } else {
    // A write that fails with EFAULT has sent no request. kOther includes io_uring.
    if (kind != CallKind::kOther && !node->direct_flag_handles.contains(call.handle)) {
      co_return Status();
    }
    // An empty allocation only acquires the ownership, which makes `file.size()` the true size.
    while (size == file.size() && is_suspect()) {
      HIVEFS_CO_TRY(
          co_await filesystem_.Allocate(call.handle, FALLOC_FL_KEEP_SIZE, 0, 0, interrupt));
    }
    if (size == file.size()) co_return Status();
    // The caller holds the inode lock, so each later call takes the kernel's current size.
    if (file.kernel_size().Equals(file.size())) file.ClearOutdatedSizes();
  }
  updater_.StartUpdate(node);
  co_return Status::FromErrno(EINTR, "another host may have changed the file's size");
}

bool FileCoherence::HasOutdatedSizes(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  return node && node->file.HasOutdatedSizes();
}

Task<Status> FileCoherence::Write(Call call, uint64_t offset, Buffer data, WriteFlags flags,
                                  std::function<Task<Status>()> prepare) {
  using enum WriteCall::Path;
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node || !node->file.handles().contains(call.handle.value))
    co_return Status::FromErrno(EBADF);
  KernelFile& file = node->file;
  WriteCall write{
      node, call.thread_id, {offset, offset + data.size()}, (flags.open_flags & O_APPEND) != 0};
  const bool has_direct_handle = file.handles().at(call.handle.value).is_direct;
  if (write.has_append_mode) file.RecordAppendMode(call.handle.value);
  write.path = WriteCall::SelectPath(flags, has_direct_handle);
  if (write.path == kDirectFlag) {
    node->direct_flag_handles.insert(call.handle);
    node->failed_direct_writers.insert(call.handle);
  }
  if (write.path == kCached || write.path == kDirectHandle) {
    file.ConfirmRepliesBeforeWrite(write.range);
  }
  // Since Linux 6.6, the kernel has dropped the pages of an uncached write.
  if (write.path == kDirectHandle || write.path == kDirectFlag) {
    updater_.readers().RecordForcedDrop(call.node);
  }
  std::optional<LockedRequest> locked_request;
  if (write.path == kDirectHandle) locked_request.emplace(file);
  const auto watch = call.WatchCancellation([&] { locked_request.reset(); });
  if (write.path == kCached) ++node->cached_write_count;
  if (write.path == kWriteback) ++node->writeback_count;
  const absl::Cleanup end_write = [&] {
    if (write.path == kWriteback && --node->writeback_count == 0) node->changed.NotifyAll();
    if (write.path != kCached) return;
    --node->cached_write_count;
    node->cached_write_time = GetTime();
    file.pages().ResetWriteRace();
  };
  std::optional<PendingDirectWrite> pending_write;
  if (has_direct_handle && !flags.is_writeback) pending_write.emplace(*node, write.range);
  std::optional<TaskScope> scope;
  if (write.path == kCached) {
    file.pages().BeginCachedWrite(write.range);
    node->cached_write = write.cached_write = std::make_shared<CachedWrite>(write.range);
    const bool is_owned = HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode)).is_owned;
    scope.emplace().Spawn(HideWaitingWrite(write, is_owned));
  } else if (has_direct_handle && file.HasHandle(&Handle::WritesPages)) {
    // Not every kernel writes back a mapped page first. Its later writeback would undo this write.
    co_await updater_.DropPages(node, write.range);
  }

  const bool is_synchronous = !flags.is_writeback && (flags.open_flags & O_DSYNC) != 0;
  Status status;
  if (!flags.is_writeback) status = co_await prepare();
  if (status.ok()) status = co_await ApplyWrite(write, call.handle, std::move(data), flags);
  pending_write.reset();
  if (write.cached_write) {
    write.cached_write->is_applied = status.ok();
    node->changed.NotifyAll();
  }
  co_await (status.ok() ? FinishWrite(write) : FinishRefusedWrite(write));
  write.ForgetCachedWrite();
  if (status.ok() && write.path == kDirectFlag) node->failed_direct_writers.extract(call.handle);
  if (!status.ok() && flags.is_writeback) {
    writeback_errors_.RecordError(*node, status);
    co_return Status();
  }
  if (status.ok() && is_synchronous) {
    status = co_await filesystem_.Sync(call.handle);
    if (!status.ok()) file.RecordFailedWriteReply();
  }
  if (locked_request) co_await FileUpdater::WaitForSizeStore(node);
  co_return status;
}

// Readers must not see the bytes while the write waits, because it may be refused or cancelled.
Task<> FileCoherence::HideWaitingWrite(WriteCall& write, bool is_owned) {
  if (is_owned) co_await SleepFor(kThrottledWriteDelay);
  const Future<> drop = updater_.StartDrop(write.node, {write.range});
  co_await drop;
  write.ForgetCachedWrite();
}

Task<Status> FileCoherence::ApplyWrite(WriteCall& write, FileHandleId handle, Buffer data,
                                       WriteFlags flags) {
  // Filesystem::Write must not suspend after its change, which FinishWrite records.
  flags.open_flags &= ~O_SYNC;
  if (flags.is_writeback) co_return co_await ApplyWriteback(write, handle, std::move(data), flags);
  flags.is_append = [&] { return IsAppend(write); };
  co_return co_await filesystem_.Write(handle, write.range.begin, std::move(data), flags);
}

// Which bytes are valid is known only once the host has the ownership and could apply them. If some
// are not, that attempt is abandoned, and the others are written separately.
Task<Status> FileCoherence::ApplyWriteback(WriteCall& write, FileHandleId handle, Buffer data,
                                           WriteFlags flags) {
  FileNode& node = *write.node;
  const auto other = node.cached_write;
  const bool may_contain_other = other && other->range.Overlaps(write.range);
  Status result;
  for (std::vector<FileRange> parts{write.range}; !parts.empty();) {
    const FileRange part = parts.back();
    parts.pop_back();
    bool is_split = false;
    flags.is_append = [&]() -> Task<Result<bool>> {
      while (may_contain_other && !other->is_applied.has_value()) {
        co_await node.changed.Wait();
      }
      if (node.file.MayWriteBackOldBytes()) {
        co_return Status::FromErrno(ESTALE, "another host has changed the mapped file");
      }
      std::vector<FileRange> valid = node.file.pages().ExcludeMissedWrites(part);
      if (may_contain_other && !other->is_applied.value_or(false)) {
        valid = ExcludeRange(valid, other->range);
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
    if (!is_split) HIVEFS_CO_TRY(status);
  }
  co_return result;
}

// The host has the ownership, so the file's size is the true one. A request has neither RWF_APPEND
// nor RWF_NOAPPEND. Without O_APPEND, a possible append at an old size fails with EINTR.
Task<Result<bool>> FileCoherence::IsAppend(WriteCall& write) {
  const KernelFile& file = write.node->file;
  const uint64_t offset = write.range.begin;
  if (offset == file.size()) co_return write.is_append = write.has_append_mode;
  const bool may_be_old_size = write.has_append_mode
                                   ? file.HasOutdatedSizes() || file.GetKnownSize() != file.size()
                                   : file.IsOutdatedSize(offset);
  if (!may_be_old_size) co_return false;
  const AppendFlag flag = co_await device_.GetNodeAccess().GetAppendFlag(write.thread_id);
  if (write.has_append_mode) co_return write.is_append = flag != AppendFlag::kNoAppend;
  write.may_be_misplaced = flag == AppendFlag::kMayAppend;
  if (write.may_be_misplaced) co_return Status::FromErrno(EINTR);
  co_return false;
}

Task<> FileCoherence::FinishWrite(WriteCall& write) {
  using enum WriteCall::Path;
  const FileNodePointer& node = write.node;
  KernelFile& file = node->file;
  const auto [offset, end] = write.range;
  const uint64_t old_size = file.size();
  const uint64_t old_kernel_size = file.kernel_size().min();
  if (write.path == kWriteback) {
    // It extends the file only if it was sent before an open with O_TRUNC.
    if (end > old_size) file.RecordRemoteChange(end, /*is_rewritten=*/false);
    co_return updater_.RunActions(node);
  }

  const bool is_misplaced = write.is_append && offset != old_size;
  const FileRange range = is_misplaced ? FileRange{old_size, old_size + end - offset} : write.range;
  if (is_misplaced) {
    file.RecordChange(range, range.end);
    file.AddOutdatedSizes({end, end + 1});  // The call may continue there.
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
  file.SetUnconfirmedThread(write.path == kDirectFlag ? 0 : write.thread_id);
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
  if (write.may_be_misplaced) {
    // The error ends the call, so a repeated one takes the size that the kernel has by then.
    const LockedRequest locked_request(file);
    const TimePoint deadline =
        write.path == kDirectHandle ? kNoDeadline : GetTime() + kAppendCorrectionTimeout;
    co_await AwaitUntil(deadline, updater_.Update(node));
    if (file.kernel_size().Equals(file.size())) file.ClearOutdatedSizes();
  }
  // The kernel sends the next part of an O_DIRECT write despite the error.
  if (write.path == kDirectFlag) file.AddOutdatedSizes({write.range.end, write.range.end + 1});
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
