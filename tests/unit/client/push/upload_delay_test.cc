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

TEST_F(UploadDelayTest, AFlushJournalsFewOfTheDuplicatesThatWereNotOffered) {
  simulator_.fabric().latency() = {.minimum = 100us, .maximum = 100us};
  std::mt19937_64 generator(1);
  const std::string content = DrawBytes(generator, 80 * kMiB);
  CommitFile(1, "/original", content);
  SimulatedDisk& disk = GetProcess(0).disk();
  const TestFile file = OpenPath(0, "/copy");
  const uint64_t start_bytes = disk.counts().written_bytes;
  disk.options().access_latency = {.minimum = 10ms, .maximum = 10ms};
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    for (size_t offset = 0; offset < content.size(); offset += kMiB) {
      const Buffer data = Buffer::CopyFrom(std::string_view(content).substr(offset, kMiB));
      const WriteFlags flags;
      HIVEFS_CO_TRY(co_await mount.filesystem().Write(file.handle, offset, data, flags));
      co_await SleepFor(200us);
    }
    co_return co_await mount.filesystem().Sync(file.handle);
  });
  EXPECT_LT(disk.counts().written_bytes - start_bytes, 10 * kMiB);
  RestartAfterPowerCut(0);
  DrainHost(0);
  EXPECT_TRUE(ReadRange(OpenPath(1, "/copy", O_RDONLY), 0, content.size() + 1) == content);
}

}  // namespace
}  // namespace hivefs
