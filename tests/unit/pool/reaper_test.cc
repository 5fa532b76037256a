#include "protocol/metadata_admin.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

// A second host has "file" open.
class ReaperTest : public MountedPoolTest {
 protected:
  ReaperTest() {
    StartPoolAndHost();
    reader_ = &reader_process_.Own(TakeValue(Await(reader_process_.Submit([&] {
      return Filesystem::Start(reader_process_, {.node_addresses = {map_.nodes[0].address},
                                                 .journal_path = "/journal",
                                                 .journal_size = 16 * kMiB});
    }))));
    const CreateReply created = CreateFile("file");
    CloseAndDrain(created.file.handle);
    EXPECT_OK(Await(reader_process_.Submit(
        [&] { return reader_->Open({}, created.entry.target.inode, O_RDONLY); })));
  }

  uint64_t CountOrphans() {
    const ShardId shard = map_.GetMetadataShard(kRootInode).id;
    return Await(router_->Call(shard, GetMetadataStatisticsRequest{}))->orphan_count;
  }

  SimulatedProcess& reader_process_ = simulator_.AddProcess("reader", {.role = Role::kHost});
  Filesystem* reader_ = nullptr;
};

TEST_F(ReaperTest, PeriodicPassWaitsAMinuteForASilentHost) {
  reader_process_.Pause();
  RunOnHost([&] { return host_->Unlink(kRootInode, "file"); });
  simulator_.RunFor(45s);
  EXPECT_EQ(CountOrphans(), 1);
  simulator_.RunFor(45s);
  EXPECT_EQ(CountOrphans(), 0);
}

// The hive learns of a reader only if that answers a query after the removal.
TEST_F(ReaperTest, PausedHostGetsEstaleForAFileThatIsRemovedMeanwhile) {
  const CreateReply created = CreateFile("content");
  WriteBytes(created.file.handle, 0, "bytes");
  CloseAndDrain(created.file.handle);
  const auto opened = TakeValue(Await(reader_process_.Submit(
      [&] { return reader_->Open({}, created.entry.target.inode, O_RDONLY); })));
  reader_process_.Pause();
  RunOnHost([&] { return host_->Unlink(kRootInode, "content"); });
  simulator_.RunFor(90s);
  EXPECT_EQ(CountOrphans(), 0);
  CollectGarbage();
  reader_process_.Resume();
  simulator_.RunFor(10s);
  const auto bytes =
      Await(reader_process_.Submit([&] { return reader_->Read(opened.handle, 0, 5); }));
  EXPECT_EQ(bytes.status().ToErrno(), ESTALE) << bytes.status().message();
}

// Two other hosts are paused in turn, so that some host is always in its grace period.
TEST_F(ReaperTest, SeriesOfSilencesShortensNoGracePeriodAndStopsNoReaping) {
  std::vector<SimulatedProcess*> others;
  for (const char* name : {"first", "second"}) {
    SimulatedProcess& process = simulator_.AddProcess(name, {.role = Role::kHost});
    Filesystem& mount = process.Own(TakeValue(Await(process.Submit([&] {
      return Filesystem::Start(process, {.node_addresses = {map_.nodes[0].address},
                                         .journal_path = "/journal",
                                         .journal_size = 16 * kMiB});
    }))));
    ASSERT_OK(Await(process.Submit([&] { return mount.Lookup(kRootInode, "file"); })));
    others.push_back(&process);
  }
  const auto alternate_pauses = [&](int count) {
    for (int index = 0; index < count; ++index) {
      others[index % 2]->Pause();
      simulator_.RunFor(20s);
      others[(index + 1) % 2]->Resume();
      simulator_.RunFor(15s);
    }
  };
  CloseAndDrain(CreateFile("closed").file.handle);
  others[1]->Pause();
  RunOnHost([&] { return host_->Unlink(kRootInode, "closed"); });
  alternate_pauses(8);
  ASSERT_EQ(CountOrphans(), 1);
  reader_process_.Pause();
  RunOnHost([&] { return host_->Unlink(kRootInode, "file"); });
  others[0]->Pause();
  simulator_.RunFor(40s);
  EXPECT_EQ(CountOrphans(), 1);
  reader_process_.Resume();
  alternate_pauses(2);
  EXPECT_EQ(CountOrphans(), 1);
}

TEST_F(ReaperTest, SecondSilenceHasItsOwnMinute) {
  CloseAndDrain(CreateFile("other").file.handle);
  reader_process_.Pause();
  RunOnHost([&] { return host_->Unlink(kRootInode, "other"); });
  simulator_.RunFor(90s);
  reader_process_.Resume();
  simulator_.RunFor(30s);
  reader_process_.Pause();
  RunOnHost([&] { return host_->Unlink(kRootInode, "file"); });
  simulator_.RunFor(30s);
  EXPECT_EQ(CountOrphans(), 1);
}

TEST_F(ReaperTest, SecondSilenceHasItsOwnMinuteWithoutAPassInBetween) {
  for (Duration outage = 80s; outage < 85s; outage += 500ms) {
    CloseAndDrain(CreateFile("other").file.handle);
    const CreateReply created = CreateFile("second");
    CloseAndDrain(created.file.handle);
    reader_process_.Pause();
    RunOnHost([&] { return host_->Unlink(kRootInode, "other"); });
    simulator_.RunFor(outage);
    ASSERT_EQ(CountOrphans(), 0);
    reader_process_.Resume();
    const OpenReply file = TakeValue(Await(reader_process_.Submit(
        [&] { return reader_->Open({}, created.entry.target.inode, O_RDONLY); })));
    reader_process_.Pause();
    RunOnHost([&] { return host_->Unlink(kRootInode, "second"); });
    simulator_.RunFor(30s);
    ASSERT_EQ(CountOrphans(), 1);
    reader_process_.Resume();
    Await(reader_process_.Submit([&] { return reader_->Release(file.handle); }));
    simulator_.RunFor(30s);
  }
}

TEST_F(ReaperTest, RequestedPassWaitsForAPausedHost) {
  reader_process_.Pause();
  RunOnHost([&] { return host_->Unlink(kRootInode, "file"); });
  const ShardId shard = map_.GetMetadataShard(kRootInode).id;
  EXPECT_EQ(Await(router_->Call(shard, ReapOrphansRequest{}, GetTime() + 30s)).status().code(),
            ErrorCode::kTimeout);
  reader_process_.Resume();
  ASSERT_OK(Await(router_->Call(shard, ReapOrphansRequest{}, GetTime() + 10s)));
  EXPECT_EQ(CountOrphans(), 1);
}

TEST_F(ReaperTest, RequestedPassOfARestartedNodeWaitsForAPausedHost) {
  reader_process_.Pause();
  RestartAllNodesAfterPowerCut();
  RunOnHost([&] { return host_->Unlink(kRootInode, "file"); });
  const ShardId shard = map_.GetMetadataShard(kRootInode).id;
  EXPECT_EQ(Await(router_->Call(shard, ReapOrphansRequest{}, GetTime() + 45s)).status().code(),
            ErrorCode::kTimeout);
  EXPECT_EQ(CountOrphans(), 1);
}

TEST_F(ReaperTest, RequestedPassDoesNotWaitForAKilledHost) {
  reader_process_.Kill();
  RunOnHost([&] { return host_->Unlink(kRootInode, "file"); });
  const ShardId shard = map_.GetMetadataShard(kRootInode).id;
  ASSERT_OK(Await(router_->Call(shard, ReapOrphansRequest{}, GetTime() + 15s)));
  EXPECT_EQ(CountOrphans(), 0);
}

TEST_F(ReaperTest, EvictionEndsTheHoldOfASilentHost) {
  const ShardId shard = map_.GetMetadataShard(kRootInode).id;
  const auto journals = Await(router_->Call(shard, ListJournalsRequest{}))->journals;
  const JournalId journal =
      std::ranges::find(journals, "reader", &JournalSummary::host_name)->mount.journal;
  RunOnHost([&] { return host_->Unlink(kRootInode, "file"); });
  simulator_.RunFor(20s);
  reader_process_.Pause();
  simulator_.RunFor(2min);
  EXPECT_EQ(CountOrphans(), 1);
  ASSERT_OK(Await(router_->Call(shard, EvictJournalRequest{journal})));
  simulator_.RunFor(10s);
  EXPECT_EQ(CountOrphans(), 0);
}

}  // namespace
}  // namespace hivefs
