// Requests on the regular files of snapshots. They name no handle, because a node never changes.

#include <fcntl.h>
#include <sys/file.h>

#include "client/snapshots/snapshot_reader.h"
#include "fuse/snapshots/snapshot_operations.h"

namespace hivefs {
namespace {

Task<Status> HandleSnapshotOpen(FuseRequest& request, FuseFile file) {
  if ((file.info.flags & O_ACCMODE) != O_RDONLY) co_return Status::FromErrno(EROFS);
  SnapshotNodeTable::Node* node = request.context().snapshot_nodes.FindNode(request.node());
  if (node == nullptr) co_return Status::FromErrno(ESTALE);
  fuse_file_info reply{};
  reply.keep_cache = 1;
  reply.noflush = 1;
  if (request.SendReply(fuse_reply_open, &reply)) ++node->open_count;
  co_return Status();
}

Task<Status> HandleSnapshotRelease(FuseRequest& request, FuseFile /*file*/) {
  SnapshotNodeTable::Node* node = request.context().snapshot_nodes.FindNode(request.node());
  if (node == nullptr || node->open_count == 0) co_return Status();
  if (--node->open_count == 0) node->content.reset();
  co_return Status();
}

Task<Status> HandleSnapshotRead(FuseRequest& request, size_t size, uint64_t offset,
                                FuseFile /*file*/) {
  const auto content = HIVEFS_CO_TRY(co_await GetSnapshotContent(request));
  BufferList data = HIVEFS_CO_TRY(co_await content->Read(offset, size));
  co_await request.ReplyData(std::move(data));
  co_return Status();
}

Task<Status> HandleSnapshotSeek(FuseRequest& request, uint64_t offset, int whence,
                                FuseFile /*file*/) {
  const auto content = HIVEFS_CO_TRY(co_await GetSnapshotContent(request));
  const uint64_t result = HIVEFS_CO_TRY(co_await SeekToBlock(
      std::bind_front(&FileContent::Seek, content), offset, whence, content->GetSize()));
  request.SendReply(fuse_reply_lseek, static_cast<off_t>(result));
  co_return Status();
}

Task<Status> ReplySuccess(FuseRequest& /*request*/) { co_return Status(); }

template <typename... Arguments>
void DispatchSuccess(fuse_req_t request, fuse_ino_t node, Arguments... /*arguments*/) {
  DispatchRequest<ReplySuccess>(request, node);
}

// No exclusive lock is granted, so no shared one has a conflict.
Task<Status> HandleSnapshotLockTest(FuseRequest& request) {
  const struct flock reply{.l_type = F_UNLCK};
  request.SendReply(fuse_reply_lock, &reply);
  co_return Status();
}

Task<Status> HandleSnapshotFlock(FuseRequest& /*request*/, FuseFile /*file*/, int operation) {
  co_return (operation & LOCK_EX) != 0 ? Status::FromErrno(EROFS) : Status();
}

}  // namespace

Task<Result<std::shared_ptr<FileContent>>> GetSnapshotContent(FuseRequest& request) {
  SnapshotNodeTable& nodes = request.context().snapshot_nodes;
  const SnapshotInode file = HIVEFS_CO_TRY(GetSnapshotInode(request));
  if (auto content = nodes.FindNode(request.node())->content) co_return content;
  auto content = HIVEFS_CO_TRY(
      co_await request.filesystem().GetSnapshotReader().OpenContent(file.snapshot, file.inode));
  SnapshotNodeTable::Node* node = nodes.FindNode(request.node());
  if (node == nullptr || node->open_count == 0) co_return content;
  if (!node->content) node->content = std::move(content);
  co_return node->content;
}

void AddSnapshotFileOperations(fuse_lowlevel_ops& operations) {
  operations.open = DispatchRequest<HandleSnapshotOpen>;
  operations.release = DispatchRequest<HandleSnapshotRelease>;
  operations.read = DispatchRequest<HandleSnapshotRead>;
  operations.lseek = DispatchRequest<HandleSnapshotSeek>;
  operations.flock = DispatchRequest<HandleSnapshotFlock>;
  operations.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info*, struct flock*) {
    DispatchRequest<HandleSnapshotLockTest>(request, node);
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
