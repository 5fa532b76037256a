#include <set>

#include "admin/maintenance.h"
#include "audit/pool_audit.h"
#include "protocol/chunk_admin.h"
#include "protocol/metadata_admin.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

enum class PushStep : uint8_t { kJournaled, kPrepared, kUploaded, kCommitted };

constexpr uint64_t kPartSize = 100 * kKiB;
constexpr Duration kLinkLatency = 2ms;

// The parameter is true if the partitioned host also loses power.
class InterruptedPushTest : public OpenFileFixture<SimulationTest>,
                            public testing::WithParamInterface<bool> {
 protected:
  // The trailing hole ends the last chunk.
  std::string GeneratePart() {
    return random_.GenerateBytes(kPartSize) + std::string(8 * kKiB, '\0');
  }

  template <typename Request>
  uint64_t SumStatistic(const std::vector<ShardInfo>& shards, uint64_t Request::Reply::* field) {
    uint64_t sum = 0;
    for (const ShardInfo& shard : shards) {
      sum += TakeValue(Await(cluster_.router().Call(shard.id, Request{}))).*field;
    }
    return sum;
  }

  // Requires that GC has run, and that only the interrupted write references chunks.
  PushStep FindCompletedStep() {
    const auto map = cluster_.router().GetShardMap();
    const uint64_t distinct_bytes = SumStatistic<GetChunkShardStatisticsRequest>(
        map->chunk_shards, &ChunkShardStatistics::distinct_bytes);
    EXPECT_LE(distinct_bytes, 2 * kPartSize) << "garbage was not reclaimed";
    if (SumStatistic<GetMetadataStatisticsRequest>(map->metadata_shards,
                                                   &MetadataStatistics::mapped_bytes) > 0) {
      return PushStep::kCommitted;
    }
    if (distinct_bytes == 0) return PushStep::kJournaled;
    return distinct_bytes <= kPartSize ? PushStep::kPrepared : PushStep::kUploaded;
  }

  PushStep InterruptPushAndVerify(Duration delay) {
    const std::string shared = GeneratePart();
    const std::string content = shared + GeneratePart();
    CommitFile(1, "/original", shared + random_.GenerateBytes(3 * kPartSize));
    const TestFile file = OpenPath(0, "/file", O_RDWR | O_CREAT | O_TRUNC);
    DrainHost(0);
    WriteRange(file, 0, content);
    simulator_.RunFor(delay);
    simulator_.fabric().Isolate(GetProcess(0).name());
    SyncFile(file);
    if (GetParam()) GetProcess(0).CutPower();

    CommitFile(1, "/original", "");
    for (int count = 0; count < 3; ++count) CollectGarbage();
    const PushStep step = FindCompletedStep();
    SimulatedNode& node = cluster_.nodes()[random_.GenerateBelow(cluster_.nodes().size())];
    node.process().CutPower();
    node.process().disk().Wipe();

    simulator_.fabric().HealAll();
    cluster_.hosts()[0].Start();
    if (!GetParam()) CloseFile(file);
    DrainHost(0);
    EXPECT_TRUE(ReadPath(1, "/file") == content);
    node.Start();
    simulator_.RunFor(3s);
    EXPECT_OK(Await(SettlePool(cluster_.router(), false, [](auto /*step*/) {})));
    const PoolAudit audit =
        TakeValue(Await(AuditPool(cluster_.router(), true, [](auto /*step*/) {})));
    EXPECT_TRUE(audit.findings.IsClean());
    return step;
  }
};

TEST_P(InterruptedPushTest, SurvivesGarbageCollectionAndADestroyedNodeAtEveryStep) {
  simulator_.fabric().latency() = {.minimum = kLinkLatency, .maximum = kLinkLatency};
  std::set<PushStep> steps;
  for (Duration delay = 0ms; !steps.contains(PushStep::kCommitted); delay += kLinkLatency / 2) {
    SCOPED_TRACE(fmt::format("partition after {} ms", delay / 1ms));
    ASSERT_LT(delay, 1s);
    steps.insert(InterruptPushAndVerify(delay));
    ASSERT_FALSE(HasFailure());
  }
  EXPECT_EQ(steps, (std::set{PushStep::kJournaled, PushStep::kPrepared, PushStep::kUploaded,
                             PushStep::kCommitted}));
}

INSTANTIATE_TEST_SUITE_P(PowerCut, InterruptedPushTest, testing::Bool());

}  // namespace
}  // namespace hivefs
