// Work on many files or by many waiters must not cost a round trip or a log entry for each pair.

#include "protocol/metadata_admin.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class SerialCostTest : public OpenFileFixture<SimulationTest> {
 protected:
  static constexpr Duration kRoundTrip = 20ms;  // Far above the time of a simulated sync.
  static constexpr size_t kFileCount = 300;

  SerialCostTest() : OpenFileFixture({.metadata_shard_count = 1}) {
    RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
      HIVEFS_CO_TRY(co_await mount.MakeDirectory("/tree"));
      for (size_t index = 0; index < kFileCount; ++index) {
        HIVEFS_CO_TRY(co_await mount.WriteFile(GetPath(index), "old"));
      }
      co_return Status();
    });
    simulator_.RunFor(5s);
    simulator_.fabric().latency() = {.minimum = kRoundTrip / 2, .maximum = kRoundTrip / 2};
  }

  static std::string GetPath(size_t index) { return fmt::format("/tree/{:03}", index); }

  // Returns the round trips for each file. A request takes two: the host's and the leader's.
  double MeasureRoundTrips(size_t host_index, const SimulatedHost::Application& application) {
    const TimePoint start_time = GetTime();
    RunOnHost(host_index, application);
    return static_cast<double>((GetTime() - start_time) / kRoundTrip) / kFileCount;
  }

  static Task<Status> ChangeModes(SimulatedMount& mount) {
    Filesystem& filesystem = mount.filesystem();
    const InodeId tree = HIVEFS_CO_TRY(co_await mount.ResolvePath("/tree")).inode;
    const auto entries =
        HIVEFS_CO_TRY(co_await filesystem.ReadDirectory(tree, 2, kFileCount, true));
    for (const ListedEntry& entry : entries) {
      HIVEFS_CO_TRY(co_await filesystem.SetAttributes({}, entry.inode, {.permissions = 0600}));
    }
    co_return Status();
  }

  static Task<Status> ReplaceFiles(SimulatedMount& mount) {
    for (size_t index = 0; index < kFileCount; ++index) {
      HIVEFS_CO_TRY(co_await mount.WriteFile(GetPath(index) + ".tmp", "new"));
      HIVEFS_CO_TRY(co_await mount.Rename(GetPath(index) + ".tmp", GetPath(index)));
    }
    co_return Status();
  }

  Inode GetInode(size_t host_index, const std::string& path) {
    const InodeId id =
        RunOnHost(host_index, [&](auto& mount) { return mount.ResolvePath(path); }).inode;
    return RunOnHost(host_index, [&](auto& mount) { return mount.filesystem().GetInodeState(id); });
  }
};

TEST_F(SerialCostTest, TheCreatorChangesTheModesOfATreeByRecords) {
  EXPECT_LT(MeasureRoundTrips(0, ChangeModes), 0.4);
  EXPECT_EQ(GetInode(1, GetPath(kFileCount - 1)).attributes.mode, S_IFREG | 0600);
}

TEST_F(SerialCostTest, TheCreatorReplacesTheFilesOfATreeByRecords) {
  EXPECT_LT(MeasureRoundTrips(0, ReplaceFiles), 1);
  EXPECT_EQ(ReadPath(1, GetPath(kFileCount - 1)), "new");
}

TEST_F(SerialCostTest, AnotherHostThatFailsAfterSuchChangesBlocksNothing) {
  RunOnHost(1, ChangeModes);
  GetProcess(1).CutPower();
  for (const std::string& path : {std::string("/tree"), GetPath(0), GetPath(kFileCount - 1)}) {
    EXPECT_FALSE(GetInode(0, path).owner.journal) << path;
  }
}

// An inode's version is the index of the log entry that has last changed it.
TEST_F(SerialCostTest, ALockHandoffTakesNoEntryOfTheOtherWaiters) {
  constexpr uint64_t kWaiterCount = 50;
  simulator_.fabric().latency() = {.minimum = 100us, .maximum = 100us};
  const TestFile file = OpenPath(0, GetPath(0), O_RDONLY);
  const auto lock_and_unlock = [&](Filesystem& filesystem, uint64_t owner) -> Task<Status> {
    FileLock lock{.type = LockType::kExclusive, .is_flock = true, .lock_owner = owner};
    HIVEFS_CO_TRY(co_await filesystem.SetLock({}, file.handle, lock, /*wait=*/true));
    lock.type = LockType::kUnlock;
    co_return co_await filesystem.SetLock({}, file.handle, lock, /*wait=*/false);
  };
  CommitFile(1, "/before", "");
  const uint64_t start_version = GetInode(1, "/before").version;
  RunOnHost(0, [&](SimulatedMount& mount) {
    std::vector<Task<Status>> waiters;
    for (uint64_t owner = 1; owner <= kWaiterCount; ++owner) {
      waiters.push_back(lock_and_unlock(mount.filesystem(), owner));
    }
    return AwaitAllOk(std::move(waiters));
  });
  CommitFile(1, "/after", "");
  // The first attempt, the grant and the unlock.
  EXPECT_LE(GetInode(1, "/after").version - start_version, 4 * kWaiterCount);
}

TEST_F(SerialCostTest, ClosedFilesAreReleasedWithTheFirstIdleOne) {
  const auto is_owned = [&](const std::string& path) {
    const InodeId id = RunOnHost(0, [&](auto& mount) { return mount.ResolvePath(path); }).inode;
    const ShardId shard = cluster_.router().GetShardMap()->GetMetadataShard(id).id;
    const InspectInodesReply reply =
        TakeValue(Await(cluster_.router().Call(shard, InspectInodesRequest{{id}})));
    return reply.inodes.front().owner.journal != JournalId{};
  };
  simulator_.fabric().latency() = {.minimum = 100us, .maximum = 100us};
  CommitFile(0, "/first", "1");
  simulator_.RunFor(700ms);
  CommitFile(0, "/second", "2");
  OpenPath(0, "/open");
  EXPECT_TRUE(is_owned("/first"));
  while (is_owned("/first")) simulator_.RunFor(10ms);
  EXPECT_FALSE(is_owned("/second"));
  EXPECT_TRUE(is_owned("/open"));
}

}  // namespace
}  // namespace hivefs
