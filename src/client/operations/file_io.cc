#include "client/operations/file_io.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "client/kernel/kernel_pages.h"
#include "protocol/inode_update.h"

namespace hivefs {
namespace {

Status CheckRange(uint64_t offset, uint64_t length) {
  return offset > kMaxFileSize || length > kMaxFileSize - offset ? Status::FromErrno(EFBIG)
                                                                 : Status();
}

bool IsSynchronous(const HostContext& host, const OpenFile& file) {
  return file.is_synchronous || host.get_sync_mode() == SyncMode::kAll;
}

// The kernel sends a writeback through any handle of the file, whichever mapping has the stores.
bool MayExceedQuota(const OpenFile& file, const WriteFlags& flags) {
  return flags.is_writeback &&
         std::ranges::any_of(file.inode->handles, &OpenFile::exempts_writebacks);
}

// The kernel sends many writebacks at once, so their excess is checked when each is applied. Its
// bound is the journal's size, by which the writes of a disconnected host can exceed a quota too.
Status ApplyWriteback(HostContext& host, HostInode& inode, uint64_t offset, Buffer data,
                      Timestamp time) {
  const ProjectId project = inode.state.GetProject();
  HIVEFS_TRY(host.quotas.CheckExcess(project, host.pipeline->journal().GetCapacityBytes()));
  const uint64_t old_bytes = inode.content->GetMappedBytes();
  inode.content->Write(offset, std::move(data), time);
  host.quotas.RecordGrowth(project,
                           std::max(inode.content->GetMappedBytes(), old_bytes) - old_bytes);
  return {};
}

// `operation` cannot fail.
void ChangeAttributes(HostInode& inode, SetAttributesOperation operation) {
  TakeValue(ApplySetAttributes(operation, inode.state));
  inode.content->SetAttributes(std::move(operation));
}

// No other record moves a change time back (see KeepsLaterChangeTime).
void ResetFutureChangeTime(HostInode& inode, Timestamp now) {
  if (now < inode.state.attributes.change_time)
    ChangeAttributes(inode, {.inode = inode.id(), .time = now});
}

void RecordContentChange(HostInode& inode, Timestamp time) {
  ResetFutureChangeTime(inode, time);
  ApplyWriteAttributes({.min_size = inode.content->GetSize(), .time = time}, inode.state);
}

}  // namespace

Task<Status> FileIo::PrepareChange(OpenFilePointer file, std::optional<uint64_t> byte_count,
                                   InterruptFlag interrupt, ChangePreparation prepare,
                                   Duration queue_time, bool is_writeback) {
  if (!file->is_writable) co_return Status::FromErrno(EBADF);
  const HostInodePointer& inode = file->inode;
  const std::shared_ptr<FileContent> content = inode->content;
  // Before this host's last change, the queue was waiting for the hive and not for an owner.
  queue_time = GetTime() - std::max(GetTime() - queue_time, inode->last_change_time);
  BusyRetry retry(host_.options.write_wait - queue_time, std::move(interrupt));
  while (!inode->AcceptsRecords()) {
    const Status status = co_await ownership_.Acquire(inode, file->only_appends && byte_count > 0);
    if (!status.ok()) HIVEFS_CO_TRY(co_await retry.WaitAfter(status));
  }
  HIVEFS_CO_TRY(file->CheckNotStale());
  file->holds_ownership = true;
  const OwnershipPin pin(*inode);
  if (prepare) HIVEFS_CO_TRY(co_await prepare());
  if (byte_count) co_return co_await content->WaitForCapacity(*byte_count, is_writeback);
  HIVEFS_CO_TRY(file->CheckNotStale());
  co_return content->CheckWritable();
}

Task<Status> FileIo::Write(OpenFilePointer file, uint64_t offset, Buffer data, WriteFlags flags) {
  const uint64_t length = data.size();
  if (length == 0) co_return Status();
  file->only_appends &= (flags.open_flags & O_APPEND) != 0;
  if (const ProjectId project = file->inode->state.GetProject();
      project && !flags.ignores_capacity) {
    const bool may_exceed_quota = MayExceedQuota(*file, flags);
    const Status status = co_await host_.quotas.CheckWrite(project);
    if (!may_exceed_quota) HIVEFS_CO_TRY(status);
  }
  const auto byte_count = flags.ignores_capacity ? std::nullopt : std::optional(length);
  HIVEFS_CO_TRY(co_await PrepareChange(file, byte_count, flags.interrupt, flags.prepare,
                                       flags.queue_time, flags.is_writeback));
  HostInode& inode = *file->inode;
  const int open_flags = flags.is_writeback ? 0 : flags.open_flags;
  bool is_append = (open_flags & O_APPEND) != 0;
  std::optional<AppendCall> append_call;
  if (flags.find_append_call) {
    const OwnershipPin pin(inode);
    append_call = co_await flags.find_append_call();
    HIVEFS_CO_TRY(file->CheckNotStale());
  }
  if (flags.is_append) {
    const OwnershipPin pin(inode);
    is_append = HIVEFS_CO_TRY(co_await flags.is_append());
  }
  if (flags.check_caller) HIVEFS_CO_TRY(flags.check_caller());
  file->only_appends &= is_append;
  file->first_append_deadline = {};
  if (is_append) offset = inode.content->GetSize();
  HIVEFS_CO_TRY(CheckRange(offset, length));
  HIVEFS_CO_TRY(BeginCommit(flags.interrupt));
  const Timestamp now = host_.GetWallTime();
  if (flags.is_writeback) {
    HIVEFS_CO_TRY(ApplyWriteback(host_, inode, offset, std::move(data), now));
  } else {
    inode.content->WriteForCall(offset, std::move(data), now, std::move(append_call));
  }
  RecordContentChange(inode, now);
  if ((open_flags & O_DSYNC) != 0) co_return co_await Sync(file->inode);
  co_return Status();
}

Task<Status> FileIo::Allocate(OpenFilePointer file, int mode, uint64_t offset, uint64_t length,
                              InterruptFlag interrupt, ChangePreparation prepare) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | kZeroingModes)) != 0) {
    co_return Status::FromErrno(EOPNOTSUPP);
  }
  HIVEFS_CO_TRY(CheckRange(offset, length));
  if ((mode & kZeroingModes) != 0) {
    HIVEFS_CO_TRY(co_await host_.pipeline->CheckMetadataSpace(file->inode->id()));
  } else {
    HIVEFS_CO_TRY(co_await host_.quotas.CheckWrite(file->inode->state.GetProject()));
  }
  HIVEFS_CO_TRY(co_await PrepareChange(file, 0, interrupt, std::move(prepare)));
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
    ResetFutureChangeTime(inode, now);
    ChangeAttributes(
        inode, {.inode = inode.id(), .size = offset + length, .modify_time = now, .time = now});
  }
  if (IsSynchronous(host_, *file)) co_return co_await Sync(file->inode);
  co_return Status();
}

Task<Result<uint64_t>> FileIo::Clone(std::shared_ptr<FileContent> source,
                                     OpenFilePointer destination, CloneRange range,
                                     InterruptFlag interrupt, ChangePreparation prepare) {
  const uint64_t source_size = source->GetSize();
  if (range.source_offset >= source_size || range.length == 0) co_return uint64_t{0};
  range.length = std::min(range.length, source_size - range.source_offset);
  HIVEFS_CO_TRY(CheckRange(range.destination_offset, range.length));
  const ProjectId project = destination->inode->state.GetProject();
  HIVEFS_CO_TRY(co_await host_.quotas.CheckWrite(project));
  HIVEFS_CO_TRY(co_await PrepareChange(destination, 0, interrupt, std::move(prepare)));
  HostInode& inode = *destination->inode;
  const OwnershipPin pin(inode);
  const Timestamp now = host_.GetWallTime();
  uint64_t copied_bytes = 0;
  while (copied_bytes < range.length) {
    const CloneRange rest{range.source_offset + copied_bytes,
                          range.destination_offset + copied_bytes, range.length - copied_bytes};
    const Result<uint64_t> length = co_await inode.content->CloneFrom(
        *source, rest, now, interrupt, /*may_drain=*/copied_bytes == 0);
    if (!length.ok() && copied_bytes == 0) co_return length;
    if (!length.ok() || *length == 0) break;
    RecordContentChange(inode, now);
    copied_bytes += *length;
    // The kernel discards the last page of a copy, with any stores of a mapping to the rest of it.
    const bool is_over_quota = project && !(co_await host_.quotas.CheckWrite(project)).ok();
    if (is_over_quota || IsInterrupted(interrupt)) {
      const uint64_t page_end = GetPaddingRange(range.destination_offset + copied_bytes).end;
      range.length = std::min(range.length, page_end - range.destination_offset);
    }
  }
  if (IsSynchronous(host_, *destination)) HIVEFS_CO_TRY(co_await Sync(destination->inode));
  co_return copied_bytes;
}

Task<Status> FileIo::Sync(HostInodePointer inode) {
  if (!inode->IsOwned()) co_return Status();
  const std::shared_ptr<FileContent> content = inode->content;
  HIVEFS_CO_TRY(co_await content->Sync());
  co_return co_await host_.pipeline->WaitUntilDurable(inode->last_name_sequence);
}

}  // namespace hivefs
