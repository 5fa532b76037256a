#include <algorithm>

#include "node/data_directories.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

class StampDurabilityTest : public SimulationTest {};

TEST_F(StampDurabilityTest, RestartSyncsTheStampOfAKilledProcess) {
  NodeOptions options;
  options.data_directories = {"/data"};
  // A power cut keeps an unsynced directory entry at random.
  for (int index = 0; index < 20; ++index) {
    SimulatedProcess& node = simulator_.AddProcess(fmt::format("node-{}", index));
    const auto has_stamp = [&] {
      return std::ranges::count(node.disk().ListFiles(), "/data/node.stamp") > 0;
    };
    const auto open_directories = [&]() -> Task<Status> {
      co_return (co_await DataDirectories::Open(node.disk(), options)).status();
    };
    node.Spawn(open_directories);
    ASSERT_TRUE(simulator_.RunUntil(has_stamp));
    node.Kill();
    ASSERT_OK(simulator_.Run(node.Submit(open_directories)));
    node.CutPower();
    EXPECT_TRUE(has_stamp());
  }
}

}  // namespace
}  // namespace hivefs
