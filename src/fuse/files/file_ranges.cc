#include "fuse/files/file_ranges.h"

#include <fcntl.h>

namespace hivefs {
namespace {

using Handle = KernelFile::Handle;

bool MayBeMapped(const KernelFileInode& node) {
  return node.file.HasHandle(&Handle::MayDirtyPages) || node.mappable_open_count > 0;
}

// True if the pages of `range` also have other bytes of the file.
bool HasPartialPage(const KernelFile& file, FileRange range) {
  const bool reaches_end = range.end >= std::max(file.size(), file.kernel_size().max());
  return range.begin % kKernelPageSize != 0 || (range.end % kKernelPageSize != 0 && !reaches_end);
}

}  // namespace

Task<Status> FileRanges::Allocate(FileCall call, int mode, FileRange range, InterruptFlag interrupt,
                                  ChangePreparation prepare) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node) co_return Status::FromErrno(EBADF);
  const bool writes_zeros = (mode & ~FALLOC_FL_KEEP_SIZE) != 0;
  FileRange changed_range{writes_zeros ? range.begin : range.end, range.end};
  std::optional<PendingDirectWrite> pending_write;
  if (writes_zeros) {
    pending_write.emplace(*node, range);
    co_await DropChangingPages(node, range);
  }
  const Status status = co_await filesystem_.Allocate(
      call.handle, mode, range.begin, range.end - range.begin, interrupt, std::move(prepare));
  pending_write.reset();
  if (!status.ok()) changed_range = {};
  co_await FinishRangeChange(node, call.thread_id, changed_range,
                             (mode & FALLOC_FL_KEEP_SIZE) == 0);
  co_return status;
}

// After a successful reply, the kernel discards each page of the range, even if it is dirty. After
// EOPNOTSUPP, it copies through its pages instead.
Task<Result<uint64_t>> FileRanges::CopyFileRange(FileCall call, CopyRange copy,
                                                 InterruptFlag interrupt,
                                                 ChangePreparation prepare) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node) co_return Status::FromErrno(EBADF);
  KernelFile& file = node->file;
  FileRange range{copy.destination_offset, copy.destination_offset + copy.length};
  const bool delays_mappings = HasPartialPage(file, range);
  if (delays_mappings) {
    if (MayBeMapped(*node)) co_return Status::FromErrno(EOPNOTSUPP);
    node->copies.partial_page_handles_.insert(call.handle);
  }
  std::optional<PendingDirectWrite> pending_write(std::in_place, *node, range);
  co_await DropChangingPages(node, range);
  const Result<uint64_t> copied_bytes =
      co_await filesystem_.CopyFileRange(copy, interrupt, std::move(prepare));
  pending_write.reset();
  if (copied_bytes.ok()) range.end = range.begin + *copied_bytes;
  const bool has_copied = copied_bytes.ok() && !range.IsEmpty();
  const bool has_partial_page = has_copied && HasPartialPage(file, range);
  if (!has_partial_page || delays_mappings || !MayBeMapped(*node)) {
    if (has_partial_page) node->copies.partial_page_handles_.insert(call.handle);
    co_await FinishRangeChange(node, call.thread_id, range, has_copied);
    co_return copied_bytes;
  }
  // The copy has ended early within a page, so the kernel must repeat it. The error raises no size,
  // and a write at an outdated one would be refused.
  const LockedRequest locked_request(file);
  file.RecordChange(range, std::max(file.size(), range.end));
  co_await FinishRangeChange(node, call.thread_id, range, /*may_extend=*/false);
  co_await updater_.Update(node);
  file.ClearOutdatedSizesIfCurrent();
  co_return Status::FromErrno(EOPNOTSUPP);
}

// A copy holds the inode lock until it has discarded its pages.
Task<bool> FileRanges::WaitForPartialPageCopies(KernelFileInodePointer node) {
  std::set<FileHandleId>& copiers = node->copies.partial_page_handles_;
  if (copiers.empty()) co_return true;
  const InodeLockDemand demand(updater_, node);
  if (co_await updater_.WaitForLock(node)) copiers.clear();
  const bool has_copy = !copiers.empty();
  co_return !has_copy;
}

// The later writeback of a page would undo the change. The caller's PendingDirectWrite keeps the
// pages from being read again.
Task<> FileRanges::DropChangingPages(KernelFileInodePointer node, FileRange range) {
  if (node->file.HasHandle(&Handle::WritesPages) && node->file.pages().MayExist()) {
    co_await updater_.DropPages(node, range);
  }
}

Task<> FileRanges::FinishRangeChange(KernelFileInodePointer node, pid_t thread_id, FileRange range,
                                     bool may_extend) {
  KernelFile& file = node->file;
  file.ConfirmReplies();
  const LockedRequest locked_request(file);
  const uint64_t old_size = file.size();
  if (may_extend) file.RecordExtension(range.end);
  // Another host may have changed the file while the request synced the journal.
  const Result<FileState> state = filesystem_.GetFileState(node->inode);
  if (state.ok() && state->size != file.size()) file.RecordRemoteChange(state->size, false);
  co_await updater_.FinishUncachedChange(node, range, old_size);
  if (may_extend) file.RecordWriteReply(range.end, /*is_direct=*/false);
  file.SetUnconfirmedThread(thread_id);
  updater_.RunActions(node);
  co_await FileUpdater::WaitForSizeStore(node);
}

}  // namespace hivefs
