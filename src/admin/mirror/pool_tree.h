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
  // Visits the ids of all inodes of the live tree. A leader of release 0.4.0 lists none.
  Task<Status> VisitLiveInodes(RowVisitor visitor) const;
  // Moves the links that this tree has from `links` to the result. A snapshot has no entry of a
  // directory that it lacks.
  Task<Result<std::vector<SnapshotLink>>> TakePresentLinks(std::vector<SnapshotLink>& links) const;
  // Returns a value for each of `ids`, with id 0 if the inode is absent.
  Task<Result<std::vector<Inode>>> ReadInodes(std::vector<InodeId> ids) const;
  // `inode` is a result of ReadInodes.
  Task<Result<GetExtentsReply>> ReadExtents(const Inode& inode, uint64_t offset) const;
};

}  // namespace hivefs
