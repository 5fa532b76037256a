#include "client/operations/file_io.h"

#include <fcntl.h>

#include <cerrno>

#include "protocol/inode_update.h"

namespace hivefs {
namespace {

constexpr Duration kOwnershipTransferTime = 20ms;
// An update costs about as much as this many discarded replies.
constexpr uint8_t kDiscardedReplyCount = 4;

Status CheckRange(uint64_t offset, uint64_t length) {
  return offset > kMaxFileSize || length > kMaxFileSize - offset ? Status::FromErrno(EFBIG)
                                                                 : Status();
}

void RecordContentChange(HostInode& inode, Timestamp time) {
  ApplyWriteAttributes({.min_size = inode.content->GetSize(), .time = time}, inode.state);
}

// `operation` cannot fail.
void ChangeAttributes(HostInode& inode, SetAttributesOperation operation) {
  TakeValue(ApplySetAttributes(operation, inode.state));
  inode.content->SetAttributes(std::move(operation));
}

// The kernel sends an append as a write at its own size, which another host may have changed.
// Without O_APPEND, a possible append there fails with EINTR; a repeated call has the true size.
Task<Result<bool>> IsAppend(const OpenFile& file, uint64_t offset, const WriteFlags& flags) {
  if (flags.is_writeback) co_return false;
  const bool has_append_mode = (flags.open_flags & O_APPEND) != 0;
  if (!flags.get_append_flag || offset == file.inode->content->GetSize()) co_return has_append_mode;
  if (!file.outdated_sizes.contains(offset) &&
      !(has_append_mode && offset >= file.min_append_offset)) {
    co_return false;
  }
  const OwnershipPin pin(*file.inode);
  const AppendFlag flag = co_await flags.get_append_flag();
  if (has_append_mode) co_return flag != AppendFlag::kNoAppend;
  if (flag == AppendFlag::kMayAppend) co_return Status::FromErrno(EINTR);
  co_return false;
}

}  // namespace

Task<Status> FileIo::PrepareChange(OpenFilePointer file, uint64_t byte_count,
                                   InterruptFlag interrupt, Duration queue_time) {
  if (!file->is_writable) co_return Status::FromErrno(EBADF);
  const HostInodePointer& inode = file->inode;
  const std::shared_ptr<FileContent> content = inode->content;
  BusyRetry retry(host_.options.write_wait - queue_time, std::move(interrupt));
  while (!inode->AcceptsRecords()) {
    const Status status = co_await ownership_.Acquire(inode);
    if (!status.ok()) HIVEFS_CO_TRY(co_await retry.WaitAfter(status));
  }
  file->holds_ownership = true;
  const OwnershipPin pin(*inode);
  co_return co_await content->WaitForCapacity(byte_count);
}

Task<Result<bool>> FileIo::PrepareWrite(OpenFilePointer file, uint64_t offset, uint64_t length,
                                        const WriteFlags& flags) {
  const HostInodePointer& inode = file->inode;
  const bool acquires_ownership = !file->holds_ownership;
  Status status = co_await PrepareChange(file, length, flags.interrupt, flags.queue_time);
  if (status.ok()) status = BeginCommit(flags.interrupt);
  if (status.ok()) {
    const Result<bool> is_append = co_await IsAppend(*file, offset, flags);
    if (is_append.ok()) co_return is_append;
    status = is_append.status();
    co_await AwaitFor(kLockedPageTimeout, kernel_updater_.UpdateLockedFile(inode));
    if (inode->kernel.HasCurrentSize()) file->outdated_sizes.erase(offset);
  } else if (flags.is_writeback) {
    // The kernel keeps the refused pages as clean. It can drop them only after the reply.
    ++inode->kernel.page_generation;
    std::ignore = host_.kernel.files().InvalidatePages(inode->id(), offset, length);
    co_return status;
  } else if (!acquires_ownership && !file->outdated_sizes.contains(offset)) {
    co_return status;
  }
  // The kernel sends the next part of a direct write despite the error.
  if (file->is_direct || (flags.open_flags & O_DIRECT) != 0)
    file->outdated_sizes.insert(offset + length);
  if (!file->outdated_sizes.empty()) kernel_updater_.StartUpdate(inode);
  co_return status;
}

// The kernel has already copied the bytes into its pages. It can serve them from there while the
// write waits, and also after an error.
Task<Result<bool>> FileIo::PrepareCachedWrite(OpenFilePointer file, uint64_t offset,
                                              uint64_t length, const WriteFlags& flags) {
  HostInode& inode = *file->inode;
  const auto drop_pages = [&] {
    return host_.kernel.files().DropPages(inode.id(), offset, length);
  };
  const bool may_be_refused = !inode.AcceptsRecords();
  if (may_be_refused) {
    std::ignore = drop_pages();
    inode.kernel.read_resume_time = GetTime() + kOwnershipTransferTime;
  }
  const Result<bool> is_append = co_await PrepareWrite(file, offset, length, flags);
  if (may_be_refused) {
    // Reads that did not wait have cached the old bytes.
    if (std::exchange(inode.kernel.read_resume_time, {}) <= GetTime())
      ++inode.kernel.page_generation;
    inode.changed.NotifyAll();
  }
  if (!is_append.ok()) {
    ++inode.kernel.page_generation;
    co_await AwaitFor(kLockedPageTimeout, drop_pages());
  }
  co_return is_append;
}

Task<Status> FileIo::Write(OpenFilePointer file, uint64_t offset, Buffer data, WriteFlags flags) {
  const uint64_t length = data.size();
  if (length == 0) co_return Status();
  const bool bypasses_pages = file->is_direct && !flags.is_writeback;
  if (bypasses_pages && std::ranges::any_of(file->inode->handles, &OpenFile::WritesPages)) {
    // Not every kernel writes back a mapped page first. Its later writeback would undo this write.
    co_await AwaitInvalidation(InvalidatePages(file->inode->id(), offset, length), flags.interrupt);
  }
  KernelFile& kernel = file->inode->kernel;
  const uint64_t page_generation = kernel.applied_page_generation;
  const bool acquires_ownership = !file->holds_ownership;
  const bool is_append = HIVEFS_CO_TRY(co_await (
      file->is_direct || flags.is_writeback ? PrepareWrite(file, offset, length, flags)
                                            : PrepareCachedWrite(file, offset, length, flags)));
  HostInode& inode = *file->inode;
  const uint64_t old_size = inode.content->GetSize();
  const uint64_t file_offset = is_append ? old_size : offset;
  HIVEFS_CO_TRY(CheckRange(file_offset, length));
  const Timestamp now = host_.GetWallTime();
  inode.content->Write(file_offset, std::move(data), now);
  RecordContentChange(inode, now);

  if (file_offset != offset) {
    ++kernel.page_generation;
    kernel.RecordSizeChange(offset, file_offset);
    inode.RecordOutdatedSize(offset + length);
  }
  if (bypasses_pages) {
    if (std::ranges::all_of(inode.handles, &OpenFile::is_direct)) {
      ++kernel.page_generation;
      if (file_offset + length > old_size) kernel.discard_count = kDiscardedReplyCount;
    } else {
      // No other reply may raise the size before the old last page is dropped.
      if (file_offset + length > old_size) kernel.RecordSizeChange(old_size, file_offset + length);
      // Not every kernel drops the cached pages that a write through a direct handle replaces.
      co_await AwaitInvalidation(InvalidatePages(inode.id(), file_offset, length), flags.interrupt);
    }
    if (!kernel.HasCurrentSize()) co_await kernel_updater_.UpdateSizeBeforeReply(file->inode);
  } else if (file_offset != offset) {
    co_await kernel_updater_.DropMisplacedPages(file->inode, offset, length, file_offset);
  } else if (acquires_ownership && page_generation != kernel.page_generation) {
    // Another host has written. An update during this request may have dropped the written pages,
    // and a read may have cached their old bytes.
    ++kernel.page_generation;
    co_await AwaitFor(kLockedPageTimeout, kernel_updater_.UpdateLockedFile(file->inode));
  }
  // The call may continue with further requests, whose pages a higher size would expose.
  if (!file->outdated_sizes.empty()) kernel_updater_.StartUpdate(file->inode);
  if (!flags.is_writeback && (flags.open_flags & O_DSYNC) != 0)
    HIVEFS_CO_TRY(co_await Sync(file->inode));
  if (is_append && file_offset == offset && !IsInterrupted(flags.interrupt)) {
    inode.RecordKernelSize(*file);
  }
  co_return Status();
}

Task<> FileIo::InvalidatePages(InodeId inode, uint64_t offset, uint64_t length) {
  co_await host_.kernel.files().InvalidatePages(inode, offset, length);
}

Task<Status> FileIo::Allocate(OpenFilePointer file, int mode, uint64_t offset, uint64_t length,
                              InterruptFlag interrupt) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | kZeroingModes)) != 0) {
    co_return Status::FromErrno(EOPNOTSUPP);
  }
  HIVEFS_CO_TRY(CheckRange(offset, length));
  HIVEFS_CO_TRY(co_await PrepareChange(file, 0, interrupt));
  HIVEFS_CO_TRY(BeginCommit(interrupt));
  HostInode& inode = *file->inode;
  const Timestamp now = host_.GetWallTime();
  const uint64_t size = inode.content->GetSize();
  if ((mode & kZeroingModes) != 0 && offset < size && length > 0) {
    inode.content->PunchHole(offset, std::min(length, size - offset), now);
    RecordContentChange(inode, now);
  }
  // A deduplicating pool cannot reserve space, so an allocation only sets the size.
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0 && offset + length > size) {
    ChangeAttributes(
        inode, {.inode = inode.id(), .size = offset + length, .modify_time = now, .time = now});
  }
  if (file->is_synchronous) co_return co_await Sync(file->inode);
  co_await kernel_updater_.UpdateSizeBeforeReply(file->inode);
  co_return Status();
}

Task<Result<uint64_t>> FileIo::Clone(OpenFilePointer source, OpenFilePointer destination,
                                     CloneRange range, InterruptFlag interrupt) {
  const std::shared_ptr<FileContent> source_content = source->inode->content;
  const uint64_t source_size = source_content->GetSize();
  if (range.source_offset >= source_size || range.length == 0) co_return uint64_t{0};
  range.length = std::min(range.length, source_size - range.source_offset);
  HIVEFS_CO_TRY(CheckRange(range.destination_offset, range.length));
  HIVEFS_CO_TRY(co_await PrepareChange(destination, 0, interrupt));
  HostInode& inode = *destination->inode;
  const OwnershipPin pin(inode);
  const Timestamp now = host_.GetWallTime();
  uint64_t copied_bytes = 0;
  while (copied_bytes < range.length) {
    const CloneRange rest{range.source_offset + copied_bytes,
                          range.destination_offset + copied_bytes, range.length - copied_bytes};
    const Result<uint64_t> length =
        co_await inode.content->CloneFrom(*source_content, rest, now, interrupt);
    if (!length.ok() && copied_bytes == 0) co_return length;
    if (!length.ok() || *length == 0) break;
    RecordContentChange(inode, now);
    copied_bytes += *length;
    if (IsInterrupted(interrupt)) break;
  }
  if (destination->is_synchronous) HIVEFS_CO_TRY(co_await Sync(destination->inode));
  co_await kernel_updater_.UpdateSizeBeforeReply(destination->inode);
  co_return copied_bytes;
}

Task<Status> FileIo::Sync(HostInodePointer inode) {
  if (!inode->IsOwned()) co_return Status();
  const std::shared_ptr<FileContent> content = inode->content;
  HIVEFS_CO_TRY(co_await content->Sync());
  co_return co_await host_.pipeline->WaitUntilDurable(inode->last_name_sequence);
}

}  // namespace hivefs
