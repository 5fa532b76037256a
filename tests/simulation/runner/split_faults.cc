#include "protocol/shard_admin.h"
#include "protocol/shard_split.h"
#include "simulation/runner/fault_schedule.h"

namespace hivefs {
namespace {

constexpr size_t kMaxSimulatedChunkShardCount = 16;

}  // namespace

// The operator splits in any state of the pool. A clone takes milliseconds, so other faults would
// rarely interrupt one.
Task<> FaultSchedule::SplitShards() {
  ShardRouter& router = cluster_.router();
  ShardId shard = random_.PickElement(router.GetShardMap()->chunk_shards).id;
  do {
    if (router.GetShardMap()->chunk_shards.size() >= kMaxSimulatedChunkShardCount) co_return;
    const Result<ShardMap> map =
        co_await router.Call(kControlShard, SplitShardRequest{shard}, GetTime() + 10s);
    if (!map.ok()) co_return;  // As below level 1, or without a quorum.
    router.UpdateShardMap(*map);
    RecordFault("shard_split", fmt::format("{}", shard));
    if (random_.GenerateBool(0.5)) {
      co_await SleepFor(random_.GenerateDuration(0s, random_.PickValue({2ms, 20ms, 200ms})));
      Daemons nodes;
      const double probability = random_.PickValue({0.3, 1.0});
      for (SimulatedNode& node : cluster_.nodes()) {
        if (FindOverlappingShards(*map, shard).front().HasReplicaOn(node.GetInfo().id) &&
            random_.GenerateBool(probability)) {
          nodes.push_back(&node);
        }
      }
      faults_.Spawn(CrashDaemons(std::move(nodes)));
    }
    shard = GetChildShards(shard)[random_.GenerateBelow(2)];
  } while (random_.GenerateBool(0.3));
}

}  // namespace hivefs
