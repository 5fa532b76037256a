#include "client/operations/handle_table.h"

#include <fcntl.h>

#include <cerrno>

namespace hivefs {
namespace {

// The kernel chooses an append's offset, and so the file position, before the write can wait for
// the ownership. So the open waits, unless one owner keeps the file for longer than this.
constexpr Duration kAppendOwnerTimeout = 1s;
constexpr Duration kYieldCheckInterval = 5ms;

Future<bool> IsTruncating(int flags, const TruncationQuery& will_truncate) {
  const bool has_flag = (flags & O_TRUNC) != 0;
  return has_flag || !will_truncate ? MakeReadyFuture(has_flag) : will_truncate();
}

}  // namespace

Task<Result<OpenReply>> HandleTable::Open(Caller caller, InodeId inode, int flags,
                                          Duration write_wait, TruncationQuery will_truncate) {
  // The handle exists from the start, so that neither a recall nor the reaper takes the inode.
  const FileHandleId handle = AddHandle(host_.inodes.FindOrInsert(inode), flags);
  const OpenFilePointer file = files_.at(handle);
  const Status status =
      co_await PrepareFile(caller, file, flags, write_wait, std::move(will_truncate));
  if (!status.ok()) {
    Close(handle);
    co_return status;
  }
  co_return ChooseCaching(handle, *file, flags);
}

OpenReply HandleTable::OpenNewFile(const HostInodePointer& inode, int flags) {
  const FileHandleId handle = AddHandle(inode, flags);
  OpenFile& file = *files_.at(handle);
  file.holds_ownership = file.is_writable;
  file.exempts_writebacks = (flags & O_ACCMODE) == O_RDWR;  // The create has checked the quota.
  return ChooseCaching(handle, file, flags);
}

FileHandleId HandleTable::AddHandle(const HostInodePointer& inode, int flags) {
  const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
  auto file = std::make_shared<OpenFile>(
      OpenFile{.inode = inode,
               .is_writable = is_writable,
               .is_synchronous = (flags & O_DSYNC) != 0,
               .expects_flush = is_writable,
               .only_appends = (flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND)});
  inode->handles.push_back(file.get());
  inode->last_open_time = GetTime();
  ++last_handle_.value;
  files_.emplace(last_handle_, std::move(file));
  return last_handle_;
}

Task<Status> HandleTable::PrepareFile(Caller caller, OpenFilePointer file, int flags,
                                      Duration write_wait, TruncationQuery will_truncate) {
  const HostInodePointer inode = file->inode;
  const bool may_be_reported_closed =
      inode->linked_tick < host_.open_report_tick && !inode->is_unreported && !inode->content;
  HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilReleasedByReplay(inode->id()));
  HIVEFS_CO_TRY(co_await (file->is_writable ? reader_.GetKnownInode(inode->id())
                                            : reader_.GetInode(inode->id())));
  if (!inode->state.IsRegularFile()) {
    co_return Status::FromErrno(inode->directory ? EISDIR : EINVAL);
  }
  if ((flags & O_ACCMODE) == O_RDWR)
    file->exempts_writebacks = (co_await host_.quotas.CheckWrite(inode->state.GetProject())).ok();
  // A later loss makes the handle stale.
  if (file->is_writable && (flags & O_TRUNC) == 0) {
    HIVEFS_CO_TRY(host_.CheckWritable());
    const Status loss = co_await host_.lost_changes.CheckNoLossAfterSalvage(inode->id());
    if (!loss.ok()) {
      if (!co_await IsTruncating(flags, will_truncate)) co_return loss;
    }
  }
  if (file->is_writable) {
    HIVEFS_CO_TRY(co_await AcquireAtOpen(caller, file, flags, write_wait, will_truncate));
    if (caller.permission_check) {
      const uint32_t access = (flags & O_ACCMODE) == O_WRONLY ? S_IWOTH : S_IROTH | S_IWOTH;
      HIVEFS_CO_TRY(RecheckAccess(*caller.permission_check, inode->state, access));
    }
  }
  if (may_be_reported_closed && !inode->IsOwned() && inode->state.attributes.link_count == 0) {
    co_return Status::FromErrno(ESTALE, "the hive may be removing the unlinked inode");
  }
  if ((flags & O_TRUNC) == 0 || (file->is_writable && !file->holds_ownership)) co_return Status();

  SetAttributesOperation truncation{
      .inode = inode->id(),
      .size = 0,
      .derivation =
          AttributeDerivation{.modify_time_is_now = true, .write_check = caller.permission_check}};
  co_return co_await attributes_.Apply(inode, std::move(truncation), caller.interrupt);
}

// An open that changes nothing succeeds without the ownership if a live owner keeps it.
Task<Status> HandleTable::AcquireAtOpen(Caller caller, OpenFilePointer file, int flags,
                                        Duration write_wait, TruncationQuery will_truncate) {
  const HostInodePointer inode = file->inode;
  HIVEFS_CO_TRY(host_.CheckWritable());
  while (file->only_appends && GetTime() < inode->append_yield_deadline) {
    HIVEFS_CO_TRY(CheckCancelled(caller.interrupt));
    co_await SleepFor(kYieldCheckInterval);
  }
  BusyRetry retry(write_wait, caller.interrupt);
  uint64_t owner_generation = 0;
  TimePoint owner_deadline;
  while (true) {
    HIVEFS_CO_TRY(CheckCancelled(caller.interrupt));
    const Status status =
        co_await ownership_.Acquire(inode, file->only_appends && (flags & O_TRUNC) == 0);
    if (status.ok()) break;
    if (IsDeclinedByOwner(status)) {
      if (co_await IsTruncating(flags, std::exchange(will_truncate, {}))) flags |= O_TRUNC;
      HIVEFS_CO_TRY(co_await reader_.GetInode(inode->id()));
      if (inode->IsOwned() || !inode->state.owner.journal) continue;
      if ((flags & O_TRUNC) == 0 || inode->state.attributes.size == 0) {
        if ((flags & O_APPEND) != 0 && owner_generation != inode->state.owner.generation) {
          owner_generation = inode->state.owner.generation;
          owner_deadline = GetTime() + kAppendOwnerTimeout;
        }
        if (GetTime() >= owner_deadline) co_return Status();
        if (!(co_await retry.WaitAfter(status)).ok()) co_return Status();
        continue;
      }
    }
    HIVEFS_CO_TRY(co_await retry.WaitAfter(status));
  }
  file->holds_ownership = true;
  co_return Status();
}

Task<Result<bool>> HandleTable::IsEmptyUnderOtherOwner(HostInodePointer inode) {
  const auto is_empty_and_foreign = [&inode] {
    return inode->state.attributes.size == 0 && inode->state.owner.journal && !inode->IsOwned();
  };
  if (!inode->HasWritableHandle() || !is_empty_and_foreign()) co_return false;
  // An owner that is down may have uncommitted bytes.
  if (!IsDeclinedByOwner(co_await ownership_.Acquire(inode, false))) co_return false;
  HIVEFS_CO_TRY(co_await reader_.GetInode(inode->id()));
  co_return is_empty_and_foreign();
}

OpenReply HandleTable::ChooseCaching(FileHandleId handle, OpenFile& file, int flags) {
  HostInode& inode = *file.inode;
  if (!inode.content) inode.content = host_.contents.OpenContent(inode.state);
  if (file.only_appends) file.first_append_deadline = GetTime() + kAppendOwnerTimeout;
  // A store to a mapping cannot wait for the ownership, and a direct handle cannot be mapped
  // shared.
  const bool lacks_ownership = file.is_writable && !file.holds_ownership;
  // The page cache only adds a copy for a write-only handle, which cannot be mapped at all.
  const bool is_bulk_writer =
      (flags & O_ACCMODE) == O_WRONLY && (inode.handles.size() == 1 || (flags & O_APPEND) != 0);
  return {.handle = handle, .direct_io = lacks_ownership || is_bulk_writer};
}

void HandleTable::Close(FileHandleId handle) {
  const auto entry = files_.extract(handle);
  if (!entry) return;
  const OpenFile& file = *entry.mapped();
  HostInode& inode = *file.inode;
  std::erase(inode.handles, &file);
  if (file.is_writable && inode.AcceptsRecords() && !inode.HasWritableHandle()) {
    inode.content->FinishWriting();
    inode.last_change_time = GetTime();
  }
  if (inode.handles.empty() && !inode.IsOwned()) inode.content = nullptr;
  inode.changed.NotifyAll();
}

Result<OpenFilePointer> HandleTable::GetFile(FileHandleId handle) {
  const auto found = files_.find(handle);
  if (found == files_.end()) return Status::FromErrno(EBADF);
  return found->second;
}

std::vector<FileHandleId> HandleTable::ListHandles() const {
  std::vector<FileHandleId> handles;
  handles.reserve(files_.size());
  for (const auto& [handle, file] : files_) handles.push_back(handle);
  return handles;
}

}  // namespace hivefs
