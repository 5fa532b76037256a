#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class UploadDelayTest : public OpenFileFixture<SimulationTest> {
 protected:
  UploadDelayTest()
      : OpenFileFixture({.host = {.journal_path = "/journal", .journal_size = 256 * kMiB}}) {}
};

// A node may hold a small upload for 128 ms, and the file's later records wait behind it.
TEST_F(UploadDelayTest, FewNewChunksDoNotStallAStreamOfDuplicates) {
  constexpr size_t kSegmentCount = 10;
  constexpr size_t kNewBytes = 4 * kKiB;
  simulator_.fabric().latency() = {.minimum = 100us, .maximum = 100us};
  std::mt19937_64 generator(1);
  const Buffer segment = Buffer::FromString(DrawBytes(generator, 24 * kMiB));
  CommitFile(1, "/original", std::string(segment.view()));
  const TestFile file = OpenPath(0, "/copy");
  const TimePoint start_time = GetTime();
  uint64_t offset = 0;
  for (size_t index = 0; index < kSegmentCount; ++index) {
    WriteRange(file, offset, DrawBytes(generator, kNewBytes));
    offset += kNewBytes;
    for (size_t start = 0; start < segment.size(); start += kMiB, offset += kMiB) {
      CallOnFile(file, &Filesystem::Write, offset, segment.Slice(start, kMiB), WriteFlags{});
      simulator_.RunFor(1ms);
    }
  }
  const int64_t unthrottled_ms = kSegmentCount * segment.size() / kMiB;
  EXPECT_LT((GetTime() - start_time) / 1ms, unthrottled_ms * 5 / 4);
}

}  // namespace
}  // namespace hivefs
