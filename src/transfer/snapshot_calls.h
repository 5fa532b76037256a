#pragma once

#include "protocol/snapshot_reads.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Returns the error for a shard that does not retain `snapshot`: ESTALE if the snapshot has been
// removed, and EIO if the shard has lost it.
Task<Status> ExplainMissingSnapshot(ShardRouter& router, SnapshotId snapshot, ShardId shard);

// Sends a request of protocol/snapshot_reads.h to the shard of `inode`.
template <typename Request>
Task<Result<typename Request::Reply>> ReadFromSnapshot(ShardRouter& router, InodeId inode,
                                                       Request request) {
  const ShardId shard = router.GetShardMap()->GetMetadataShard(inode).id;
  auto reply = co_await router.Call(shard, request);
  if (reply.status().code() != ErrorCode::kNotFound) co_return reply;
  co_return co_await ExplainMissingSnapshot(router, request.snapshot, shard);
}

}  // namespace hivefs
