#include "protocol/metadata_admin.h"
#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// Two of the five voters of one shard fail, or three. The parameter selects the shard and the
// count.
class PartialOutageTest : public OpenFileFixture<SeededSimulationTest> {
 protected:
  PartialOutageTest()
      : OpenFileFixture({.node_count = 9,
                         .host_count = 1,
                         .metadata_shard_count = 4,
                         .chunk_shard_count = 3,
                         .host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {}

  Task<Status> WriteAndSync(TestFile file, size_t block_size, SimulatedMount& mount) {
    for (uint64_t index = 0; index < 60; ++index) {
      const TimePoint start_time = GetTime();
      HIVEFS_CO_TRY(co_await mount.filesystem().Write(
          file.handle, index * block_size, Buffer::FromString(DrawBytes(generator_, block_size))));
      HIVEFS_CO_TRY(co_await mount.filesystem().Sync(file.handle));
      max_latency_ = std::max(max_latency_, GetTime() - start_time);
      co_await SleepFor(200ms);
    }
    co_return Status();
  }

  std::mt19937_64 generator_{1};
  Duration max_latency_{};
};

TEST_P(PartialOutageTest, DelaysWritersOnlyUntilItIsDetected) {
  std::vector<Task<Status>> writers;
  for (int index = 0; index < 8; ++index) {
    const std::string directory = fmt::format("/{}", index);
    RunOnHost(0, [&](auto& mount) { return mount.MakeDirectory(directory); });
    const TestFile file = OpenPath(0, directory + "/file");
    writers.push_back(
        cluster_.hosts()[0].RunApplication([this, file, index](SimulatedMount& mount) {
          return WriteAndSync(file, index < 2 ? 256 * kKiB : 4 * kKiB, mount);
        }));
  }
  DrainHost(0);
  const auto map = cluster_.router().GetShardMap();
  const auto& shards = GetParam() % 2 == 0 ? map->metadata_shards : map->chunk_shards;
  const std::span voters = shards[GetParam() / 2 % 2].nodes;
  const bool loses_majority = GetParam() >= 4;
  for (SimulatedNode& node : cluster_.nodes()) {
    if (std::ranges::count(voters.first((voters.size() / 2) + (loses_majority ? 1 : 0)),
                           node.GetInfo().id) > 0)
      node.process().Kill();
  }
  EXPECT_OK(Await(AwaitAllOk(std::move(writers))));
  EXPECT_LT(max_latency_ / 1ms, 2000);
  EXPECT_EQ(GetHostStatus(0).backlog_age_ms > 5000, loses_majority);
  simulator_.RunFor(5s);
  EXPECT_EQ(GetHostStatus(0).backlog_record_count > 0, loses_majority);
  for (SimulatedNode& node : cluster_.nodes()) node.Start();
  DrainHost(0);
}

INSTANTIATE_TEST_SUITE_P(Shards, PartialOutageTest, testing::Range<uint64_t>(0, 8));

class SlowLinkTest : public OpenFileFixture<SeededSimulationTest> {
 protected:
  SlowLinkTest()
      : OpenFileFixture({.metadata_shard_count = 3,
                         .host = {.journal_path = "/journal",
                                  .journal_size = 16 * kMiB,
                                  .memory_bytes = 16 * kMiB}}) {}
};

TEST_P(SlowLinkTest, AChangeOfANewDirectoryWaitsForTheRegistrationWithItsShard) {
  simulator_.RunFor(10s);
  for (Duration delay = 0us; delay < 20ms; delay += 250us) {
    RestartAfterPowerCut(0);
    simulator_.RunFor(delay);
    simulator_.fabric().BlockRelays();
    simulator_.fabric().BlockLink(cluster_.nodes()[GetParam()].name(), GetProcess(0).name());
    TaskScope jobs;
    for (int index = 0; index < 4; ++index) {
      jobs.Spawn([&, name = fmt::format("{}-{}", delay / 1us, index)]() -> Task<> {
        const auto job = [&](SimulatedMount& mount) -> Task<Status> {
          Filesystem& filesystem = mount.filesystem();
          const auto entry =
              HIVEFS_CO_TRY(co_await filesystem.MakeNode({}, kRootInode, name, S_IFDIR));
          const AttributeChange change{.permissions = 0775};
          co_return (co_await filesystem.SetAttributes({}, entry.target.inode, change)).status();
        };
        const Status status = co_await cluster_.hosts()[0].RunApplication(job);
        EXPECT_OK(status);
      });
    }
    simulator_.RunFor(2500ms);
    simulator_.fabric().HealAll();
    ASSERT_TRUE(simulator_.RunUntil([&] { return jobs.size() == 0; }, 30s));
  }
}

// The open files exceed the memory for stream tails, so each flush also joins its file's tail.
TEST_P(SlowLinkTest, AFlushCoversTheJoinOfTheTailThatItCauses) {
  std::mt19937_64 generator(GetParam());
  for (int index = 0; index < 30; ++index) {
    WriteRange(OpenPath(0, fmt::format("/log{}", index)), 0, DrawBytes(generator, 30'000));
    simulator_.RunFor(100ms);
  }
  const TestFile file = OpenPath(0, "/file");
  WriteRange(file, 0, DrawBytes(generator, 100));
  SyncFile(file);
  // A worker chunks this much, and finds no boundary.
  WriteRange(file, 100, DrawBytes(generator, 16) + std::string(200'000, '\xff'));
  SyncFile(file);
  RestartAfterPowerCut(0);
  DrainHost(0);
  EXPECT_EQ(GetCommittedExtents("/file").size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(Nodes, SlowLinkTest, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace hivefs
