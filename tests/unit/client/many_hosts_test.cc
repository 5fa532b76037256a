#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class ManyHostsTest : public OpenFileFixture<SimulationTest> {
 protected:
  static constexpr uint32_t kHostCount = 32;

  ManyHostsTest() : OpenFileFixture({.host_count = kHostCount}) {}

  // Host N then has the uncommitted file "/N".
  void StartReplayStorm() {
    std::vector<TestFile> files;
    while (files.size() < kHostCount)
      files.push_back(OpenPath(files.size(), fmt::format("/{}", files.size())));
    for (const TestFile file : files) {
      simulator_.fabric().Isolate(GetProcess(file.host_index).name());
      WriteRange(file, 0, fmt::format("content {}", file.host_index));
      SyncFile(file);
      GetProcess(file.host_index).CutPower();
    }
    simulator_.fabric().HealAll();
    for (SimulatedHost& host : cluster_.hosts()) host.Start();
  }

  size_t CountReplayingHosts() {
    size_t count = 0;
    for (size_t index = 0; index < kHostCount; ++index)
      count += GetHostStatus(index).backlog_record_count > 0 ? 1 : 0;
    return count;
  }

  // Returns the size of each file of the root, as a host that has never listed it finds them.
  std::map<std::string, uint64_t> ListSizesOnNewHost() {
    const size_t host_index = ++last_reader_index_;
    std::map<std::string, uint64_t> sizes;
    for (const std::string& name :
         RunOnHost(host_index, [](auto& mount) { return mount.ListDirectory(kRootInode); })) {
      sizes[name] = RunOnHost(host_index, [&](auto& mount) {
                      return mount.ResolvePath("/" + name);
                    }).attributes.size;
    }
    return sizes;
  }

  // The leader answers the third listing from its cache.
  void ExpectListings(const std::map<std::string, uint64_t>& expected_sizes) {
    simulator_.RunFor(20s);  // The writer releases its ownerships.
    for (int count = 0; count < 3; ++count) EXPECT_EQ(ListSizesOnNewHost(), expected_sizes);
  }

  size_t last_reader_index_ = 0;
};

TEST_F(ManyHostsTest, AStormOfSmallJournalsEndsAtOnce) {
  StartReplayStorm();
  simulator_.RunFor(500ms);
  EXPECT_EQ(CountReplayingHosts(), 0);
}

TEST_F(ManyHostsTest, AReaderDoesNotWaitForTheDelayOfAReplay) {
  StartReplayStorm();
  simulator_.RunFor(200ms);
  const TimePoint start_time = GetTime();
  for (size_t index = 0; index < kHostCount; ++index) {
    const size_t reader_index = index / 2 * 2;  // Half of the readers are on the file's own host.
    EXPECT_EQ(ReadPath(reader_index, fmt::format("/{}", index)), fmt::format("content {}", index));
  }
  EXPECT_LT(GetTime() - start_time, 1s);
}

TEST_F(ManyHostsTest, ACachedListingFollowsChangesOfEntriesAndOfInodes) {
  CommitFile(0, "/first", "1");
  ExpectListings({{"first", 1}});
  CommitFile(0, "/first", "123");
  EXPECT_EQ(ReadPath(last_reader_index_, "/first"), "123");
  ExpectListings({{"first", 3}});
  CommitFile(0, "/second", "12");
  ExpectListings({{"first", 3}, {"second", 2}});
  RunOnHost(0, [](auto& mount) { return mount.Remove("/first"); });
  ExpectListings({{"second", 2}});
}

}  // namespace
}  // namespace hivefs
