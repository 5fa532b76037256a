#include <fcntl.h>

#include "client/filesystem.h"
#include "client/host_components.h"
#include "client/operations/names/rename.h"
#include "client/operations/sibling_prefetch.h"

namespace hivefs {

Task<Result<OpenReply>> Filesystem::Open(Caller caller, InodeId inode, int flags,
                                         TruncationQuery will_truncate) {
  if ((flags & O_ACCMODE) == O_RDONLY) {
    PrefetchSiblingFiles(host_->context.inodes, host_->context.contents, inode);
    host_->tree_prefetcher.RecordOpen(inode);
  }
  return BeginOperation().handles.Open(std::move(caller), inode, flags,
                                       host_->context.options.write_wait, std::move(will_truncate));
}

Task<Result<BufferList>> Filesystem::Read(FileHandleId handle, uint64_t offset, size_t length) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().GetUsableFile(handle));
  const HostInodePointer& inode = file->inode;
  const std::shared_ptr<FileContent> content =
      file->old_content ? file->old_content : inode->content;
  Result<BufferList> data = co_await content->Read(offset, length);
  // A page of the file map can be newer than the inode.
  if (content == inode->content && !inode->IsOwned() &&
      (content->GetContentVersion() > inode->state.content_version ||
       inode->state.content_version == kLostContentVersion)) {
    inode->DropInterests();
    HIVEFS_CO_TRY(co_await host_->reader.RefreshInode(inode));
  }
  if (file->old_content && content->GetContentVersion() > file->old_content_version) {
    co_return Status::FromErrno(ESTALE, "another host has rewritten the running program");
  }
  HIVEFS_CO_TRY(file->CheckNotStale());
  co_return data;
}

Result<FileState> Filesystem::GetFileState(InodeId inode) {
  const HostInodePointer file = host_->context.inodes.Find(inode);
  if (!file || !file->state.IsRegularFile()) return Status::FromErrno(ESTALE);
  return FileState{file->state.attributes.size, file->AcceptsRecords(), file->has_locks};
}

Task<Status> Filesystem::RefreshFile(InodeId inode) {
  co_return (co_await host_->reader.GetInode(inode)).status();
}

Task<Result<Semaphore::Permit>> Filesystem::LockAppends(FileHandleId handle, bool may_append) {
  const OpenFilePointer file = HIVEFS_CO_TRY(host_->handles.GetFile(handle));
  if (!may_append && file->holds_ownership) {
    co_return Semaphore::Permit();
  }
  if (!file->append_mutex) file->append_mutex = std::make_unique<Semaphore>(1);
  co_return co_await file->append_mutex->Acquire();
}

Task<Status> Filesystem::Write(FileHandleId handle, uint64_t offset, Buffer data,
                               WriteFlags flags) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().GetUsableFile(handle));
  HIVEFS_CO_TRY(co_await host_->io.Write(file, offset, std::move(data), std::move(flags)));
  co_return file->CheckNotStale();
}

void Filesystem::EndAppend(FileHandleId handle) {
  const Result<OpenFilePointer> file = host_->handles.GetFile(handle);
  if (file.ok() && (*file)->inode->content) (*file)->inode->content->EndAppend();
}

Task<Status> Filesystem::Flush(FileHandleId handle, uint64_t lock_owner) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  const HostInodePointer inode = file->inode;
  file->expects_flush = false;
  const uint64_t last_grant_number = host_->locks.last_grant_number();
  Status status;
  // A read-only handle may have created the file, but it does not sync for another writer.
  if (file->is_writable || (inode->IsOwned() && !inode->HasWritableHandle())) {
    StartCommitBeforeRename(host_->names, *inode);
    status = co_await host_->io.Sync(inode);
  }
  if (inode->has_locks || file->uses_locks) {
    HIVEFS_CO_TRY(co_await host_->locks.CloseDescriptor(file, lock_owner, last_grant_number));
  }
  co_return status.ok() ? file->CheckNotStale() : status;
}

Task<> Filesystem::Release(FileHandleId handle) {
  const Result<OpenFilePointer> file = BeginOperation().handles.GetFile(handle);
  if (!file.ok()) co_return;
  host_->handles.Close(handle);
  std::ignore = co_await host_->locks.ReleaseHandle(*file);
}

Task<Status> Filesystem::Sync(FileHandleId handle) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().GetUsableFile(handle));
  StartCommitBeforeRename(host_->names, *file->inode);
  HIVEFS_CO_TRY(co_await host_->io.Sync(file->inode));
  co_return file->CheckNotStale();
}

Task<Status> Filesystem::Allocate(FileHandleId handle, int mode, uint64_t offset, uint64_t length,
                                  InterruptFlag interrupt, ChangePreparation prepare) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().GetUsableFile(handle));
  HIVEFS_CO_TRY(
      co_await host_->io.Allocate(file, mode, offset, length, interrupt, std::move(prepare)));
  co_return file->CheckNotStale();
}

Task<Result<uint64_t>> Filesystem::Seek(FileHandleId handle, uint64_t offset, int whence) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().GetUsableFile(handle));
  if (file->old_content) co_return Status::FromErrno(ESTALE);
  const std::shared_ptr<FileContent> content = file->inode->content;
  const Result<uint64_t> position = co_await content->Seek(offset, whence);
  HIVEFS_CO_TRY(file->CheckNotStale());
  co_return position;
}

Task<Result<uint64_t>> Filesystem::CopyFileRange(CopyRange range, InterruptFlag interrupt,
                                                 ChangePreparation prepare) {
  const OpenFilePointer source =
      range.snapshot_source ? nullptr : HIVEFS_CO_TRY(host_->GetUsableFile(range.source));
  const OpenFilePointer destination =
      HIVEFS_CO_TRY(BeginOperation().GetUsableFile(range.destination));
  if (source && source->old_content) co_return Status::FromErrno(ESTALE);
  const Result<uint64_t> length = co_await host_->io.Clone(
      source ? source->inode->content : range.snapshot_source, destination,
      {range.source_offset, range.destination_offset, range.length}, interrupt, std::move(prepare));
  if (source) HIVEFS_CO_TRY(source->CheckNotStale());
  HIVEFS_CO_TRY(destination->CheckNotStale());
  co_return length;
}

Task<Result<std::optional<FileLock>>> Filesystem::TestLock(FileHandleId handle, FileLock lock) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().GetUsableFile(handle));
  co_return co_await host_->locks.TestLock(file, lock);
}

Task<Status> Filesystem::SetLock(Caller caller, FileHandleId handle, FileLock lock, bool wait) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().GetUsableFile(handle));
  co_return co_await host_->locks.SetLock(file, lock, wait, caller.interrupt);
}

}  // namespace hivefs
