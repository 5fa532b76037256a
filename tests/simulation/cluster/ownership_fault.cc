#include "simulation/cluster/ownership_fault.h"

#include "protocol/metadata_admin.h"

namespace hivefs {

Task<Status> ReleaseWithoutOwner(SimulatedCluster& cluster, SimulatedHost& host, InodeId inode) {
  const auto map = cluster.router().GetShardMap();
  const ShardId shard = map->GetMetadataShard(inode).id;
  const InspectInodesRequest inspection{{inode}};
  const auto inodes = HIVEFS_CO_TRY(co_await cluster.router().Call(shard, inspection)).inodes;
  const auto listing = HIVEFS_CO_TRY(co_await cluster.router().Call(shard, ListJournalsRequest{}));
  CommitRequest release;
  for (const JournalSummary& journal : listing.journals) {
    if (inodes.empty() || journal.mount.journal != inodes.front().owner.journal) continue;
    release = {.mount = journal.mount,
               .released_inodes = {{inode, inodes.front().owner.generation}}};
  }
  const auto send_release = [&](SimulatedMount& /*mount*/) -> Task<Status> {
    const auto endpoint = RpcEndpoint::Create(host.process());
    const auto router = ShardRouter::Create(*endpoint, *map);
    co_return (co_await router->Call(shard, release)).status();
  };
  co_return co_await host.RunApplication(send_release);
}

}  // namespace hivefs
