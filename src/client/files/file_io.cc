#include "client/files/file_io.h"

#include <fcntl.h>

#include <cerrno>

#include "protocol/inode_update.h"

namespace hivefs {
namespace {

constexpr Duration kOwnershipTransferTime = 20ms;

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

}  // namespace

Task<Status> FileIo::PrepareChange(OpenFilePointer file, uint64_t byte_count,
                                   InterruptFlag interrupt) {
  if (!file->is_writable) co_return Status::FromErrno(EBADF);
  const HostInodePointer& inode = file->inode;
  const std::shared_ptr<FileContent> content = inode->content;
  BusyRetry retry(host_.options.write_wait, std::move(interrupt));
  while (!inode->AcceptsRecords()) {
    const Status status = co_await ownership_.Acquire(inode);
    if (!status.ok()) HIVEFS_CO_TRY(co_await retry.WaitAfter(status));
  }
  file->holds_ownership = true;
  const OwnershipPin pin(*inode);
  co_return co_await content->WaitForCapacity(byte_count);
}

// The kernel has already copied the bytes into its pages. It can serve them from there while the
// write waits, and also after an error.
Task<Status> FileIo::PrepareCachedWrite(OpenFilePointer file, uint64_t offset, uint64_t length,
                                        InterruptFlag interrupt) {
  const auto drop_pages = [&] {
    ++file->inode->kernel.page_generation;
    return host_.kernel.InvalidatePages(file->inode->id(), offset, length);
  };
  std::optional<TaskScope> timer;
  if (!file->holds_ownership) {
    timer.emplace().Spawn([&]() -> Task<> {
      co_await SleepFor(kOwnershipTransferTime);
      co_await drop_pages();
    });
  }
  const Status status = co_await PrepareChange(file, length, std::move(interrupt));
  if (!status.ok()) co_await AwaitFor(KernelUpdater::kLockedPageTimeout, drop_pages());
  co_return status;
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
  HIVEFS_CO_TRY(co_await (file->is_direct || flags.is_writeback
                              ? PrepareChange(file, length, flags.interrupt)
                              : PrepareCachedWrite(file, offset, length, flags.interrupt)));
  HostInode& inode = *file->inode;
  const int open_flags = flags.is_writeback ? 0 : flags.open_flags;
  // The kernel's offset for an append is its cached size, which another host may have changed.
  const bool is_append = (open_flags & O_APPEND) != 0 &&
                         (!flags.has_kernel_offset || offset >= file->min_append_offset);
  const uint64_t old_size = inode.content->GetSize();
  const uint64_t file_offset = is_append ? old_size : offset;
  HIVEFS_CO_TRY(CheckRange(file_offset, length));
  const Timestamp now = host_.GetWallTime();
  inode.content->Write(file_offset, std::move(data), now);
  RecordContentChange(inode, now);

  if (file_offset != offset) {
    ++kernel.page_generation;
    kernel.RecordSizeChange(offset, file_offset);
  }
  if (bypasses_pages) {
    if (std::ranges::all_of(inode.handles, &OpenFile::is_direct)) {
      ++kernel.page_generation;
    } else {
      // No other reply may raise the size before the old last page is dropped.
      if (file_offset + length > old_size) kernel.RecordSizeChange(old_size, file_offset + length);
      // Not every kernel drops the cached pages that a write through a direct handle replaces.
      co_await AwaitInvalidation(InvalidatePages(inode.id(), file_offset, length), flags.interrupt);
    }
    if (!kernel.HasCurrentSize()) co_await kernel_updater_.UpdateSizeBeforeReply(file->inode);
  } else if (file_offset != offset) {
    co_await kernel_updater_.DropMisplacedPages(file->inode, offset, length, file_offset);
    // The call may continue with further requests, whose pages a higher size would expose.
    kernel_updater_.StartUpdate(file->inode);
  } else if (acquires_ownership && page_generation != kernel.page_generation) {
    // Another host has written. An update during this request may have dropped the written pages,
    // and a read may have cached their old bytes.
    ++kernel.page_generation;
    co_await AwaitFor(KernelUpdater::kLockedPageTimeout,
                      kernel_updater_.UpdateLockedFile(file->inode));
  }
  if ((open_flags & O_DSYNC) != 0) HIVEFS_CO_TRY(co_await Sync(file->inode));
  if (is_append && file_offset == offset && !IsInterrupted(flags.interrupt)) {
    inode.RecordKernelSize(*file);
  }
  co_return Status();
}

Task<> FileIo::InvalidatePages(InodeId inode, uint64_t offset, uint64_t length) {
  co_await host_.kernel.InvalidatePages(inode, offset, length);
}

Task<Status> FileIo::Allocate(OpenFilePointer file, int mode, uint64_t offset, uint64_t length) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | kZeroingModes)) != 0) {
    co_return Status::FromErrno(EOPNOTSUPP);
  }
  HIVEFS_CO_TRY(CheckRange(offset, length));
  HIVEFS_CO_TRY(co_await PrepareChange(file, 0, nullptr));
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
                                     CloneRange range) {
  const std::shared_ptr<FileContent> source_content = source->inode->content;
  const uint64_t source_size = source_content->GetSize();
  if (range.source_offset >= source_size || range.length == 0) co_return uint64_t{0};
  range.length = std::min(range.length, source_size - range.source_offset);
  HIVEFS_CO_TRY(CheckRange(range.destination_offset, range.length));
  HIVEFS_CO_TRY(co_await PrepareChange(destination, 0, nullptr));
  HostInode& inode = *destination->inode;
  const OwnershipPin pin(inode);
  const Timestamp now = host_.GetWallTime();
  uint64_t copied_bytes = 0;
  while (copied_bytes < range.length) {
    const CloneRange rest{range.source_offset + copied_bytes,
                          range.destination_offset + copied_bytes, range.length - copied_bytes};
    const Result<uint64_t> length = co_await inode.content->CloneFrom(*source_content, rest, now);
    if (!length.ok() && copied_bytes == 0) co_return length;
    if (!length.ok() || *length == 0) break;
    RecordContentChange(inode, now);
    copied_bytes += *length;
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
