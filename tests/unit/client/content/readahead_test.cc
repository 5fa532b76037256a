#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class ReadaheadTest : public OpenFileFixture<SimulationTest> {
 protected:
  ReadaheadTest() : OpenFileFixture({.node_count = 3, .host_count = 2}) {}
};

TEST_F(ReadaheadTest, ASequentialReadFillsASlowLinkAndDelaysOtherReadsBriefly) {
  constexpr uint64_t kLinkRate = kMiB;
  constexpr uint64_t kSequentialBytes = 16 * kMiB;
  constexpr uint64_t kOtherReadBytes = 4 * kKiB;
  std::mt19937_64 generator(random_.Generate());
  const std::string other_content = DrawBytes(generator, kOtherReadBytes);
  CommitFile(1, "/large", DrawBytes(generator, 64 * kMiB));
  CommitFile(1, "/small", other_content);
  const TestFile file = OpenPath(0, "/large", O_RDONLY);
  simulator_.fabric().LimitReceiveRate(GetProcess(0).name(), kLinkRate);
  const TimePoint start_time = GetTime();
  for (uint64_t offset = 0; offset < kSequentialBytes; offset += kMiB)
    ReadRange(file, offset, kMiB);
  const TimePoint end_time = GetTime();
  EXPECT_LT((end_time - start_time) / 1s, 2 * kSequentialBytes / kLinkRate);
  EXPECT_TRUE(ReadPath(0, "/small") == other_content);
  EXPECT_LT((GetTime() - end_time) / 1s, 15);
}

}  // namespace
}  // namespace hivefs
