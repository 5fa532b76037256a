#pragma once

// The libfuse callbacks for the nodes of SnapshotNodeTable. They use a SnapshotReader, and none of
// the live filesystem's coherence.

#include "fuse/fuse_operations.h"

namespace hivefs {

void AddSnapshotNameOperations(fuse_lowlevel_ops& operations);
void AddSnapshotFileOperations(fuse_lowlevel_ops& operations);

// Answers a lookup with the list of the snapshots of `project`.
void ReplySnapshotListEntry(KernelRequest& request, ProjectId project);
// Fails with EISDIR for the list, and with ESTALE for an unknown node.
Result<SnapshotInode> GetSnapshotInode(KernelRequest& request);
Task<Status> HandleSnapshotXattr(KernelRequest& request, std::string name, size_t capacity);

// DispatchRequest for `Handler(KernelRequest&, parameters...)`, in either kind of mount.
template <auto Handler, typename... Arguments>
void DispatchSnapshotRequest(fuse_req_t raw_request, fuse_ino_t node, Arguments... arguments) {
  FuseDispatcher& dispatcher = FuseDispatcher::FromRequest(raw_request);
  auto request = dispatcher.CreateRequest<KernelRequest>(dispatcher.context(), raw_request,
                                                         KernelNodeId{node});
  Task<Status> handler = Handler(*request, std::move(arguments)...);
  dispatcher.StartHandler(std::move(request), std::move(handler));
}

inline Task<Status> RefuseSnapshotChange(KernelRequest& /*request*/) {
  co_return Status::FromErrno(EROFS);
}
// The libfuse callback for any change of a snapshot.
template <typename... Arguments>
void DispatchSnapshotChange(fuse_req_t request, fuse_ino_t node, Arguments... /*arguments*/) {
  DispatchSnapshotRequest<RefuseSnapshotChange>(request, node);
}

}  // namespace hivefs
