// The hazards of a cut and of a snapshot's lifetime, on production nodes and hosts.

#include <fcntl.h>
#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "admin/pool_status.h"
#include "audit/pool_audit.h"
#include "rpc/fan_out.h"
#include "simulation/simulation_test.h"
#include "unit/pool/snapshot_fixture.h"

namespace hivefs {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

class SnapshotPoolTest : public SimulationTest {
 protected:
  using SimulationTest::SimulationTest;

  void StartCluster(SimulatedClusterOptions options = {}) {
    options.node.control = {.gc_interval = 1000h, .dead_node_timeout = 1000h};
    cluster_ = std::make_unique<SimulatedCluster>(simulator_, options);
    TakeValue(Await(WaitUntilAvailable(router(), kNoDeadline)));
    map_ = *router().GetShardMap();
    simulator_.RunFor(5s);
  }

  ShardRouter& router() { return cluster_->router(); }
  SimulatedHost& GetHost(size_t index = 0) { return cluster_->hosts()[index]; }
  SimulatedNode& GetPreferredLeader(const ShardInfo& shard) {
    return cluster_->nodes()[shard.nodes.front().value - 1];
  }

  void WriteFile(const std::string& path, const std::string& content) {
    ASSERT_OK(Await(GetHost().RunApplication(
        [&](SimulatedMount& mount) { return mount.WriteFile(path, content); })));
  }

  // The last host reads, so that the writer's caches do not answer.
  Result<std::string> ReadFile(const SnapshotInfo& snapshot, const std::string& path) {
    std::string content;
    HIVEFS_TRY(
        Await(cluster_->hosts().back().RunApplication([&](SimulatedMount& mount) -> Task<Status> {
          content = HIVEFS_CO_TRY(co_await ReadSnapshotFile(mount, snapshot.id, path));
          co_return Status();
        })));
    return content;
  }

  void RemoveAllFiles() {
    ASSERT_OK(Await(GetHost().RunApplication([](SimulatedMount& mount) -> Task<Status> {
      HIVEFS_CO_TRY(co_await mount.RemoveChildren("/"));
      co_return co_await mount.filesystem().Drain();
    })));
  }

  SnapshotInfo TakeSnapshot(const std::string& name = "snapshot") {
    return TakeValue(Await(RequestSnapshot(router(), name)));
  }
  void RemoveSnapshot(const SnapshotInfo& snapshot) {
    ASSERT_OK(Await(router().Call(kControlShard, RemoveSnapshotRequest{snapshot.id})));
  }
  SnapshotSurvey Survey() {
    return TakeValue(Await(SurveySnapshots(router(), kRootProject, std::nullopt)));
  }

  // Returns the number of remaining chunks.
  uint64_t CollectAndAudit() {
    EXPECT_OK(Await(SettlePool(router(), false, [](auto&) {})));
    const PoolAudit audit = TakeValue(Await(AuditPool(router(), true, [](const auto&) {})));
    EXPECT_TRUE(audit.findings.IsClean());
    EXPECT_THAT(audit.snapshots.problems, IsEmpty());
    return audit.findings.chunk_count;
  }

  // Sends a request as a mount that has no process.
  InodeId CreateInodeDirectly(std::string name, bool acquires) {
    const CreateOperation create{
        .parent = kRootInode, .name = std::move(name), .mode = S_IFREG, .acquire = acquires};
    return Await(router().Call(GetRootShard(), ExecuteRequest{kMount, ++request_count_, 0, create}))
        ->target;
  }
  void RegisterMount() {
    ASSERT_OK(
        CollectValues(Await(CallShards(router(), map_.metadata_shards, RegisterRequest{kMount}))));
  }
  ShardId GetRootShard() const { return map_.GetMetadataShard(kRootInode).id; }

  static constexpr MountId kMount{JournalId{7}, 1};

  std::unique_ptr<SimulatedCluster> cluster_;
  ShardMap map_;
  uint64_t request_count_ = 0;
};

// The driver sends the requests of nodes and hosts itself.
class SnapshotShardTest : public SnapshotPoolTest {
 protected:
  SnapshotShardTest() {
    StartCluster({.host_count = 0});
    RegisterMount();
  }
};

// With this many writers, proposals sleep in ShardContext::Propose when the Cut arrives.
TEST_F(SnapshotShardTest, BusyShardDelaysEveryProposalDuringACut) {
  TaskScope writers;
  for (int index = 0; index < 64; ++index) {
    writers.Spawn([&]() -> Task<> {
      while (true) {
        const uint64_t id = ++request_count_;
        const CreateOperation create{
            .parent = kRootInode, .name = std::to_string(id), .mode = S_IFREG, .acquire = false};
        EXPECT_OK(co_await router().Call(GetRootShard(), ExecuteRequest{kMount, id, 0, create}));
      }
    });
  }
  for (uint64_t number = 1; number <= 10; ++number) {
    simulator_.RunFor(random_.GenerateDuration(1ms, 3ms));
    ASSERT_OK(Await(router().Call(GetRootShard(), BeginCutRequest{{number}, 300})));
    ASSERT_OK(Await(router().Call(GetRootShard(), CutRequest{{number}, {kRootProject}, 300})));
    simulator_.RunFor(50ms);
    EXPECT_OK(Await(router().Call(GetRootShard(), EndCutRequest{{number}})));
  }
}

TEST_F(SnapshotShardTest, AbandonedCutDelaysChangesOnlyUntilItsTimeoutAndIsViolated) {
  ASSERT_OK(Await(router().Call(GetRootShard(), BeginCutRequest{{1}, 300})));
  ASSERT_OK(Await(router().Call(GetRootShard(), CutRequest{{1}, {kRootProject}, 300})));
  const TimePoint start_time = GetTime();
  CreateInodeDirectly("file", /*acquires=*/false);
  EXPECT_THAT(GetTime() - start_time, testing::AllOf(testing::Gt(200ms), testing::Lt(400ms)));
  EXPECT_EQ(Await(router().Call(GetRootShard(), EndCutRequest{{1}})).status().code(),
            ErrorCode::kConflict);
}

TEST_F(SnapshotShardTest, NumberExceedsACutThatTheControlGroupDoesNotKnow) {
  const SnapshotNumber number{uint64_t{1} << 60};
  ASSERT_OK(Await(router().Call(GetRootShard(), BeginCutRequest{number, 0})));
  EXPECT_GT(TakeSnapshot().id.number, number);
}

TEST_F(SnapshotShardTest, UnfinishedAppendIsHiddenAlsoAfterItsOwnerReleasesTheFile) {
  const InodeId file = CreateInodeDirectly("file", /*acquires=*/true);
  const WriteOperation write{.inode = file, .min_size = 100, .max_visible_size = 40};
  const CommitRequest commit{kMount, {{{1, 1}, {}, write, 1}}};
  ASSERT_OK(Await(router().Call(GetRootShard(), commit)));
  const SnapshotInfo snapshot = TakeSnapshot();
  const CommitRequest release{.mount = kMount, .released_inodes = {{file, 1}}};
  ASSERT_OK(Await(router().Call(GetRootShard(), release)));
  EXPECT_EQ(Await(router().Call(GetRootShard(), GetExtentsRequest{file}))->size, 100);
  Inode inode = *Await(router().Call(GetRootShard(), GetSnapshotInodeRequest{snapshot.id, file}));
  inode.ExposeUnfinishedAppend(1);
  EXPECT_EQ(inode.attributes.size, 40);
  const GetSnapshotExtentsRequest extents{snapshot.id, {file}};
  EXPECT_EQ(Await(router().Call(GetRootShard(), extents))->size, 40);
}

TEST_F(SnapshotShardTest, ListingSkipsAnyNumberOfLaterEntries) {
  CreateInodeDirectly("old", /*acquires=*/false);
  const SnapshotInfo snapshot = TakeSnapshot();
  for (int index = 0; index < 1000; ++index)
    CreateInodeDirectly(std::to_string(index), /*acquires=*/false);
  const auto listing =
      *Await(router().Call(GetRootShard(), ReadSnapshotDirectoryRequest{snapshot.id, kRootInode}));
  EXPECT_THAT(listing.entries, ElementsAre(Field(&DirectoryEntry::name, "old")));
  EXPECT_TRUE(listing.is_end);
}

TEST_F(SnapshotShardTest, LimitIsRefusedAndIndexesStayUnique) {
  std::deque<SnapshotInfo> snapshots;
  while (snapshots.size() < kMaxSnapshotCount)
    snapshots.push_back(TakeSnapshot(std::to_string(snapshots.size())));
  EXPECT_THAT(Await(RequestSnapshot(router(), "surplus")).status().message(),
              HasSubstr("limit of 256 snapshots"));
  for (uint32_t count = 0; count < kMaxSnapshotIndex - kMaxSnapshotCount + 2; ++count) {
    RemoveSnapshot(snapshots[1]);
    snapshots.erase(snapshots.begin() + 1);
    const SnapshotInfo snapshot = TakeSnapshot(fmt::format("later-{}", count));
    ASSERT_EQ(std::ranges::count(snapshots, snapshot.index, &SnapshotInfo::index), 0);
    ASSERT_THAT(snapshot.index, testing::AllOf(testing::Ge(1), testing::Le(kMaxSnapshotIndex)));
    snapshots.push_back(snapshot);
  }
}

TEST_F(SnapshotShardTest, RepeatedRequestGetsTheSameSnapshotAndAnotherProjectIsRefused) {
  const CreateSnapshotRequest request{kRootProject, "name", 5};
  const SnapshotId id = Await(router().Call(kControlShard, request))->id;
  EXPECT_EQ(Await(router().Call(kControlShard, request))->id, id);
  EXPECT_EQ(Await(RequestSnapshot(router(), "name")).status().code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(
      Await(router().Call(kControlShard, CreateSnapshotRequest{{1}, "other"})).status().code(),
      ErrorCode::kNotFound);
}

TEST_F(SnapshotPoolTest, RechunkingAndOrphansCostOnlySpaceUntilTheRemoval) {
  StartCluster();
  std::string content = random_.GenerateBytes(512 * kKiB);
  WriteFile("/file", content);
  FileHandleId orphan;
  WriteFile("/orphan", random_.GenerateBytes(100 * kKiB));
  ASSERT_OK(Await(GetHost().RunApplication([&](SimulatedMount& mount) -> Task<Status> {
    orphan = HIVEFS_CO_TRY(co_await mount.Open("/orphan", O_RDONLY));
    HIVEFS_CO_TRY(co_await mount.Remove("/orphan"));
    const FileHandleId file = HIVEFS_CO_TRY(co_await mount.Open("/file", O_WRONLY));
    content.replace(100 * kKiB, 5, "patch");
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(file, 100 * kKiB, Buffer::CopyFrom("patch")));
    co_return co_await mount.Close(file);
  })));
  const SnapshotInfo snapshot = TakeSnapshot();
  ASSERT_OK(
      Await(GetHost().RunApplication([&](SimulatedMount& mount) { return mount.Close(orphan); })));
  const uint64_t chunk_count = CollectAndAudit();
  EXPECT_GE(Survey().snapshots.front().usage.extent_bytes, 512 * kKiB);
  EXPECT_TRUE(*ReadFile(snapshot, "/file") == content);
  EXPECT_EQ(ReadFile(snapshot, "/orphan").status().ToErrno(), ENOENT);
  RemoveSnapshot(snapshot);
  EXPECT_LT(CollectAndAudit(), chunk_count);
  RemoveAllFiles();
  EXPECT_EQ(CollectAndAudit(), 0);
}

TEST_F(SnapshotPoolTest, HostWhoseSyncTimesOutIsListedAndItsSyncReturns) {
  StartCluster();
  FileHandleId file;
  const auto write_and_sync = [&](SimulatedMount& mount) -> Task<Status> {
    if (!file) file = HIVEFS_CO_TRY(co_await mount.Open("/file", O_CREAT | O_WRONLY));
    const Buffer bytes = Buffer::CopyFrom(random_.GenerateBytes(kKiB));
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(file, 0, bytes));
    co_return co_await mount.filesystem().Sync(file);
  };
  ASSERT_OK(Await(GetHost().RunApplication(write_and_sync)));
  // The cut waits for the second host's backlog, while the first one is in write-through.
  ASSERT_OK(Await(GetHost(1).RunApplication([&](SimulatedMount& mount) -> Task<Status> {
    const FileHandleId other = HIVEFS_CO_TRY(co_await mount.Open("/other", O_CREAT | O_WRONLY));
    GetHost(1).process().disk().options().sync_latency = {.minimum = 3s, .maximum = 3s};
    co_return co_await mount.filesystem().Write(other, 0, Buffer::CopyFrom("backlog"));
  })));
  const Future<Result<SnapshotInfo>> snapshot =
      environment_.Submit([&] { return RequestSnapshot(router(), "snapshot"); });
  simulator_.RunFor(500ms);
  simulator_.fabric().Isolate(GetHost().name());
  const TimePoint start_time = GetTime();
  ASSERT_OK(Await(GetHost().RunApplication(write_and_sync)));
  EXPECT_THAT(GetTime() - start_time, testing::AllOf(testing::Ge(750ms), testing::Lt(800ms)));
  simulator_.fabric().HealAll();
  EXPECT_THAT(Await(snapshot)->lacking_hosts,
              testing::Contains(Field(&LackingHost::name, GetHost().name())));
}

TEST_F(SnapshotPoolTest, RestartedHostIsListedOnlyUntilItHasReplayed) {
  StartCluster();
  ASSERT_OK(Await(GetHost().RunApplication([&](SimulatedMount& mount) -> Task<Status> {
    const FileHandleId file = HIVEFS_CO_TRY(co_await mount.Open("/file", O_CREAT | O_WRONLY));
    simulator_.fabric().Isolate(GetHost().name());
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(file, 0, Buffer::CopyFrom("synced")));
    co_return co_await mount.filesystem().Sync(file);
  })));
  GetHost().process().CutPower();
  simulator_.fabric().HealAll();
  // The host mounts during these cuts.
  GetHost().Start();
  SnapshotInfo snapshot;
  int count = 0;
  do {
    snapshot = TakeSnapshot(std::to_string(++count));
  } while (!snapshot.lacking_hosts.empty());
  EXPECT_EQ(*ReadFile(snapshot, "/file"), "synced");
}

TEST_F(SnapshotPoolTest, ShardWithoutALeaderFailsTheRequestBeforeAnyCut) {
  StartCluster({.node_count = 9, .metadata_shard_count = 6});
  const auto is_separate = [&](NodeId node) { return !map_.control_shard.HasReplicaOn(node); };
  const auto shard = std::ranges::find_if(map_.metadata_shards, [&](const ShardInfo& other) {
    return std::ranges::count_if(other.nodes, is_separate) >= 3;
  });
  ASSERT_NE(shard, map_.metadata_shards.end());
  for (const NodeId node : shard->nodes) {
    if (is_separate(node)) cluster_->nodes()[node.value - 1].process().Kill();
  }
  simulator_.RunFor(5s);
  EXPECT_THAT(Await(RequestSnapshot(router(), "name")).status().message(),
              HasSubstr("needs a leader of every metadata shard"));
  EXPECT_FALSE(Await(router().Call(kControlShard, ListSnapshotsRequest{}))->last_number);
}

// The parameter selects the fault and its time, so the suite interrupts each step of a cut.
class SnapshotFailoverTest : public SnapshotPoolTest, public testing::WithParamInterface<int> {
 protected:
  SnapshotFailoverTest() : SnapshotPoolTest(GetParam()) {}

  static std::string GetStepPath(std::string_view kind, int step) {
    return fmt::format("/{}/{}-{}", step % kDirectoryCount, kind, step);
  }

  // Each step syncs a result, and then moves one marker to the next directory.
  Task<Status> RunJob(SimulatedMount& mount) {
    for (; !is_stopping_; ++step_count_) {
      HIVEFS_CO_TRY(co_await mount.WriteFile(GetStepPath("result", step_count_ + 1), "content"));
      HIVEFS_CO_TRY(co_await mount.Rename(GetStepPath("done", step_count_),
                                          GetStepPath("done", step_count_ + 1)));
    }
    co_return Status();
  }

  // The job stops at a shard without a leader. These writers violate the cut on the other shards.
  void StartOtherWriters() {
    for (int index = 0; index < kDirectoryCount; ++index) {
      const auto write_files = [this, index](SimulatedMount& mount) -> Task<Status> {
        for (int count = 0; !is_stopping_; ++count) {
          HIVEFS_CO_TRY(co_await mount.WriteFile(fmt::format("/{}/other-{}", index, count), ""));
          co_await SleepFor(20ms);
        }
        co_return Status();
      };
      writers_.Spawn([this, write_files]() -> Task<> {
        EXPECT_OK(co_await GetHost(1).RunApplication(write_files));
      });
    }
  }

  void InjectFault() {
    const ShardInfo& shard =
        GetParam() % 3 == 0 ? map_.control_shard : random_.PickElement(map_.metadata_shards);
    SimulatedNode& node = GetPreferredLeader(shard);
    if (GetParam() % 3 == 2) return simulator_.fabric().ResetConnections(node.name());
    node.process().CutPower();
    simulator_.RunFor(random_.PickValue<Duration>({0s, 1s}));
    node.Start();
  }

  static constexpr int kDirectoryCount = 4;
  int step_count_ = 0;
  bool is_stopping_ = false;
  TaskScope writers_;
};

TEST_P(SnapshotFailoverTest, CompletedSnapshotIsOneInstantAndFailedCutsLeaveNothing) {
  StartCluster({.metadata_shard_count = 3});
  for (int index = 0; index < kDirectoryCount; ++index) {
    ASSERT_OK(Await(GetHost().RunApplication(
        [&](SimulatedMount& mount) { return mount.MakeDirectory(fmt::format("/{}", index)); })));
  }
  WriteFile(GetStepPath("done", 0), "");
  simulator_.RunFor(3s);
  const Future<Status> job = environment_.Submit([&] {
    return GetHost().RunApplication([this](SimulatedMount& mount) { return RunJob(mount); });
  });
  StartOtherWriters();
  const TimePoint start_time = GetTime();
  RemoveSnapshot(TakeSnapshot("timed"));
  const Duration duration = GetTime() - start_time;
  simulator_.RunFor(duration);

  const int first_step = step_count_;
  const Future<Result<SnapshotInfo>> request =
      environment_.Submit([&] { return RequestSnapshot(router(), "interrupted"); });
  simulator_.RunFor(duration * GetParam() / 48);
  InjectFault();
  const SnapshotInfo snapshot = TakeValue(Await(request));
  is_stopping_ = true;
  ASSERT_OK(Await(job));
  ASSERT_TRUE(simulator_.RunUntil([&] { return writers_.size() == 0; }, 1min));

  std::vector<int> marked_steps;
  for (int step = 0; step <= step_count_; ++step) {
    if (ReadFile(snapshot, GetStepPath("done", step)).ok()) marked_steps.push_back(step);
  }
  ASSERT_THAT(marked_steps, ElementsAre(testing::Ge(first_step)));
  for (int step = 1; step <= marked_steps.front() && snapshot.lacking_hosts.empty(); ++step)
    EXPECT_EQ(*ReadFile(snapshot, GetStepPath("result", step)), "content") << step;
  EXPECT_EQ(ReadFile(snapshot, GetStepPath("result", marked_steps.front() + 2)).status().ToErrno(),
            ENOENT);
  CollectAndAudit();
  EXPECT_EQ(Survey().snapshots.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Steps, SnapshotFailoverTest, testing::Range(0, 48));

}  // namespace
}  // namespace hivefs
