#include <fcntl.h>

#include "client/files/sibling_prefetch.h"
#include "client/filesystem.h"
#include "client/host_components.h"

namespace hivefs {

Task<Result<OpenReply>> Filesystem::Open(Caller caller, InodeId inode, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) PrefetchSiblingFiles(host_->context, inode);
  return BeginOperation().handles.Open(std::move(caller), inode, flags,
                                       host_->context.options.write_wait);
}

Task<Result<BufferList>> Filesystem::Read(FileHandleId handle, uint64_t offset, size_t length) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  const std::shared_ptr<FileContent> content = file->inode->content;
  const auto would_be_padded = [&] {
    return file->inode->kernel.is_size_too_high && !file->is_direct &&
           file->inode->kernel.truncation_size != content->GetSize() &&
           offset + length > content->GetSize();
  };
  if (would_be_padded()) {
    co_await host_->kernel_updater.UpdateSizeBeforeReply(file->inode);
    if (would_be_padded()) co_return Status::FromErrno(ESTALE);
  }
  file->inode->kernel.was_read = true;
  BufferList data = HIVEFS_CO_TRY(co_await content->Read(offset, length));
  if (!file->is_direct && file->inode->kernel.truncation_size && GetTotalSize(data) < length) {
    co_await host_->kernel_updater.WaitForTruncation(file->inode);
  }
  co_return data;
}

Task<Result<Semaphore::Permit>> Filesystem::LockAppends(FileHandleId handle) {
  const OpenFilePointer file = HIVEFS_CO_TRY(host_->handles.GetFile(handle));
  if (!file->append_mutex) file->append_mutex = std::make_unique<Semaphore>(1);
  co_return co_await file->append_mutex->Acquire();
}

Task<Status> Filesystem::Write(FileHandleId handle, uint64_t offset, Buffer data,
                               WriteFlags flags) {
  OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  co_return co_await host_->io.Write(std::move(file), offset, std::move(data), std::move(flags));
}

Task<Status> Filesystem::Flush(FileHandleId handle, uint64_t lock_owner) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  const HostInodePointer inode = file->inode;
  file->expects_flush = false;
  Status status;
  // A read-only handle may have created the file, but it does not sync for another writer.
  if (file->is_writable || !inode->HasWritableHandle()) status = co_await host_->io.Sync(inode);
  if (inode->has_locks || file->uses_locks) {
    HIVEFS_CO_TRY(co_await host_->locks.CloseDescriptor(file, lock_owner));
  }
  co_return status;
}

Task<> Filesystem::Release(FileHandleId handle) {
  const Result<OpenFilePointer> file = BeginOperation().handles.GetFile(handle);
  if (!file.ok()) co_return;
  host_->handles.Close(handle);
  std::ignore = co_await host_->locks.ReleaseHandle(*file);
}

Task<Status> Filesystem::Sync(FileHandleId handle) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  co_return co_await host_->io.Sync(file->inode);
}

Task<Status> Filesystem::Allocate(FileHandleId handle, int mode, uint64_t offset, uint64_t length) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  co_return co_await host_->io.Allocate(file, mode, offset, length);
}

Task<Result<uint64_t>> Filesystem::Seek(FileHandleId handle, uint64_t offset, int whence) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  const std::shared_ptr<FileContent> content = file->inode->content;
  co_return co_await content->Seek(offset, whence);
}

Task<Result<uint64_t>> Filesystem::CopyFileRange(CopyRange range) {
  HandleTable& handles = BeginOperation().handles;
  const OpenFilePointer source = HIVEFS_CO_TRY(handles.GetFile(range.source));
  const OpenFilePointer destination = HIVEFS_CO_TRY(handles.GetFile(range.destination));
  co_return co_await host_->io.Clone(source, destination,
                                     {range.source_offset, range.destination_offset, range.length});
}

Task<> Filesystem::UpdateLockedFile(InodeId inode) {
  if (const HostInodePointer file = host_->context.inodes.Find(inode)) {
    co_await host_->kernel_updater.UpdateLockedFile(file);
  }
  co_await ReloadPermissions(inode);
}

Task<Result<std::optional<FileLock>>> Filesystem::TestLock(FileHandleId handle, FileLock lock) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  co_return co_await host_->locks.TestLock(file, lock);
}

Task<Status> Filesystem::SetLock(Caller caller, FileHandleId handle, FileLock lock, bool wait) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  co_return co_await host_->locks.SetLock(file, lock, wait, caller.interrupt);
}

}  // namespace hivefs
