// A mirror whose command has a slow link.

#include "admin/mirror/mirror.h"
#include "admin/pool_status.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/simulation_test.h"
#include "unit/pool/snapshot_fixture.h"

namespace hivefs {
namespace {

class MirrorSlowLinkTest : public SimulationTest {
 protected:
  static constexpr size_t kFileCount = 8;
  static constexpr uint64_t kFileSize = 4 * kMiB;

  static SimulatedClusterOptions MakeOptions(std::string name_prefix, uint32_t host_count) {
    return {.node_count = 1,
            .host_count = host_count,
            .replica_count = 1,
            .name_prefix = std::move(name_prefix)};
  }

  void SetUp() override {
    for (SimulatedCluster* cluster : {&source_, &mirror_})
      ASSERT_OK(Await(WaitUntilAvailable(cluster->router(), kNoDeadline)));
    ASSERT_OK(Await(source_.hosts()[0].RunApplication([&](SimulatedMount& mount) -> Task<Status> {
      for (size_t index = 0; index < kFileCount; ++index) {
        const std::string content = random_.GenerateBytes(kFileSize);
        HIVEFS_CO_TRY(co_await mount.WriteFile(fmt::format("/{}", index), content));
      }
      co_return co_await mount.filesystem().Drain();
    })));
    simulator_.fabric().LimitReceiveRate(environment_.name(), 128 * kKiB);
  }

  Task<Result<MirrorRunResult>> StartRun() {
    return RunMirror(environment_, mirror_.router(), source_.router(), 1, [](auto&) {});
  }

  SimulatedCluster source_{simulator_, MakeOptions("source-", 1)};
  SimulatedCluster mirror_{simulator_, MakeOptions("mirror-", 0)};
};

TEST_F(MirrorSlowLinkTest, RunContinuesWhileChunksArrive) {
  const TimePoint start_time = GetTime();
  const Result<MirrorRunResult> result = Await(StartRun(), 1000s);
  ASSERT_OK(result);
  EXPECT_EQ(result->progress.copied_bytes, kFileCount * kFileSize);
  EXPECT_GT(GetTime() - start_time, 2 * kMirrorCallTimeout);
}

TEST_F(MirrorSlowLinkTest, RunFailsOnceTheSourceStopsSending) {
  TaskScope scope;
  const auto outcome = scope.Submit([&] { return StartRun(); });
  simulator_.RunFor(30s);
  source_.nodes()[0].process().Kill();
  const TimePoint kill_time = GetTime();
  EXPECT_FALSE(Await(outcome, 1000s).ok());
  // The bytes that the node has already sent still arrive.
  EXPECT_LT(GetTime() - kill_time, 2 * kMirrorCallTimeout);
}

}  // namespace
}  // namespace hivefs
