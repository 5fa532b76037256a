#include "client/recovery/pool_growth.h"

#include <cstring>

#include "async/wait.h"
#include "chunking/hash.h"
#include "rpc/shard_map_cache.h"

namespace hivefs {
namespace {

constexpr Duration kOutdatedMapRetryInterval = 200ms;

// Returns 0 if no node is revoked. A revoked node could find a collision of a checksum.
uint64_t ComputeRevocationDigest(const ShardMap& map) {
  const std::string prefix = Identity{.role = Role::kNode}.GetRevocationKey();
  std::map<std::string, Timestamp> times;
  for (const auto& entry : map.revocation_times) {
    if (entry.first.starts_with(prefix)) times.insert(entry);
  }
  if (times.empty()) return 0;
  const ChunkHash hash = ComputeChunkHash(EncodeToString(times));
  uint64_t digest = 0;
  std::memcpy(&digest, &hash, sizeof(digest));
  return digest;
}

}  // namespace

bool HasRecordedRevocations(const Journal& journal, const ShardMap& map) {
  return !journal.IsNew() && journal.GetRevocationDigest() == ComputeRevocationDigest(map);
}

Task<Status> WaitForLastNodeId(ShardRouter& router, NodeId last_node_id,
                               std::vector<std::string> addresses, TimePoint deadline) {
  router.GetEndpoint().RequireLastNodeId(last_node_id);
  // A level 0 node has no id in its hello, so the map is checked too.
  while (router.GetShardMap()->last_node_id < last_node_id) {
    co_await SleepFor(kOutdatedMapRetryInterval);
    if (GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "this host has seen node id {}, but the nodes that answer know only ids "
                          "up to {}, so they "
                          "were restored from before the pool grew; start the later nodes, or give "
                          "up their history "
                          "with `hivefs node confirm-disk NAME --accept-data-loss`",
                          last_node_id, router.GetShardMap()->last_node_id);
    }
    Result<ShardMap> map = co_await FetchShardMap(router.GetEndpoint(), addresses, deadline,
                                                  /*minority_error=*/nullptr);
    if (map.ok()) router.UpdateShardMap(*std::move(map));
  }
  co_return Status();
}

Task<> RecordShardMaps(ShardRouter& router, Journal& journal) {
  while (true) {
    const std::shared_ptr<const ShardMap> map = router.GetShardMap();
    journal.RaiseLastNodeId(map->last_node_id);
    journal.SetRevocationDigest(ComputeRevocationDigest(*map));
    co_await router.WaitForMapAfter(map->version);
  }
}

}  // namespace hivefs
