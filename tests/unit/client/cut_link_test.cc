// An owner that some node reaches is not silent, so other hosts read its latest bytes.

#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// The parameter selects the node of the cut link, and the directions in which it is cut.
class CutLinkTest : public OpenFileFixture<SeededSimulationTest> {
 protected:
  CutLinkTest() : OpenFileFixture({.node_count = 3}) {
    CommitFile(0, "/file", "old");
    file_ = OpenPath(0, "/file");
    simulator_.fabric().latency() = {.minimum = 10ms, .maximum = 20ms};
    simulator_.RunFor(2s);
  }

  void CutLinkAndRewrite() {
    const std::string& node = cluster_.nodes()[GetParam() % 3].name();
    const uint64_t direction = GetParam() / 3;
    if (direction != 0) simulator_.fabric().BlockLink(node, GetProcess(0).name());
    if (direction != 1) simulator_.fabric().BlockLink(GetProcess(0).name(), node);
    WriteRange(file_, 0, "new");
    SyncFile(file_);
  }

  TestFile file_;
};

TEST_P(CutLinkTest, AReadWaitsForTheBypass) {
  CutLinkAndRewrite();
  const Duration start_time = simulator_.scheduler().elapsed_time();
  EXPECT_EQ(ReadPath(1, "/file"), "new");
  EXPECT_LT((simulator_.scheduler().elapsed_time() - start_time) / 1ms, 5000);
}

TEST_P(CutLinkTest, AReadWaitsForADelayedBypassAlthoughTheOwnerWasSilentBefore) {
  GetProcess(0).Pause();
  EXPECT_EQ(ReadPath(1, "/file"), "old");
  simulator_.fabric().BlockRelays();
  GetProcess(0).Resume();
  CutLinkAndRewrite();
  TaskScope healer;
  healer.Spawn([&]() -> Task<> {
    co_await SleepFor(8s);
    simulator_.fabric().HealAll();
  });
  EXPECT_EQ(ReadPath(1, "/file"), "new");
}

INSTANTIATE_TEST_SUITE_P(Links, CutLinkTest, testing::Range<uint64_t>(0, 9));

}  // namespace
}  // namespace hivefs
