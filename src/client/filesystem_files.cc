#include <fcntl.h>

#include "client/filesystem.h"
#include "client/host_components.h"
#include "client/operations/sibling_prefetch.h"

namespace hivefs {

Task<Result<OpenReply>> Filesystem::Open(Caller caller, InodeId inode, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) {
    PrefetchSiblingFiles(host_->context, inode);
    host_->tree_prefetcher.RecordOpen(inode);
  }
  return BeginOperation().handles.Open(std::move(caller), inode, flags,
                                       host_->context.options.write_wait);
}

Task<Result<BufferList>> Filesystem::Read(FileHandleId handle, uint64_t offset, size_t length) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  const std::shared_ptr<FileContent> content = file->inode->content;
  co_return co_await content->Read(offset, length);
}

Task<Result<BufferList>> Filesystem::ReadPages(FileHandleId handle, uint64_t offset,
                                               size_t length) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  const HostInodePointer& inode = file->inode;
  const std::shared_ptr<FileContent> content = inode->content;
  KernelFile& kernel = inode->kernel;
  kernel.was_read = true;
  while (kernel.read_resume_time > GetTime()) {
    co_await AwaitUntil(kernel.read_resume_time, inode->changed.Wait());
  }
  while (true) {
    BufferList data = HIVEFS_CO_TRY(co_await content->Read(offset, length));
    const uint64_t size = inode->state.attributes.size;
    const uint64_t visible_end = std::min(offset + length, std::max(kernel.max_old_size, size));
    if (offset + GetTotalSize(data) >= visible_end && !kernel.lowered_size) co_return data;
    // A page of the file map can be newer than the inode.
    if (content->GetSize() < size) {
      inode->DropInterests();
      HIVEFS_CO_TRY(co_await host_->reader.RefreshInode(inode));
    }
    HIVEFS_CO_TRY(co_await host_->kernel_updater.WaitForLowerSize(inode, offset, offset + length));
    co_await YieldToLoop();
  }
}

Task<Result<Semaphore::Permit>> Filesystem::LockAppends(FileHandleId handle, int open_flags) {
  const OpenFilePointer file = HIVEFS_CO_TRY(host_->handles.GetFile(handle));
  if ((open_flags & O_APPEND) == 0 && file->holds_ownership && file->outdated_sizes.empty()) {
    co_return Semaphore::Permit();
  }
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
  const uint64_t last_grant_number = host_->locks.last_grant_number();
  Status status;
  // A read-only handle may have created the file, but it does not sync for another writer.
  if (file->is_writable || !inode->HasWritableHandle()) status = co_await host_->io.Sync(inode);
  if (inode->has_locks || file->uses_locks) {
    HIVEFS_CO_TRY(co_await host_->locks.CloseDescriptor(file, lock_owner, last_grant_number));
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

Task<Status> Filesystem::Allocate(FileHandleId handle, int mode, uint64_t offset, uint64_t length,
                                  InterruptFlag interrupt) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  co_return co_await host_->io.Allocate(file, mode, offset, length, interrupt);
}

Task<Result<uint64_t>> Filesystem::Seek(FileHandleId handle, uint64_t offset, int whence) {
  const OpenFilePointer file = HIVEFS_CO_TRY(BeginOperation().handles.GetFile(handle));
  const std::shared_ptr<FileContent> content = file->inode->content;
  co_return co_await content->Seek(offset, whence);
}

Task<Result<uint64_t>> Filesystem::CopyFileRange(CopyRange range, InterruptFlag interrupt) {
  HandleTable& handles = BeginOperation().handles;
  const OpenFilePointer source = HIVEFS_CO_TRY(handles.GetFile(range.source));
  const OpenFilePointer destination = HIVEFS_CO_TRY(handles.GetFile(range.destination));
  co_return co_await host_->io.Clone(source, destination,
                                     {range.source_offset, range.destination_offset, range.length},
                                     interrupt);
}

Task<> Filesystem::UpdateLockedFile(InodeId inode) {
  if (const HostInodePointer file = host_->context.inodes.Find(inode)) {
    co_await host_->kernel_updater.HandleLockedUpdate(file);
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
