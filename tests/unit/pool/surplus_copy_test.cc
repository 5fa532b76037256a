#include "admin/maintenance.h"
#include "protocol/chunk_admin.h"
#include "protocol/control.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

// Two holders, and a third voter that keeps a copy only until both have theirs.
class SurplusCopyTest : public SimulationTest {
 protected:
  SurplusCopyTest() : SimulationTest(1, {.role = Role::kAdmin}) {}

  Status CommitFile(const std::string& content) {
    return Await(
        cluster_.hosts().front().RunApplication([&](SimulatedMount& mount) -> Task<Status> {
          HIVEFS_CO_TRY(co_await mount.WriteFile("/file", content));
          co_return co_await mount.filesystem().Drain();
        }));
  }

  SimulatedCluster cluster_{simulator_, {.replica_count = 2, .chunk_shard_count = 1}};
};

TEST_F(SurplusCopyTest, SurvivesWhenBothHoldersMissedADeletionAndANewUpload) {
  const auto map = cluster_.router().GetShardMap();
  const std::vector<NodeId> holders = GetHolderNodes(*map, map->chunk_shards.front());
  SimulatedProcess& stopped_holder = cluster_.nodes()[holders[0].value - 1].process();
  SimulatedProcess& restored_holder = cluster_.nodes()[holders[1].value - 1].process();
  const std::string content = random_.GenerateBytes(1000);
  ASSERT_OK(CommitFile(content));
  simulator_.RunFor(3s);
  ASSERT_OK(Await(SettlePool(cluster_.router(), false, [](const std::string&) {})));

  const SimulatedDiskImage snapshot = restored_holder.disk().TakeSnapshot();
  stopped_holder.Kill();
  ASSERT_OK(CommitFile(""));
  ASSERT_OK(Await(cluster_.router().Call(kControlShard, RunGcRequest{})));
  ASSERT_OK(CommitFile(content));
  ASSERT_OK(Await(SettlePool(cluster_.router(), false, [](const std::string&) {})));

  for (SimulatedNode& node : cluster_.nodes()) node.process().Kill();
  restored_holder.disk().RestoreSnapshot(snapshot);
  // The holders cannot finish their recovery, so they stay behind the third voter.
  simulator_.fabric().BlockRelays();
  simulator_.fabric().Partition({stopped_holder.name()}, {restored_holder.name()});
  for (SimulatedNode& node : cluster_.nodes()) node.Start();
  simulator_.RunFor(5s);
  simulator_.fabric().HealAll();

  EXPECT_OK(
      Await(cluster_.hosts().back().RunApplication([&](SimulatedMount& mount) -> Task<Status> {
        const std::string actual = HIVEFS_CO_TRY(co_await mount.ReadFile("/file"));
        EXPECT_EQ(actual, content);
        co_return Status();
      })));
}

}  // namespace
}  // namespace hivefs
