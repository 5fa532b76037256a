// A host that publishes large files overlaps the steps of each with its writes, or with the next.

#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class FrameLatencyTest : public OpenFileFixture<SimulationTest> {
 protected:
  static constexpr size_t kFrameSize = 4 * kMiB;

  FrameLatencyTest()
      : OpenFileFixture({.host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {
    // The backlog limit of a new mount is below the size of a frame.
    CommitFile(0, "/warm-up", random_.GenerateBytes(16 * kMiB));
  }

  TestFile WriteFrame(const std::string& path) {
    const TestFile file = OpenPath(0, path);
    content_ = random_.GenerateBytes(kFrameSize);
    for (size_t offset = 0; offset < kFrameSize; offset += kMiB) {
      WriteRange(file, offset, std::string_view(content_).substr(offset, kMiB));
      simulator_.RunFor(2ms);
    }
    return file;
  }

  void PublishFrame(TestFile file, const std::string& path) {
    CloseFile(file);
    RunOnHost(0, [&](auto& mount) { return mount.Rename(path + ".tmp", path); });
  }

  uint64_t GetJournaledBytes() { return GetProcess(0).disk().counts().written_bytes; }
  uint64_t GetUploadedBytes() {
    return RunOnHost(0, [](SimulatedMount& mount) -> Task<Result<uint64_t>> {
      co_return mount.filesystem().GetHostStatus().uploaded_bytes;
    });
  }

  std::string content_;
};

TEST_F(FrameLatencyTest, TheJournalTakesTheNextFrameDuringItsWrites) {
  PublishFrame(WriteFrame("/first.tmp"), "/first");
  const TestFile file = WriteFrame("/second.tmp");
  const uint64_t journaled_bytes = GetJournaledBytes();
  SyncFile(file);
  EXPECT_LT(GetJournaledBytes() - journaled_bytes, kFrameSize * 3 / 4);
  RestartAfterPowerCut(0);
  DrainHost(0);
  EXPECT_TRUE(ReadPath(1, "/second.tmp") == content_);
}

TEST_F(FrameLatencyTest, ASlowFileEndsTheJournalingDuringWrites) {
  PublishFrame(WriteFrame("/first.tmp"), "/first");
  const TestFile slow_file = WriteFrame("/slow");
  simulator_.RunFor(2s);
  CloseFile(slow_file);
  DrainHost(0);
  const uint64_t journaled_bytes = GetJournaledBytes();
  WriteFrame("/next");
  EXPECT_LT(GetJournaledBytes() - journaled_bytes, kFrameSize / 4);
}

TEST_F(FrameLatencyTest, TheUploadOfTheNextFrameStartsAtItsRename) {
  PublishFrame(WriteFrame("/first.tmp"), "/first");
  simulator_.RunFor(100ms);
  const uint64_t uploaded_bytes = GetUploadedBytes();
  const TestFile file = WriteFrame("/second.tmp");
  SyncFile(file);
  simulator_.RunFor(20ms);
  EXPECT_EQ(GetUploadedBytes(), uploaded_bytes);
  PublishFrame(file, "/second");
  simulator_.RunFor(20ms);
  EXPECT_EQ(GetUploadedBytes(), uploaded_bytes + kFrameSize);
}

TEST_F(FrameLatencyTest, AFrameThatIsNotRenamedIsUploadedToo) {
  PublishFrame(WriteFrame("/first.tmp"), "/first");
  simulator_.RunFor(100ms);
  const uint64_t uploaded_bytes = GetUploadedBytes();
  SyncFile(WriteFrame("/second"));
  simulator_.RunFor(100ms);
  EXPECT_EQ(GetUploadedBytes(), uploaded_bytes + kFrameSize);
  SyncFile(WriteFrame("/third"));
  simulator_.RunFor(20ms);
  EXPECT_EQ(GetUploadedBytes(), uploaded_bytes + (2 * kFrameSize));
}

}  // namespace
}  // namespace hivefs
