#include <unistd.h>

#include <set>

#include "admin/hosts.h"
#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// Small chunks give a small file many boundaries, and a file map of several pages.
class FileContentTest : public OpenFileFixture<SeededSimulationTest> {
 protected:
  FileContentTest()
      : OpenFileFixture({.chunking = {1 * kKiB, 2 * kKiB, 8 * kKiB, 4 * kKiB},
                         .host = {.journal_path = "/journal", .journal_size = 16 * kMiB}}) {}

  uint64_t DrawBelow(uint64_t limit) { return generator_() % limit; }
  uint64_t DrawLength() { return 1 + DrawBelow(uint64_t{2} << DrawBelow(16)); }
  std::string DrawContent(size_t size) {
    std::string bytes;
    while (bytes.size() < size) {
      bytes +=
          DrawBelow(4) == 0 ? std::string(DrawLength(), '\0') : DrawBytes(generator_, DrawLength());
    }
    return bytes.substr(0, size);
  }

  void UpdateModel(uint64_t offset, const std::string& bytes) {
    if (bytes.empty()) return;
    expected_.resize(std::max(expected_.size(), offset + bytes.size()));
    expected_.replace(offset, bytes.size(), bytes);
  }

  void ApplyRandomChange(TestFile file) {
    const uint64_t offset = DrawBelow(std::min(expected_.size() + 5000, 300 * kKiB));
    const uint64_t length = DrawLength();
    const uint64_t choice = DrawBelow(20);
    if (choice == 0) {
      const InodeId inode =
          RunOnHost(0, [](auto& mount) { return mount.ResolvePath("/file"); }).inode;
      RunOnHost(0, [&](auto& mount) {
        return mount.filesystem().SetAttributes({}, inode, {.size = offset});
      });
      expected_.resize(offset);
    } else if (choice == 1) {
      CallOnFile(file, &Filesystem::Allocate, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                 length, InterruptFlag(), ChangePreparation());
      const size_t size = expected_.size();
      UpdateModel(offset, std::string(length, '\0'));
      expected_.resize(size);
    } else if (choice == 2 && offset < expected_.size()) {
      const CopyRange range{file.handle, offset, file.handle, offset + length + DrawBelow(100),
                            length};
      const uint64_t count =
          RunOnHost(0, [&](auto& mount) { return mount.filesystem().CopyFileRange(range); });
      UpdateModel(range.destination_offset, expected_.substr(offset, count));
    } else {
      if (choice < 8) write_offset_ = offset;
      const std::string bytes = DrawContent(length);
      WriteRange(file, write_offset_, bytes);
      UpdateModel(std::exchange(write_offset_, write_offset_ + length), bytes);
    }
    if (DrawBelow(3) == 0) simulator_.RunFor(DrawLength() * 2us);
  }

  std::mt19937_64 generator_{GetParam()};
  std::string expected_;
  uint64_t write_offset_ = 0;
};

TEST_P(FileContentTest, ReadsAndSeeksMatchAByteArray) {
  const TestFile file = OpenPath(0, "/file");
  for (int step = 0; step < 300; ++step) {
    ApplyRandomChange(file);
    if (DrawBelow(10) == 0) SyncFile(file);
    if (expected_.empty()) continue;
    const uint64_t offset = DrawBelow(expected_.size());
    const uint64_t length = DrawLength();
    ASSERT_TRUE(ReadRange(file, offset, length) == expected_.substr(offset, length)) << step;
    if (const size_t data = expected_.find_first_not_of('\0', offset); data != std::string::npos) {
      ASSERT_LE(CallOnFile(file, &Filesystem::Seek, offset, SEEK_DATA), data);
      ASSERT_EQ(expected_[CallOnFile(file, &Filesystem::Seek, offset, SEEK_HOLE)], '\0');
    }
  }
  CollectGarbage();
  EXPECT_TRUE(ReadPath(1, "/file") == expected_);
  DrainHost(0);
  EXPECT_EQ(GetHostStatus(0).backlog_bytes, 0U);
}

TEST_P(FileContentTest, APowerCutKeepsAPrefixOfWholeChangesThatIncludesTheSyncedOnes) {
  for (int round = 0; round < 8; ++round) {
    const TestFile file = OpenPath(0, "/file");
    std::set<std::string> allowed_versions = {expected_};
    for (uint64_t count = DrawBelow(40); count > 0; --count) {
      ApplyRandomChange(file);
      if (DrawBelow(15) == 0) {
        SyncFile(file);
        allowed_versions.clear();
      }
      allowed_versions.insert(expected_);
    }
    RestartAfterPowerCut(0);
    expected_ = ReadPath(0, "/file");
    ASSERT_TRUE(allowed_versions.contains(expected_)) << "round " << round;
  }
}

TEST_P(FileContentTest, ChunksDoNotDependOnWriteSizesSyncsOrPauses) {
  const std::string content = DrawContent(400 * kKiB);
  CommitFile(0, "/whole", content);
  const TestFile file = OpenPath(0, "/pieces");
  for (uint64_t offset = 0; offset < content.size();) {
    const std::string bytes = content.substr(offset, DrawLength());
    WriteRange(file, std::exchange(offset, offset + bytes.size()), bytes);
    if (DrawBelow(4) == 0 || content.size() - offset < 20 * kKiB) SyncFile(file);
    if (DrawBelow(4) == 0) simulator_.RunFor(DrawBelow(150) * 1ms);
  }
  CloseFile(file);
  DrainHost(0);
  EXPECT_EQ(GetCommittedExtents("/pieces"), GetCommittedExtents("/whole"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FileContentTest, testing::Range<uint64_t>(0, 16));

class SmallCacheTest : public OpenFileFixture<SimulationTest> {
 protected:
  SmallCacheTest()
      : OpenFileFixture({.host = {.journal_path = "/journal",
                                  .journal_size = 16 * kMiB,
                                  .memory_bytes = 4 * kMiB}}) {}
};

TEST_F(SmallCacheTest, ClonesAFileWhoseMapExceedsTheCache) {
  constexpr uint64_t kSize = 3000 * kMiB;
  const TestFile original = OpenPath(0, "/source");
  // Runs of adjacent extents make one clone step longer than a page of the map.
  for (uint64_t end = kSize; end > 0; end -= 10 * kMiB) {
    for (uint64_t offset = end; offset > end - 20; --offset) {
      WriteRange(original, offset - 1, std::string(1, static_cast<char>('a' + (end - offset))));
      SyncFile(original);
    }
  }
  CloseFile(original);
  const TestFile source = OpenPath(1, "/source", O_RDONLY);
  const TestFile copy = OpenPath(1, "/copy");
  const CopyRange range{source.handle, 0, copy.handle, 0, kSize};
  EXPECT_EQ(RunOnHost(1, [&](auto& mount) { return mount.filesystem().CopyFileRange(range); }),
            kSize);
  EXPECT_EQ(ReadRange(copy, kSize - 30, 30), ReadRange(source, kSize - 30, 30));
}

class LargeFileTest : public OpenFileFixture<SimulationTest> {
 protected:
  std::mt19937_64 generator_{1};
};

TEST_F(LargeFileTest, OneWriteLargerThanTheJournalStreamsThroughIt) {
  const std::string content = DrawBytes(generator_, 5 * kMiB);
  CommitFile(0, "/file", content);
  EXPECT_TRUE(ReadPath(1, "/file") == content);
}

TEST_F(LargeFileTest, AnUnsyncedWriteBecomesDurableWhileTheHostIsPartitioned) {
  const TestFile file = OpenPath(0, "/file");
  simulator_.fabric().Isolate(GetProcess(0).name());
  const std::string content = DrawBytes(generator_, 300 * kKiB);
  WriteRange(file, 0, content);
  simulator_.RunFor(1s);
  RestartAfterPowerCut(0);
  simulator_.fabric().HealAll();
  EXPECT_TRUE(ReadPath(0, "/file") == content);
}

TEST_F(LargeFileTest, AnInterruptedCloneEndsWithAPageOfTheDestination) {
  constexpr uint64_t kStride = 100'001;
  constexpr uint64_t kSize = 3000 * kStride;  // Its extents and holes need two steps.
  const TestFile source = OpenPath(0, "/source");
  for (uint64_t end = kStride; end <= kSize; end += kStride) WriteRange(source, end - 1, "x");
  const TestFile copy = OpenPath(0, "/copy");
  const auto interrupt = std::make_shared<InterruptState>();
  interrupt->RecordSignal();
  const uint64_t length = RunOnHost(0, [&](auto& mount) {
    return mount.filesystem().CopyFileRange({source.handle, 0, copy.handle, 0, kSize}, interrupt);
  });
  EXPECT_LT(length, kSize);
  EXPECT_EQ(length % 4096, 0);
  EXPECT_TRUE(ReadRange(copy, length - kStride, kMiB) ==
              ReadRange(source, length - kStride, kStride));
}

TEST_F(LargeFileTest, ClonesAndAllocationsThroughASynchronousHandleAreDurable) {
  CommitFile(0, "/source", "content");
  const CopyRange range{OpenPath(0, "/source", O_RDONLY).handle, 0,
                        OpenPath(0, "/copy", O_WRONLY | O_CREAT | O_SYNC).handle, 0, 7};
  RunOnHost(0, [&](auto& mount) { return mount.filesystem().CopyFileRange(range); });
  RestartAfterPowerCut(0);
  EXPECT_EQ(ReadPath(0, "/copy"), "content");

  CallOnFile(OpenPath(0, "/zeros", O_WRONLY | O_CREAT | O_DSYNC), &Filesystem::Allocate, 0, 0, 3,
             InterruptFlag(), ChangePreparation());
  RestartAfterPowerCut(0);
  EXPECT_EQ(ReadPath(0, "/zeros"), std::string(3, '\0'));
}

// Otherwise a crash could keep a later part of a large direct write, and a hole before it.
TEST_F(LargeFileTest, ThrottledWritesOfAFileKeepTheirOrder) {
  const TestFile file = OpenPath(0, "/file");
  std::vector<uint64_t> finished_offsets;
  RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    uint64_t next_offset = 0;
    const auto write_parts = [&]() -> Task<Status> {
      while (next_offset < 24 * kMiB) {
        const uint64_t offset = std::exchange(next_offset, next_offset + (256 * kKiB));
        const Buffer bytes = Buffer::FromString(DrawBytes(generator_, 256 * kKiB));
        HIVEFS_CO_TRY(co_await mount.filesystem().Write(file.handle, offset, bytes));
        finished_offsets.push_back(offset);
      }
      co_return Status();
    };
    std::vector<Task<Status>> writers;
    writers.push_back(write_parts());
    writers.push_back(write_parts());
    co_return co_await AwaitAllOk(std::move(writers));
  });
  EXPECT_TRUE(std::ranges::is_sorted(finished_offsets));
}

TEST_F(LargeFileTest, AReaderWhoseCachedMapNamesDeletedChunksFetchesItAgain) {
  const std::string old_content = DrawBytes(generator_, 2 * kMiB);
  CommitFile(0, "/file", old_content);
  const TestFile reader = OpenPath(1, "/file", O_RDONLY);
  EXPECT_EQ(ReadRange(reader, 0, 10), old_content.substr(0, 10));
  const std::string new_content = DrawBytes(generator_, 2 * kMiB);
  CommitFile(0, "/file", new_content);
  CollectGarbage();
  simulator_.RunFor(2s);  // Followers apply the deletion.
  const std::string actual = ReadRange(reader, kMiB, kMiB);
  ASSERT_FALSE(actual == old_content.substr(kMiB)) << "the old chunks were not deleted";
  EXPECT_TRUE(actual == new_content.substr(kMiB));
}

class FullPoolTest : public OpenFileFixture<SimulationTest> {
 protected:
  FullPoolTest() : OpenFileFixture(MakeOptions()) {}

  static SimulatedClusterOptions MakeOptions() {
    SimulatedClusterOptions options;
    options.node.capacity_bytes = 32 * kMiB;
    return options;
  }

  std::mt19937_64 generator_{1};
};

TEST_F(FullPoolTest, SyncFailsWhileTheJournalCannotDrainAndSucceedsAfterADeletion) {
  CommitFile(0, "/old", DrawBytes(generator_, 22 * kMiB));
  const TestFile file = OpenPath(0, "/new");
  const std::string content = DrawBytes(generator_, 16 * kMiB);
  WriteRange(file, 0, content);
  const auto sync = [&](SimulatedMount& mount) { return mount.filesystem().Sync(file.handle); };
  const auto status = Await(AwaitFor(30s, cluster_.hosts()[0].RunApplication(sync)));
  ASSERT_EQ(status.value_or(Status()).ToErrno(), ENOSPC);
  RunOnHost(0, [](auto& mount) { return mount.Remove("/old"); });
  simulator_.RunFor(5s);
  CollectGarbage();
  simulator_.RunFor(30s);
  SyncFile(file);
  EXPECT_TRUE(ReadPath(1, "/new") == content);
}

TEST_F(FullPoolTest, AnExportGetsTheSpaceOfARetainedFileWithoutRecords) {
  CommitFile(1, "/image", DrawBytes(generator_, 16 * kMiB));
  CommitFile(1, "/log", "old");
  OpenPath(0, "/image");
  const TestFile log = OpenPath(0, "/log");
  simulator_.fabric().Isolate(GetProcess(0).name());
  const std::string content = DrawBytes(generator_, kMiB);
  WriteRange(log, 3, content);
  SyncFile(log);
  GetProcess(0).CutPower();
  simulator_.fabric().HealAll();
  for (const HostSummary& host : TakeValue(Await(ListHosts(cluster_.router(), 0, kNoDeadline)))) {
    if (host.name != GetProcess(0).name()) continue;
    ASSERT_OK(Await(EvictJournalOnAllShards(cluster_.router(), host.journal, kNoDeadline)));
  }
  RunOnHost(1, [](auto& mount) { return mount.Remove("/image"); });
  WriteRange(OpenPath(1, "/filler"), 0, DrawBytes(generator_, 20 * kMiB));
  simulator_.RunFor(10s);
  cluster_.hosts()[0].Start();
  simulator_.RunFor(90s);
  CollectGarbage();
  simulator_.RunFor(30s);
  const InodeId directory =
      RunOnHost(1, [](auto& mount) { return mount.ResolvePath("/lost+found"); }).inode;
  const auto names = RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(directory); });
  ASSERT_EQ(names.size(), 1U);
  ASSERT_EQ(GetHostStatus(0).backlog_record_count, 0U);
  EXPECT_TRUE(ReadPath(1, "/lost+found/" + *names.begin() + "/log") == "old" + content);
}

}  // namespace
}  // namespace hivefs
