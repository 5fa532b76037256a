#include "admin/hosts.h"
#include "client/journal/journal.h"
#include "client/push/registration.h"
#include "unit/chunking/test_bytes.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class RecordPipelineTest : public OpenFileFixture<SimulationTest> {
 protected:
  RecordPipelineTest()
      : OpenFileFixture({.host = {.journal_path = "/journal", .journal_size = 8 * kMiB}}) {}

  std::vector<HostSummary> ListJournals() {
    auto journals = TakeValue(Await(ListHosts(cluster_.router(), 0, GetTime() + 10s)));
    std::erase_if(journals, [&](const auto& host) { return host.name != GetProcess(0).name(); });
    return journals;
  }

  void EvictHost() {
    ASSERT_OK(Await(
        EvictJournalOnAllShards(cluster_.router(), ListJournals().at(0).journal, kNoDeadline)));
  }

  void IsolateHost() { simulator_.fabric().Isolate(GetProcess(0).name()); }

  void IsolateHostAtNextRecord() {
    RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
      while (mount.filesystem().GetHostStatus().backlog_record_count == 0) co_await SleepFor(100us);
      IsolateHost();
      co_return Status();
    });
  }

  void CutPowerAndHeal() {
    GetProcess(0).CutPower();
    simulator_.fabric().HealAll();
  }

  // Leaves host 0 stopped, with a synced write of `content_` to /copy whose bytes it has omitted.
  // Only its Prepare references the chunks.
  void StopWithOmittedChunks() {
    CommitFile(1, "/original", content_);
    const TestFile file = OpenPath(0, "/copy");
    DrainHost(0);
    // The trailing hole ends the last chunk, so that no forced cut is needed.
    WriteRange(file, 0, content_);
    IsolateHostAtNextRecord();
    SyncFile(file);
    ASSERT_EQ(GetHostStatus(0).backlog_record_count, 1U);
    ASSERT_LT(GetHostStatus(0).journal_used_bytes, 32 * kKiB);
    CutPowerAndHeal();
    CommitFile(1, "/original", "");
  }

  std::string GetExportDirectory() {
    const InodeId inode =
        RunOnHost(0, [](auto& mount) { return mount.ResolvePath("/lost+found"); }).inode;
    return "/lost+found/" +
           RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(inode); }).at(0);
  }

  // Leaves host 0 stopped, after a rename to /frame that returned before the upload.
  std::string StopAfterEarlyRename() {
    std::mt19937_64 generator(2);
    const std::string frame = DrawBytes(generator, 2 * kMiB);
    simulator_.fabric().latency() = {.minimum = 20ms, .maximum = 20ms};
    RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
      HIVEFS_CO_TRY(co_await mount.WriteFile("/temporary", frame));
      HIVEFS_CO_TRY(co_await mount.Rename("/temporary", "/frame"));
      IsolateHost();
      co_return Status();
    });
    CutPowerAndHeal();
    return frame;
  }

  int GetErrnoOnOtherHost(SimulatedHost::Application application) {
    return Await(cluster_.hosts()[1].RunApplication(std::move(application))).ToErrno();
  }

  std::vector<std::string> ListRoot() {
    return RunOnHost(1, [](auto& mount) { return mount.ListDirectory(kRootInode); });
  }

  // Leaves host 0 stopped, with /directory/file created, written and renamed only in its journal.
  void StopWithUncommittedTree() {
    RunOnHost(0, [](auto& mount) { return mount.MakeDirectory("/directory"); });
    RunOnHost(0, [](auto& mount) { return mount.WriteFile("/directory/first", ""); });
    simulator_.RunFor(100ms);
    IsolateHost();
    RunOnHost(0, [&](auto& mount) { return mount.WriteFile("/directory/temporary", content_); });
    RunOnHost(0,
              [](auto& mount) { return mount.Rename("/directory/temporary", "/directory/file"); });
    CutPowerAndHeal();
  }

  // Leaves host 0 stopped, with a copy of its journal from before a mount that owns /file.
  void StopWithOutdatedJournal() {
    CommitFile(0, "/file", "");
    simulator_.RunFor(5s);
    GetProcess(0).CutPower();
    const SimulatedDiskImage snapshot = GetProcess(0).disk().TakeSnapshot();
    cluster_.hosts()[0].Start();
    OpenPath(0, "/file");
    GetProcess(0).CutPower();
    GetProcess(0).disk().RestoreSnapshot(snapshot);
  }

  void ExpectNextMountToReleaseNothing() {
    RestartAfterPowerCut(0);
    simulator_.RunFor(5s);
    const std::vector<HostSummary> journals = ListJournals();
    ASSERT_EQ(journals.size(), 2U);
    EXPECT_EQ(journals[0].owned_inode_count + journals[1].owned_inode_count, 1U);
  }

  std::mt19937_64 generator_{1};
  const std::string content_ = DrawBytes(generator_, 400 * kKiB) + std::string(8 * kKiB, '\0');
};

TEST_F(RecordPipelineTest, OmittedChunksSurviveGarbageCollectionUntilTheReplay) {
  StopWithOmittedChunks();
  CollectGarbage();
  cluster_.hosts()[0].Start();
  DrainHost(0);
  EXPECT_EQ(GetHostStatus(0).uploaded_bytes, 0U);
  CollectGarbage();
  EXPECT_TRUE(ReadPath(1, "/copy") == content_);
}

TEST_F(RecordPipelineTest, ARepeatedChunkSharesItsPrepareAndSurvivesGarbageCollection) {
  const std::string block = DrawBytes(generator_, 64 * kKiB) + std::string(8 * kKiB, '\0');
  std::string half;
  while (half.size() < 1536 * kKiB) half += block;  // Below the base backlog limit.
  const TestFile file = OpenPath(0, "/file");
  DrainHost(0);
  WriteRange(file, 0, half);
  IsolateHostAtNextRecord();
  SyncFile(file);
  const uint64_t used_bytes = GetHostStatus(0).journal_used_bytes;
  WriteRange(file, half.size(), half);
  SyncFile(file);
  EXPECT_LT(GetHostStatus(0).journal_used_bytes - used_bytes, 24 * kKiB);
  CutPowerAndHeal();
  CollectGarbage();
  cluster_.hosts()[0].Start();
  DrainHost(0);
  CollectGarbage();
  EXPECT_TRUE(ReadPath(1, "/file") == half + half);
}

TEST_F(RecordPipelineTest, OmittedChunksSurviveAnEvictionUntilTheExport) {
  StopWithOmittedChunks();
  EvictHost();
  CollectGarbage();
  cluster_.hosts()[0].Start();
  const std::string directory = GetExportDirectory();
  CollectGarbage();
  EXPECT_TRUE(ReadPath(1, directory + "/copy") == content_);
  EXPECT_EQ(ReadPath(1, "/copy"), "");
}

TEST_F(RecordPipelineTest, LocksOfAnEarlierMountEndOnlyAfterTheReplay) {
  const auto try_lock = [&](TestFile file) {
    return Await(cluster_.hosts()[file.host_index].RunApplication([&](SimulatedMount& mount) {
      return mount.filesystem().SetLock({}, file.handle, {.type = LockType::kExclusive}, false);
    }));
  };
  CommitFile(0, "/lock", "");
  const TestFile other_lock_file = OpenPath(1, "/lock", O_RDONLY);
  ASSERT_OK(try_lock(OpenPath(0, "/lock", O_RDONLY)));
  StopWithUncommittedTree();
  for (SimulatedNode& node : cluster_.nodes()) {
    node.process().disk().options().inject_error = [](auto /*operation*/, const std::string& path) {
      return path.ends_with(".chunks") ? EIO : 0;
    };
  }
  cluster_.hosts()[0].Start();
  simulator_.RunFor(1s);
  EXPECT_EQ(try_lock(other_lock_file).ToErrno(), EAGAIN);
  for (SimulatedNode& node : cluster_.nodes())
    node.process().disk().options().inject_error = nullptr;
  simulator_.RunFor(5s);
  EXPECT_OK(try_lock(other_lock_file));
}

TEST_F(RecordPipelineTest, ReplayReleasesTheInodesThatItCreates) {
  StopWithUncommittedTree();
  cluster_.hosts()[0].Start();
  EXPECT_TRUE(ReadPath(0, "/directory/file") == content_);
  simulator_.RunFor(1s);
  EXPECT_EQ(ListJournals().at(0).owned_inode_count, 0U);
  EXPECT_EQ(ListJournals().at(0).prepare_count, 0U);
}

TEST_F(RecordPipelineTest, AnEvictionExportsUncommittedNameChanges) {
  RunOnHost(0, [](auto& mount) { return mount.MakeDirectory("/directory"); });
  CommitFile(0, "/directory/removed", "");
  CommitFile(0, "/directory/temporary", content_);
  IsolateHost();
  RunOnHost(0, [](auto& mount) { return mount.Rename("/directory/temporary", "/directory/file"); });
  RunOnHost(0, [](auto& mount) { return mount.Remove("/directory/removed"); });
  CutPowerAndHeal();
  EvictHost();
  CommitFile(1, "/directory/temporary", "changed after the eviction");
  cluster_.hosts()[0].Start();
  const std::string directory = GetExportDirectory();
  EXPECT_TRUE(ReadPath(1, directory + "/directory/file") == content_);
  const InodeId inode =
      RunOnHost(0, [](auto& mount) { return mount.ResolvePath("/directory"); }).inode;
  const ShardId shard = cluster_.router().GetShardMap()->GetMetadataShard(inode).id;
  EXPECT_EQ(ReadPath(1, fmt::format("{}{}.unapplied-{}", directory,
                                    directory.substr(directory.rfind('/')), shard)),
            "rename \"/directory/temporary\" \"/directory/file\"\n"
            "remove \"/directory/removed\"\n");
}

TEST_F(RecordPipelineTest, AnIncompleteFrameIsHiddenAndReservedUntilItsHostReturns) {
  const std::string frame = StopAfterEarlyRename();
  EXPECT_EQ(std::ranges::count(ListRoot(), "frame"), 0);
  EXPECT_EQ(GetErrnoOnOtherHost([](SimulatedMount& mount) -> Task<Status> {
              co_return (co_await mount.ResolvePath("/frame")).status();
            }),
            ENOENT);
  EXPECT_EQ(GetErrnoOnOtherHost([](auto& mount) { return mount.WriteFile("/frame", ""); }), EBUSY);
  cluster_.hosts()[0].Start();
  DrainHost(0);
  EXPECT_TRUE(ReadPath(1, "/frame") == frame);
  EXPECT_EQ(std::ranges::count(ListRoot(), "frame"), 1);
}

TEST_F(RecordPipelineTest, AnEvictionFreesTheNameOfAnIncompleteFrameAndExportsIt) {
  const std::string frame = StopAfterEarlyRename();
  EvictHost();
  EXPECT_EQ(std::ranges::count(ListRoot(), "frame"), 0);
  CommitFile(1, "/frame", "rendered again");
  simulator_.RunFor(5s);
  CollectGarbage();
  cluster_.hosts()[0].Start();
  EXPECT_TRUE(ReadPath(1, GetExportDirectory() + "/frame") == frame);
  EXPECT_EQ(ReadPath(0, "/frame"), "rendered again");
}

TEST_F(RecordPipelineTest, AnInterruptedExportStartsAgain) {
  StopWithUncommittedTree();
  EvictHost();
  for (Duration delay = 1ms; delay < 500ms; delay += delay / 32) {
    RestartAfterPowerCut(0);
    simulator_.RunFor(delay);
  }
  const InodeId inode =
      RunOnHost(0, [](auto& mount) { return mount.ResolvePath("/lost+found"); }).inode;
  const auto names = RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(inode); });
  EXPECT_GT(names.size(), 1U);
  size_t copy_count = 0;
  RunOnHost(1, [&](SimulatedMount& mount) -> Task<Status> {
    for (const std::string& name : names) {
      const auto content = co_await mount.ReadFile("/lost+found/" + name + "/directory/file");
      EXPECT_TRUE(content.ok() ? *content == content_ : content.status().ToErrno() == ENOENT);
      copy_count += content.ok() ? 1 : 0;
    }
    co_return Status();
  });
  EXPECT_GT(copy_count, 0U);
}

TEST_F(RecordPipelineTest, RecordsOfARestoredJournalAreNotIgnoredAsRepeats) {
  CommitFile(0, "/first", "first");
  GetProcess(0).CutPower();
  const SimulatedDiskImage snapshot = GetProcess(0).disk().TakeSnapshot();
  cluster_.hosts()[0].Start();
  CommitFile(0, "/second", "second");
  GetProcess(0).CutPower();
  GetProcess(0).disk().RestoreSnapshot(snapshot);
  cluster_.hosts()[0].Start();
  ExpectReportedLoss();
  CommitFile(0, "/third", "third");
  EXPECT_EQ(ReadPath(1, "/third"), "third");
  EXPECT_EQ(ListJournals().size(), 2U);
}

TEST_F(RecordPipelineTest, FailedMountsDoNotHideThatAJournalIsOutdated) {
  StopWithOutdatedJournal();
  for (int count = 0; count < 3; ++count) {
    Await(GetProcess(0).Submit([&]() -> Task<> {
      TakeValue(co_await Journal::Open(
          GetProcess(0), {"/journal", cluster_.router().GetShardMap()->pool, 8 * kMiB}));
    }));
  }
  ExpectNextMountToReleaseNothing();
}

TEST_F(RecordPipelineTest, AnOutdatedJournalThatRegistersLateReleasesNothingAtItsNextMount) {
  StopWithOutdatedJournal();
  for (const size_t index : {1, 2}) cluster_.nodes()[index].process().Pause();
  cluster_.hosts()[0].Start();
  GetHostStatus(0);  // Waits until it is mounted.
  for (const size_t index : {1, 2}) cluster_.nodes()[index].process().Resume();
  simulator_.RunFor(10s);
  ExpectNextMountToReleaseNothing();
}

TEST_F(RecordPipelineTest, ARestoredJournalReplaysItsUnappliedRecords) {
  StopWithUncommittedTree();
  const JournalId journal = ListJournals().at(0).journal;
  const auto map = cluster_.router().GetShardMap();
  const auto endpoint =
      &GetProcess(0).Own(GetProcess(0).Call([&] { return RpcEndpoint::Create(GetProcess(0)); }));
  // A later mount of the same journal has registered, and has not replayed anything.
  Await(GetProcess(0).Submit([&]() -> Task<> {
    const auto router = ShardRouter::Create(*endpoint, *map);
    TakeValue(co_await RegisterWithShards(*router, {{journal, 5}, 1, {5, 0}}));
  }));
  RestartAfterPowerCut(0);
  ExpectReportedLoss();
  EXPECT_TRUE(ReadPath(1, "/directory/file") == content_);
  for (const HostSummary& summary : ListJournals()) {
    EXPECT_EQ(summary.owned_inode_count > 0, summary.journal == journal);
  }
}

TEST_F(RecordPipelineTest, NoRecordCommitsBeforeItIsSynced) {
  for (Duration delay = 70ms; delay < 130ms; delay += 2ms) {
    const TestFile file = OpenPath(0, "/file");
    const SimulatedDiskOptions options = GetProcess(0).disk().options();
    GetProcess(0).disk().options().access_latency = {.minimum = 1s, .maximum = 1s};
    WriteRange(file, 0, DrawBytes(generator_, 100));
    simulator_.RunFor(delay);
    GetProcess(0).disk().options() = options;
    RestartAfterPowerCut(0);
  }
  CommitFile(0, "/file", "last");
  EXPECT_EQ(ReadPath(1, "/file"), "last");
  EXPECT_EQ(ListJournals().size(), 1U) << "a watermark was beyond the end of the journal";
}

}  // namespace
}  // namespace hivefs
