// Requests on open regular files.

#include <sys/file.h>
#include <unistd.h>

#include "async/wait.h"
#include "fuse/caller/caller_groups.h"
#include "fuse/files/file_reply.h"
#include "fuse/fuse_operations.h"
#include "fuse/own_calls/own_requests.h"
#include "protocol/inode_update.h"

namespace hivefs {
namespace {

constexpr uint64_t kSeekBlockSize = 4096;

uint64_t GetBlockStart(uint64_t offset) { return offset - offset % kSeekBlockSize; }

// With FUSE_HANDLE_KILLPRIV_V2, and on every direct-I/O handle, the kernel leaves this to us.
Task<Status> RemovePrivileges(FuseRequest& request, KernelNodeId node, bool clears_set_id_bits) {
  Filesystem& filesystem = request.filesystem();
  const InodeId inode = filesystem.GetKernelInodeTable().GetInode(node);
  if (clears_set_id_bits) {
    const AttributeReply current = HIVEFS_CO_TRY(co_await filesystem.GetAttributes(inode));
    const bool clears_group = co_await MustClearSetGroupId(request, current.attributes);
    if (clears_group || GetPermissionsWithoutSetId(current.attributes.mode)) {
      HIVEFS_CO_TRY(co_await filesystem.SetAttributes(
          request.GetCaller(), inode,
          {.clears_set_id_bits = true, .clears_set_group_id = clears_group}));
      request.context().device.InvalidateAttributes(node.value);
    }
  }
  const std::string name(kCapabilityName);
  if (!(co_await filesystem.GetXattr(inode, name)).ok()) co_return Status();
  co_return co_await filesystem.ChangeXattr(request.GetCaller(), inode, {.name = name});
}

Task<Status> RemovePrivileges(FuseRequest& request) {
  return RemovePrivileges(request, request.node(), request.extras().clears_set_id_bits);
}

// FALLOCATE and COPY_FILE_RANGE do not say whether their caller has CAP_FSETID.
ChangePreparation MakeRangePreparation(FuseRequest& request, KernelNodeId node) {
  return [&request, node] { return RemovePrivileges(request, node, request.GetCaller().uid != 0); };
}

Task<Status> OpenExistingFile(FuseRequest& request, FuseFile file) {
  if (IsOwnRequest(request)) co_return HandleOwnOpen(request, file.info.flags);
  Filesystem& filesystem = request.filesystem();
  if (filesystem.GetKernelInodeTable().IsRetired(request.node()))
    co_return Status::FromErrno(ESTALE);
  const int flags = file.info.flags;
  if ((flags & O_ACCMODE) != O_RDONLY)
    HIVEFS_CO_TRY(co_await RecordCheckedNode(request, request.node()));
  const auto will_truncate = [&request] {
    return request.context().device.GetCallerInspector().IsInTruncatingOpen(request.thread_id());
  };
  const OpenReply reply = HIVEFS_CO_TRY(
      co_await filesystem.Open(request.GetCaller(), request.inode(), flags, will_truncate));
  co_return co_await FileReply(request).SendOpenedFile(reply, flags);
}

Task<Status> HandleOpen(FuseRequest& request, FuseFile file) {
  return request.context().files.superblock().RunOpen(file.info.flags,
                                                      OpenExistingFile(request, file));
}

Task<Status> CreateFile(FuseRequest& request, std::string name, mode_t mode, FuseFile file) {
  CreateReply reply = HIVEFS_CO_TRY(co_await request.context().names.create_retries.Create(
      request.thread_id(), request.GetCaller(), request.inode(), name, mode, file.info.flags));
  co_return co_await FileReply(request).SendCreatedFile(name, std::move(reply), file.info.flags);
}

Task<Status> HandleCreate(FuseRequest& request, std::string name, mode_t mode, FuseFile file) {
  return request.context().files.superblock().RunOpen(
      file.info.flags, CreateFile(request, std::move(name), mode, file));
}

Task<Result<BufferList>> ReadDirectly(FuseRequest& request, FileHandleId handle, FileRange range,
                                      int open_flags) {
  FileCoherence& files = request.context().files;
  const bool outdates_position = HIVEFS_CO_TRY(co_await files.handles().AdmitOffset(
      request.GetCall(handle), range, open_flags, /*is_write=*/false));
  Result<BufferList> data =
      co_await request.filesystem().Read(handle, range.begin, range.end - range.begin);
  if (outdates_position && (!data.ok() || GetTotalSize(*data) == 0)) {
    files.handles().positions().RevertRequest(handle, range.begin);
  }
  co_return data;
}

Task<Status> HandleRead(FuseRequest& request, size_t size, uint64_t offset, FuseFile file) {
  const FileHandleId handle{file.info.fh & ~kBorrowedHandleBit};
  const bool fills_pages = !request.extras().is_direct_read;
  // FUSE has no large folios, so the kernel's synchronous read requests one page.
  request.extras().is_readahead = fills_pages && size > static_cast<size_t>(getpagesize());
  if (handle == file.GetHandle() && fills_pages) {
    request.context().page_prefetcher.RecordRead(handle,
                                                 {request.node(), request.thread_id(), offset, size,
                                                  (file.info.flags & O_ACCMODE) == O_RDWR});
  }
  // For O_DIRECT on a cached handle, the kernel has written the range back.
  if (!fills_pages && request.context().files.handles().IsDirectHandle(request.GetCall(handle))) {
    co_await request.context().files.mappings().PrepareDirectRead(request.node(),
                                                                  {offset, offset + size});
  }
  Task<Result<BufferList>> read =
      fills_pages ? request.context().files.reads().ReadPages(request.GetCall(handle),
                                                              {offset, offset + size})
                  : ReadDirectly(request, handle, {offset, offset + size}, file.info.flags);
  BufferList data = HIVEFS_CO_TRY(co_await read);
  co_await request.ReplyData(std::move(data));
  co_return Status();
}

// An exit does not await an io_uring write, and ends its worker thread. So the process of a write
// that needs the ownership is determined at once.
std::optional<Future<pid_t>> StartWriterLookup(FuseRequest& request) {
  if (!request.extras().is_direct_write || request.thread_id() == 0) return std::nullopt;
  const Result<FileState> state = request.filesystem().GetFileState(request.inode());
  if (state.ok() && state->is_owned) return std::nullopt;
  request.extras().writer_id = request.thread_id();
  return request.context().device.GetCallerInspector().GetProcessId(request.thread_id());
}

Status CheckWriter(FuseRequest& request) {
  const pid_t writer_id = request.extras().writer_id;
  if (writer_id != 0 && request.context().device.GetCallerInspector().HasProcessExited(writer_id)) {
    return Status::FromErrno(EINTR, "the process that submitted the write has exited");
  }
  return {};
}

// The bytes are in the request's extras, not in the buffer that libfuse has seen.
Task<Status> HandleWrite(FuseRequest& request, const char*, size_t size, off_t offset,
                         FuseFile file) {
  if ((file.info.fh & kBorrowedHandleBit) != 0) co_return HandleOwnWrite(request, size);
  WriteFlags flags{.open_flags = file.info.flags,
                   .is_writeback = file.info.writepage != 0,
                   .is_direct = request.extras().is_direct_write,
                   .interrupt = request.GetInterrupt()};
  FileCoherence& files = request.context().files;
  const auto tracking = files.writeback_barrier().TrackRequest(request.node(), flags.is_writeback);
  const std::optional<Future<pid_t>> writer_id = StartWriterLookup(request);
  const FileCall call = request.GetCall(file.GetHandle());
  Result<bool> outdates_position = false;
  if (flags.is_direct && (flags.open_flags & O_APPEND) == 0) {
    const FileRange range{static_cast<uint64_t>(offset), offset + size};
    outdates_position =
        co_await files.handles().AdmitOffset(call, range, flags.open_flags, /*is_write=*/true);
  }
  Semaphore::Permit append_lock;
  if (!flags.is_writeback) {
    const bool may_append =
        (flags.open_flags & O_APPEND) != 0 ||
        files.inodes().TestOpenInode(request.node(), [](const KernelFileInode& node) {
          return node.file.HasOutdatedSizes();
        });
    append_lock =
        HIVEFS_CO_TRY(co_await request.filesystem().LockAppends(file.GetHandle(), may_append));
    flags.queue_time = GetTime() - request.arrival_time();
    flags.prepare = [&]() -> Task<Status> {
      // FileWrites::Write must see these refusals, because the kernel has copied the bytes of a
      // cached write into its pages, and truncates after a direct one.
      if (request.thread_id() == 0) {
        co_return Status::FromErrno(EACCES, "the caller is outside the mount's PID namespace");
      }
      HIVEFS_CO_TRY(outdates_position.status());
      if (writer_id) request.extras().writer_id = co_await *writer_id;
      co_return co_await RemovePrivileges(request);
    };
    flags.check_caller = [&request] { return CheckWriter(request); };
  }
  const Status status =
      co_await files.writes().Write(call, offset, std::move(request.extras().write_data), flags);
  if (status.ok()) {
    request.SendReply(fuse_reply_write, size);
  } else if (outdates_position.ok() && *outdates_position) {
    files.handles().positions().RevertRequest(call.handle, offset);
  }
  co_return status;
}

// A killed process closes its descriptors before it ends. /proc only saves a live one the drop.
Task<> DropWithdrawnWrite(FuseRequest& request) {
  FuseContext& context = request.context();
  request.extras().is_dropping_pages = true;
  const CallerState caller = co_await context.environment.RunOnWorker(
      std::bind_front(context.device.GetCallerInspector().GetCallerProbe(), request.thread_id()));
  if (caller != CallerState::kAlive)
    co_await context.files.withdrawn_writes().DropWithdrawnWrite(request.node());
  request.extras().is_dropping_pages = false;
}

Task<Status> HandleFlush(FuseRequest& request, FuseFile file) {
  // Flush starts first, because it must end only the locks that exist at the request's arrival. The
  // drop does not await it, because a killed caller does not either.
  Status status;
  const auto flush = [&]() -> Task<> {
    status = co_await request.filesystem().Flush(file.GetHandle(), file.info.lock_owner);
  };
  if (request.context().files.withdrawn_writes().MayHaveWithdrawnWrite(
          request.GetCall(file.GetHandle()))) {
    std::vector<Task<>> tasks;
    tasks.push_back(flush());
    tasks.push_back(DropWithdrawnWrite(request));
    co_await AwaitAll(std::move(tasks));
  } else {
    co_await flush();
  }
  HIVEFS_CO_TRY(status);
  co_return request.context().files.mappings().writeback_errors().ReportToClose(request.node(),
                                                                                file.GetHandle());
}

Task<Status> HandleRelease(FuseRequest& request, FuseFile file) {
  // Nobody waits for the reply, but until then the request occupies a background slot.
  request.ReplyErrno(0);
  if ((file.info.fh & kBorrowedHandleBit) != 0) co_return Status();
  request.context().page_prefetcher.RemoveHandle(file.GetHandle(), request.node());
  co_await request.context().handle_users.WaitForOtherUsers(file.GetHandle());
  co_await request.context().files.handles().CloseHandle(request.node(), file.GetHandle());
  co_return Status();
}

Task<Status> HandleSync(FuseRequest& request, int /*data_only*/, FuseFile file) {
  // The caller holds the inode lock. With O_SYNC, it is a write call that has not returned yet.
  request.filesystem().EndAppend(file.GetHandle());
  HIVEFS_CO_TRY(co_await request.filesystem().Sync(file.GetHandle()));
  // A cancelled request has had its reply, and so must not clear an error.
  HIVEFS_CO_TRY(CheckCancelled(request.GetInterrupt()));
  co_return request.context().files.mappings().writeback_errors().ReportToSync(request.node(),
                                                                               file.GetHandle());
}

Task<Status> HandleAllocate(FuseRequest& request, int mode, uint64_t offset, uint64_t length,
                            FuseFile file) {
  FileCoherence& files = request.context().files;
  const FileCall call = request.GetCall(file.GetHandle());
  return files.lock_holders().RunUnderInodeLock(
      call, files.ranges().Allocate(call, mode, {offset, offset + length}, request.GetInterrupt(),
                                    MakeRangePreparation(request, request.node())));
}

// Returns the first block from `offset` on that has no data, or else `size`.
Task<Result<uint64_t>> FindHoleBlock(const SeekFunction& seek, uint64_t offset, uint64_t size) {
  while (true) {
    const uint64_t hole = HIVEFS_CO_TRY(co_await seek(offset, SEEK_HOLE));
    const uint64_t block = GetBlockStart(hole + kSeekBlockSize - 1);
    if (block >= size) co_return size;
    const Result<uint64_t> data = co_await seek(block, SEEK_DATA);
    if (data.ok() ? *data >= block + kSeekBlockSize : data.status().ToErrno() == ENXIO)
      co_return block;
    offset = HIVEFS_CO_TRY(data);
  }
}

Task<Status> HandleSeek(FuseRequest& request, uint64_t offset, int whence, FuseFile file) {
  Filesystem& filesystem = request.filesystem();
  const bool has_all_stores = co_await request.context().files.mappings().WriteBackStores(
      request.GetCall(), {GetBlockStart(offset), kWholeFile.end});
  const uint64_t size =
      HIVEFS_CO_TRY(co_await filesystem.GetAttributes(request.inode())).attributes.size;
  if (offset >= size) co_return Status::FromErrno(ENXIO);
  uint64_t result = whence == SEEK_HOLE ? size : offset;  // Any hole may have a store.
  if (has_all_stores) {
    result = HIVEFS_CO_TRY(co_await SeekToBlock(
        std::bind_front(&Filesystem::Seek, &filesystem, file.GetHandle()), offset, whence, size));
  }
  request.SendReply(fuse_reply_lseek, static_cast<off_t>(result));
  co_return Status();
}

Task<Status> CopyAndReply(FuseRequest& request, FileCall call, CopyRange copy) {
  const uint64_t copied_bytes =
      HIVEFS_CO_TRY(co_await request.context().files.ranges().CopyFileRange(
          call, copy, request.GetInterrupt(), MakeRangePreparation(request, call.node)));
  request.SendReply(fuse_reply_write, copied_bytes);
  co_return Status();
}

Task<Status> HandleCopyRange(FuseRequest& request, uint64_t source_offset, FuseFile source,
                             fuse_ino_t destination_node, uint64_t destination_offset,
                             FuseFile destination, size_t length, int /*flags*/) {
  return CopyRangeToNode(
      request, {destination_node},
      {source.GetHandle(), source_offset, destination.GetHandle(), destination_offset, length});
}

FileLock ConvertToFileLock(const struct flock& lock, const fuse_file_info& info) {
  FileLock result{.start = static_cast<uint64_t>(lock.l_start),
                  .lock_owner = info.lock_owner,
                  .pid = static_cast<uint32_t>(lock.l_pid)};
  if (lock.l_type == F_RDLCK) result.type = LockType::kShared;
  if (lock.l_type == F_WRLCK) result.type = LockType::kExclusive;
  if (lock.l_len != 0) result.last = result.start + lock.l_len - 1;
  return result;
}

Task<Status> HandleTestLock(FuseRequest& request, FuseFile file, FileLock lock) {
  const auto conflict =
      HIVEFS_CO_TRY(co_await request.filesystem().TestLock(file.GetHandle(), lock));
  struct flock reply{.l_type = F_UNLCK};
  if (conflict) {
    reply.l_type = conflict->type == LockType::kShared ? F_RDLCK : F_WRLCK;
    reply.l_start = static_cast<off_t>(conflict->start);
    if (conflict->last < INT64_MAX) {
      reply.l_len = static_cast<off_t>(conflict->last - conflict->start + 1);
    }
    reply.l_pid = static_cast<pid_t>(conflict->pid);
  }
  request.SendReply(fuse_reply_lock, &reply);
  co_return Status();
}

Task<Status> HandleSetLock(FuseRequest& request, FuseFile file, FileLock lock, bool wait) {
  co_return co_await request.context().files.handles().SetLock(request.GetCall(file.GetHandle()),
                                                               request.GetCaller(), lock, wait);
}

Task<Status> HandleFlock(FuseRequest& request, FuseFile file, int operation) {
  FileLock lock{.is_flock = true,
                .lock_owner = file.info.lock_owner,
                .pid = static_cast<uint32_t>(request.thread_id())};
  if ((operation & LOCK_SH) != 0) lock.type = LockType::kShared;
  if ((operation & LOCK_EX) != 0) lock.type = LockType::kExclusive;
  return HandleSetLock(request, file, lock, (operation & LOCK_NB) == 0);
}

}  // namespace

// Holes have any alignment, but only whole blocks are reported: qemu aborts on unaligned results.
Task<Result<uint64_t>> SeekToBlock(SeekFunction seek, uint64_t offset, int whence, uint64_t size) {
  if (offset >= size) co_return Status::FromErrno(ENXIO);
  const uint64_t block = GetBlockStart(offset);
  if (whence == SEEK_HOLE)
    co_return std::max(offset, HIVEFS_CO_TRY(co_await FindHoleBlock(seek, block, size)));
  co_return std::max(offset, GetBlockStart(HIVEFS_CO_TRY(co_await seek(block, whence))));
}

Task<Status> CopyRangeToNode(FuseRequest& request, KernelNodeId node, CopyRange copy) {
  constexpr uint64_t kMaxLength = 2 * kGiB;  // The reply has a 32-bit count.
  copy.length = std::min(copy.length, kMaxLength);
  FileCall call = request.GetCall(copy.destination);
  call.node = node;
  request.context().files.RecordRequest(call, request.extras().opcode);
  return request.context().files.lock_holders().RunUnderInodeLock(
      call, CopyAndReply(request, call, std::move(copy)));
}

void AddFileOperations(fuse_lowlevel_ops& operations) {
  operations.open = DispatchRequest<HandleOpen>;
  operations.create = DispatchRequest<kEntryChange<HandleCreate>>;
  operations.read = DispatchRequest<HandleRead>;
  operations.write = DispatchRequest<HandleWrite>;
  operations.flush = DispatchRequest<HandleFlush>;
  operations.release = DispatchRequest<HandleRelease>;
  operations.fsync = DispatchRequest<HandleSync>;
  operations.fallocate = DispatchRequest<HandleAllocate>;
  operations.lseek = DispatchRequest<HandleSeek>;
  operations.copy_file_range = DispatchRequest<HandleCopyRange>;
  operations.flock = DispatchRequest<HandleFlock>;
  operations.getlk = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* info,
                        struct flock* lock) {
    DispatchRequest<HandleTestLock>(request, inode, info, ConvertToFileLock(*lock, *info));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* info,
                        struct flock* lock, int wait) {
    DispatchRequest<HandleSetLock>(request, inode, info, ConvertToFileLock(*lock, *info),
                                   wait != 0);
  };
}

}  // namespace hivefs
