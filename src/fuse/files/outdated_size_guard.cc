#include "fuse/files/outdated_size_guard.h"

#include "async/wait.h"
#include "fuse/files/write_call.h"

namespace hivefs {
namespace {

// The kernel accepts no lower size during a truncation, or a cached write beyond its size.
constexpr Duration kSizeCorrectionTimeout = 100ms;

}  // namespace

Task<Status> OutdatedSizeGuard::AdmitTruncation(FileCall call, uint64_t size,
                                                InterruptFlag interrupt) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node) co_return Status();
  const bool follows_failed_write =
      std::exchange(node->refusals.failed_direct_writer_, {}) == call.handle;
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
      is_ftruncate = false;  // Bytes of another host need a stronger proof.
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

Task<bool> OutdatedSizeGuard::IsFtruncate(FileCall call, KernelFileInodePointer node,
                                          uint64_t size) {
  CallerInspector& inspector = device_.GetCallerInspector();
  if (!node->file.MayHaveRemoteBytesFrom(size)) {
    const CallKind kind = co_await inspector.GetCallKind(call.thread_id);
    if (!node->file.MayHaveRemoteBytesFrom(size)) co_return kind == CallKind::kFtruncate;
  }
  // SETATTR has no open flags, so those of the caller's descriptor must be the handle's.
  const auto is_writable = [](const auto& item) { return item.second.is_writable; };
  if (std::ranges::count_if(node->file.handles(), is_writable) != 1) co_return false;
  co_return co_await inspector.HasExplicitOffset({call.thread_id, node->inode, size, true});
}

Task<> OutdatedSizeGuard::CorrectSize(KernelFileInodePointer node, InterruptFlag interrupt) {
  // A cancellation would release the lock during the update.
  if (!BeginCommit(interrupt).ok()) co_return;
  const LockedRequest locked_request(node->file);
  co_await AwaitFor(kSizeCorrectionTimeout, updater_.Update(node));
  while (node->IsRaisingSize()) co_await node->changed.Wait();
  node->file.ClearOutdatedSizesIfCurrent();
}

// `offset` stays an outdated size until a thread of the mount has had the inode lock. A caller that
// repeats its write at once would keep failing while that thread has not even requested the lock.
Task<> OutdatedSizeGuard::DelayRepeatedRefusal(KernelFileInodePointer node, uint64_t offset) {
  // A refusal can itself cause the lock request, and so precede it.
  std::erase_if(node->refusals.times_, [&](const auto& item) {
    return item.second + kSizeCorrectionTimeout < node->lock_request_time;
  });
  const bool is_first = node->refusals.times_.insert_or_assign(offset, GetTime()).second;
  if (!is_first) co_await SleepFor(kSizeCorrectionTimeout);
}

// The host has the ownership, so the file's size is the true one. A request has neither RWF_APPEND
// nor RWF_NOAPPEND. So a write at an outdated size is refused unless /proc shows its call.
Task<Result<bool>> OutdatedSizeGuard::IsAppend(WriteCall& write) {
  KernelFile& file = write.node->file;
  while (write.has_permitted_growth && write.node->IsRaisingSize()) {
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
    const AppendFlag flag = co_await device_.GetCallerInspector().GetAppendFlag(write.thread_id);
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
Task<bool> OutdatedSizeGuard::IsPlainWrite(WriteCall& write) {
  CallerInspector& inspector = device_.GetCallerInspector();
  const uint64_t offset = write.range.begin;
  if (write.HasOpenFlag(O_NONBLOCK)) co_return false;
  if (!write.node->file.MayHaveRemoteBytesFrom(offset)) {
    co_return co_await inspector.GetAppendFlag(write.thread_id) != AppendFlag::kMayAppend;
  }
  if (write.HasOpenFlag(O_DIRECT)) co_return false;
  co_return co_await inspector.HasExplicitOffset({write.thread_id, write.node->inode, offset});
}

}  // namespace hivefs
