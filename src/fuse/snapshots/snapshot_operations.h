#pragma once

// The libfuse callbacks for the nodes of SnapshotNodeTable. They use a SnapshotReader, and none of
// the live filesystem's coherence.

#include "fuse/fuse_operations.h"

namespace hivefs {

void AddSnapshotNameOperations(fuse_lowlevel_ops& operations);
void AddSnapshotFileOperations(fuse_lowlevel_ops& operations);

// Answers a lookup with SnapshotNodeTable::kListNode.
void ReplySnapshotListEntry(FuseRequest& request);
// Fails with EISDIR for the list, and with ESTALE for an unknown node.
Result<SnapshotInode> GetSnapshotInode(FuseRequest& request);
// Returns the content of the request's node, which is a regular file.
Task<Result<std::shared_ptr<FileContent>>> GetSnapshotContent(FuseRequest& request);

inline Task<Status> RefuseSnapshotChange(FuseRequest& /*request*/) {
  co_return Status::FromErrno(EROFS);
}
// The libfuse callback for any change of a snapshot.
template <typename... Arguments>
void DispatchSnapshotChange(fuse_req_t request, fuse_ino_t node, Arguments... /*arguments*/) {
  DispatchRequest<RefuseSnapshotChange>(request, node);
}

}  // namespace hivefs
