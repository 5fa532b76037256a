#include "async/wait.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

using BlockedOwnerTest = OpenFileFixture<SimulationTest>;

// The owner reaches one node at a time. Only for the file's metadata leader is it not silent.
TEST_F(BlockedOwnerTest, ReadWaitsWhileTheOwnerAnswersButCannotCommit) {
  int blocked_read_count = 0;
  for (const SimulatedNode& reachable_node : cluster_.nodes()) {
    CommitFile(0, "/file", "old");
    const TestFile file = OpenPath(0, "/file");
    for (const SimulatedNode& node : cluster_.nodes()) {
      if (&node == &reachable_node) continue;
      simulator_.fabric().Partition({GetProcess(0).name()}, {node.name()});
    }
    const std::string content = random_.GenerateBytes(512 * kKiB);
    WriteRange(file, 0, content);
    SyncFile(file);
    blocked_read_count += RunOnHost(1, [](SimulatedMount& mount) -> Task<Result<int>> {
      co_return co_await AwaitFor(60s, mount.ReadFile("/file")) ? 0 : 1;
    });
    simulator_.fabric().HealAll();
    simulator_.RunFor(10s);
    EXPECT_TRUE(ReadPath(1, "/file") == content);
    CloseFile(file);
  }
  EXPECT_EQ(blocked_read_count, 1);
}

}  // namespace
}  // namespace hivefs
