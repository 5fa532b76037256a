#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class RechunkRaceTest : public OpenFileFixture<SimulationTest> {
 protected:
  RechunkRaceTest() {
    for (SimulatedNode& node : cluster_.nodes()) {
      node.process().disk().options().inject_error = [this](SimulatedFileOperation operation,
                                                            const std::string& path) {
        const bool fails = blocks_uploads_ && operation == SimulatedFileOperation::kWrite &&
                           path.ends_with(".chunks");
        has_blocked_upload_ |= fails;
        return fails ? EIO : 0;
      };
    }
  }
  ~RechunkRaceTest() override {
    for (SimulatedNode& node : cluster_.nodes()) node.process().disk().options() = {};
  }

  bool blocks_uploads_ = false;
  bool has_blocked_upload_ = false;
};

TEST_F(RechunkRaceTest, OverwriteAfterTheRechunkerHasReadIsKept) {
  std::string content = random_.GenerateBytes(400 * kKiB);
  CommitFile(0, "/file", content);
  const auto commit_overwrite = [&](const std::string& bytes) {
    const TestFile file = OpenPath(0, "/file");
    WriteRange(file, 100 * kKiB, bytes);
    content.replace(100 * kKiB, bytes.size(), bytes);
    CloseFile(file);
    DrainHost(0);
  };
  commit_overwrite(random_.GenerateBytes(8 * kKiB));

  blocks_uploads_ = true;
  TaskScope scope;
  const auto collection =
      scope.Submit([&] { return cluster_.router().Call(kControlShard, RunGcRequest{}); });
  ASSERT_TRUE(simulator_.RunUntil([&] { return has_blocked_upload_; }));
  // Zeros need no upload, and the read ends the ownership.
  commit_overwrite(std::string(8 * kKiB, '\0'));
  EXPECT_TRUE(ReadPath(1, "/file") == content);
  blocks_uploads_ = false;
  ASSERT_OK(Await(collection));

  CollectGarbage();
  RestartAfterPowerCut(1);
  EXPECT_TRUE(ReadPath(1, "/file") == content);
}

}  // namespace
}  // namespace hivefs
