#pragma once

#include <functional>

#include "protocol/mirror.h"
#include "rpc/shard_router.h"

namespace hivefs {

// A mirror's command waits this long for each request, and then fails. The next one resumes.
inline constexpr Duration kMirrorCallTimeout = 120s;

template <typename Request>
Task<Result<typename Request::Reply>> CallForMirror(ShardRouter& router, ShardId shard,
                                                    const Request& request) {
  return router.Call(shard, request, GetTime() + kMirrorCallTimeout);
}

// Reads one tree of one pool: a snapshot, kEmptyTree or kLiveTree.
struct PoolTree {
  using RowVisitor = std::function<Task<Status>(ChangedRows)>;

  ShardRouter& router;
  SnapshotNumber number;

  // Visits the differences from the pool's tree `earlier` to this one, concurrently for all shards.
  Task<Status> VisitChanges(SnapshotNumber earlier, RowVisitor visitor) const;
  // Returns a value for each of `ids`, with id 0 if the inode is absent.
  Task<Result<std::vector<Inode>>> ReadInodes(std::vector<InodeId> ids) const;
  // `inode` is a result of ReadInodes.
  Task<Result<GetExtentsReply>> ReadExtents(const Inode& inode, uint64_t offset) const;
};

}  // namespace hivefs
