#include "audit/inode_graph.h"

#include "protocol/metadata_admin.h"
#include "rpc/fan_out.h"

namespace hivefs::audit {
namespace {

Task<Result<std::set<InodeId>>> FindCyclesOnce(ShardRouter& router, std::set<InodeId> directories) {
  std::map<InodeId, InodeId> parents = {{kRootInode, {}}, {{}, {}}};
  for (std::set<InodeId> frontier = directories; !frontier.empty();) {
    const InodeMap inodes = HIVEFS_CO_TRY(co_await ReadInodes(router, frontier));
    frontier.clear();
    for (const auto& [id, inode] : inodes) {
      parents.emplace(id, inode.parent);
      if (!parents.contains(inode.parent) && !inodes.contains(inode.parent)) {
        frontier.insert(inode.parent);
      }
    }
  }
  std::erase_if(directories, [&](InodeId directory) {
    InodeId ancestor = parents[directory];
    for (size_t depth = 0; ancestor && ancestor != directory && depth < parents.size(); ++depth) {
      ancestor = parents[ancestor];
    }
    return ancestor != directory;
  });
  co_return directories;
}

}  // namespace

Task<Result<InodeMap>> ReadInodes(ShardRouter& router, const std::set<InodeId>& ids) {
  InodeMap inodes;
  std::map<ShardId, std::vector<InspectInodesRequest>> requests;
  for (const InodeId id : ids) {
    inodes[id] = {};
    auto& pages = requests[router.GetShardMap()->GetMetadataShard(id).id];
    if (pages.empty() || pages.back().inodes.size() == InspectInodesRequest::kMaxInodeCount)
      pages.emplace_back();
    pages.back().inodes.push_back(id);
  }
  std::vector<Task<Result<InspectInodesReply>>> calls;
  for (const auto& [shard, pages] : requests) {
    for (const InspectInodesRequest& page : pages) calls.push_back(router.Call(shard, page));
  }
  const auto replies = HIVEFS_CO_TRY(CollectValues(co_await AwaitAll(std::move(calls))));
  for (const InspectInodesReply& reply : replies) {
    for (const Inode& inode : reply.inodes) inodes[inode.id] = inode;
  }
  co_return inodes;
}

Task<Result<std::set<InodeId>>> FindCycles(ShardRouter& router, std::set<InodeId> directories) {
  // Concurrent moves can make one pass see a cycle that never existed.
  for (int pass = 0; pass < 3; ++pass) {
    directories = HIVEFS_CO_TRY(co_await FindCyclesOnce(router, directories));
  }
  co_return directories;
}

}  // namespace hivefs::audit
