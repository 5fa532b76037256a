#pragma once

#include <cerrno>

#include "protocol/snapshot_reads.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Asks the control leader. Fails with ESTALE if `snapshot` has been removed.
Task<Result<std::string>> FindSnapshotName(ShardRouter& router, SnapshotId snapshot);

// Sends a request of protocol/snapshot_reads.h to the shard of `inode`. Fails with ESTALE if the
// snapshot has been removed, and with EIO if the shard has lost it.
template <typename Request>
Task<Result<typename Request::Reply>> ReadFromSnapshot(ShardRouter& router, InodeId inode,
                                                       Request request) {
  const ShardId shard = router.GetShardMap()->GetMetadataShard(inode).id;
  auto reply = co_await router.Call(shard, request);
  if (reply.status().code() != ErrorCode::kNotFound) co_return reply;
  const std::string name = HIVEFS_CO_TRY(co_await FindSnapshotName(router, request.snapshot));
  co_return Status::FromErrno(EIO, fmt::format("shard {} has lost snapshot {}", shard, name));
}

}  // namespace hivefs
