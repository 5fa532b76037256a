#include "admin/pool_status.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// The parameters are the node count, and the rate of the link to the metadata leader in KiB/s.
class CongestedLeaderTest : public OpenFileFixture<SimulationTest>,
                            public testing::WithParamInterface<std::tuple<uint32_t, uint64_t>> {
 protected:
  CongestedLeaderTest()
      : OpenFileFixture({.node_count = std::get<0>(GetParam()),
                         .replica_count = std::get<0>(GetParam()),
                         .metadata_shard_count = 1}) {}
};

// The owner's upload fills the link, so its replies to the recall take seconds.
TEST_P(CongestedLeaderTest, AReadWaitsForAConnectedOwner) {
  const auto [node_count, kib_per_second] = GetParam();
  CommitFile(1, "/file", "old");
  const TestFile file = OpenPath(0, "/file");
  const PoolStatus status = Await(CollectPoolStatus(cluster_.router()));
  const NodeId leader = FindLeaderReport(status.reports, status.map.metadata_shards[0].id)->node;
  simulator_.fabric().LimitReceiveRate(status.map.FindNode(leader)->name, kib_per_second * kKiB);
  // The remaining follower cannot replace the leader.
  if (node_count == 3) cluster_.nodes()[leader.value % 3].process().Kill();
  const std::string content = random_.GenerateBytes(512 * kKiB);
  WriteRange(file, 0, content);
  CloseFile(file);
  EXPECT_TRUE(ReadPath(1, "/file") == content);
}

INSTANTIATE_TEST_SUITE_P(Rates, CongestedLeaderTest,
                         testing::ValuesIn(std::vector<CongestedLeaderTest::ParamType>{
                             {3, 16}, {3, 20}, {3, 24}, {3, 28}, {3, 32}, {1, 8}, {1, 16}}));

}  // namespace
}  // namespace hivefs
