#include "admin/pool_status.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// The parameter is the rate of the link to the metadata leader, in KiB/s.
class CongestedLeaderTest : public OpenFileFixture<SimulationTest>,
                            public testing::WithParamInterface<uint64_t> {
 protected:
  CongestedLeaderTest() : OpenFileFixture({.metadata_shard_count = 1}) {}
};

// The owner's upload fills the link, so its replies to the recall take seconds.
TEST_P(CongestedLeaderTest, AReadWaitsForAConnectedOwner) {
  CommitFile(1, "/file", "old");
  const TestFile file = OpenPath(0, "/file");
  const PoolStatus status = Await(CollectPoolStatus(cluster_.router()));
  const NodeId leader = FindLeaderReport(status.reports, status.map.metadata_shards[0].id)->node;
  simulator_.fabric().LimitReceiveRate(status.map.FindNode(leader)->name, GetParam() * kKiB);
  // The remaining follower cannot replace the leader.
  cluster_.nodes()[leader.value % 3].process().Kill();
  const std::string content = random_.GenerateBytes(512 * kKiB);
  WriteRange(file, 0, content);
  CloseFile(file);
  EXPECT_TRUE(ReadPath(1, "/file") == content);
}

INSTANTIATE_TEST_SUITE_P(Rates, CongestedLeaderTest, testing::Values(24, 28, 32));

}  // namespace
}  // namespace hivefs
