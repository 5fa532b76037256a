// Requests on the regular files of snapshots. They name no handle, because a node never changes.

#include <fcntl.h>
#include <sys/file.h>

#include "client/snapshots/snapshot_reader.h"
#include "fuse/snapshots/snapshot_operations.h"

namespace hivefs {
namespace {

Task<Status> HandleSnapshotOpen(KernelRequest& request, FuseFile file) {
  if ((file.info.flags & O_ACCMODE) != O_RDONLY) co_return Status::FromErrno(EROFS);
  fuse_file_info reply{};
  reply.keep_cache = 1;
  reply.noflush = 1;
  request.SendReply(fuse_reply_open, &reply);
  co_return Status();
}

Task<Status> HandleSnapshotRead(KernelRequest& request, size_t size, uint64_t offset,
                                FuseFile /*file*/) {
  const SnapshotInode file = HIVEFS_CO_TRY(GetSnapshotInode(request));
  BufferList data = HIVEFS_CO_TRY(
      co_await request.session().snapshots.Read(file.snapshot, file.inode, offset, size));
  co_await request.ReplyData(std::move(data));
  co_return Status();
}

Task<Status> HandleSnapshotSeek(KernelRequest& request, uint64_t offset, int whence,
                                FuseFile /*file*/) {
  const SnapshotInode file = HIVEFS_CO_TRY(GetSnapshotInode(request));
  SnapshotReader& reader = request.session().snapshots;
  const auto inode = HIVEFS_CO_TRY(co_await reader.GetInode(file.snapshot, file.inode));
  const uint64_t result = HIVEFS_CO_TRY(co_await SeekToBlock(
      std::bind_front(&SnapshotReader::Seek, &reader, file.snapshot, file.inode), offset, whence,
      inode->attributes.size));
  request.SendReply(fuse_reply_lseek, static_cast<off_t>(result));
  co_return Status();
}

Task<Status> ReplySuccess(KernelRequest& /*request*/) { co_return Status(); }

template <typename... Arguments>
void DispatchSuccess(fuse_req_t request, fuse_ino_t node, Arguments... /*arguments*/) {
  DispatchSnapshotRequest<ReplySuccess>(request, node);
}

// No exclusive lock is granted, so no shared one has a conflict.
Task<Status> HandleSnapshotLockTest(KernelRequest& request) {
  const struct flock reply{.l_type = F_UNLCK};
  request.SendReply(fuse_reply_lock, &reply);
  co_return Status();
}

Task<Status> HandleSnapshotFlock(KernelRequest& /*request*/, FuseFile /*file*/, int operation) {
  co_return (operation & LOCK_EX) != 0 ? Status::FromErrno(EROFS) : Status();
}

}  // namespace

void AddSnapshotFileOperations(fuse_lowlevel_ops& operations) {
  operations.open = DispatchSnapshotRequest<HandleSnapshotOpen>;
  operations.release = DispatchSuccess;
  operations.read = DispatchSnapshotRequest<HandleSnapshotRead>;
  operations.lseek = DispatchSnapshotRequest<HandleSnapshotSeek>;
  operations.flock = DispatchSnapshotRequest<HandleSnapshotFlock>;
  operations.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info*, struct flock*) {
    DispatchSnapshotRequest<HandleSnapshotLockTest>(request, node);
  };
  // The kernel refuses an exclusive fcntl lock on a read-only descriptor.
  operations.setlk = DispatchSuccess;
  operations.flush = DispatchSuccess;
  operations.fsync = DispatchSuccess;
  operations.fsyncdir = DispatchSuccess;
  operations.create = DispatchSnapshotChange;
  operations.write = DispatchSnapshotChange;
  operations.fallocate = DispatchSnapshotChange;
}

}  // namespace hivefs
