#include "node/replica_scrub.h"

#include "async/wait.h"
#include "protocol/replica_comparison.h"

namespace hivefs {

Task<> ScrubReplicas(ShardRouter& router, const NodeOptions& options) {
  constexpr Duration kMaxPeriod = 24h;
  const Duration period = std::min(options.scrub_period.value_or(kMaxPeriod), kMaxPeriod);
  // A random first delay also gives comparisons to a node that never runs for a whole period.
  co_await SleepFor(Duration(GenerateRandom() % period.count()));
  while (true) {
    const std::shared_ptr<const ShardMap> map = router.GetShardMap();
    for (const ShardInfo* shard : map->ListShards()) {
      if (shard->nodes.front() != options.id) continue;
      // The leader reports and repairs the differences.
      std::ignore = co_await router.Call(shard->id, CompareReplicasRequest{});
    }
    co_await SleepFor(period);
  }
}

}  // namespace hivefs
