// A mirror of a second simulated pool, with interrupted commands and failing nodes.

#include "admin/mirror/mirror.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "admin/mirror/tree_difference.h"
#include "admin/pool_status.h"
#include "audit/pool_audit.h"
#include "simulation/cluster/snapshot_tree.h"
#include "simulation/simulation_test.h"
#include "unit/pool/snapshot_fixture.h"

namespace hivefs {
namespace {

class MirrorPoolTest : public SeededSimulationTest {
 protected:
  static SimulatedClusterOptions MakeOptions(std::string name_prefix, uint32_t host_count,
                                             uint32_t metadata_shard_count) {
    SimulatedClusterOptions options{.host_count = host_count,
                                    .metadata_shard_count = metadata_shard_count,
                                    .chunking = {256, 512, 2048, 256},
                                    .name_prefix = std::move(name_prefix)};
    options.node.control.gc_interval = 200ms;
    return options;
  }

  void SetUp() override {
    for (SimulatedCluster* cluster : {&source_, &mirror_})
      ASSERT_OK(Await(WaitUntilAvailable(cluster->router(), kNoDeadline)));
  }

  std::string GeneratePath() {
    std::string path;
    for (uint64_t depth = 1 + random_.GenerateBelow(2); depth > 0; --depth)
      path += fmt::format("/{}", random_.GenerateBelow(5));
    return path;
  }

  // Many of the operations fail, because their paths are random.
  Task<Status> ChangeRandomly(SimulatedMount& mount) {
    const std::string path = GeneratePath();
    const std::string content = random_.GenerateBytes(random_.GenerateBelow(20'000));
    const uint64_t kind = random_.GenerateBelow(8);
    if (kind == 0) co_return co_await mount.MakeDirectory(path);
    if (kind == 1) co_return co_await mount.Remove(path);
    if (kind == 2) co_return co_await mount.Rename(path, GeneratePath());
    const Result<AttributeReply> resolved = co_await mount.ResolvePath(path);
    const AttributeReply target = resolved.ok() ? *resolved : AttributeReply{};
    if (target.inode && !S_ISREG(target.attributes.mode)) co_return Status();
    if (kind < 5 || !target.inode) co_return co_await mount.WriteFile(path, content);
    Filesystem& filesystem = mount.filesystem();
    if (kind == 5) {
      const auto [parent, name] = HIVEFS_CO_TRY(co_await mount.ResolveParent(GeneratePath()));
      co_return (co_await filesystem.Link(target.inode, parent, name)).status();
    }
    const uint64_t offset = random_.GenerateBelow(30'000);
    if (kind == 6)
      co_return (co_await filesystem.SetAttributes({}, target.inode, {.size = offset})).status();
    const FileHandleId file = HIVEFS_CO_TRY(co_await mount.Open(path, O_WRONLY));
    HIVEFS_CO_TRY(co_await filesystem.Write(file, offset, Buffer::FromString(content)));
    co_return co_await mount.Close(file);
  }

  void ChangeFiles(SimulatedHost& host) {
    ASSERT_OK(Await(host.RunApplication([&](SimulatedMount& mount) -> Task<Status> {
      for (int count = 0; count < 30; ++count) std::ignore = co_await ChangeRandomly(mount);
      co_return co_await mount.filesystem().Drain();
    })));
  }

  SnapshotTree ReadTree(SimulatedHost& host, SnapshotNumber number) {
    SnapshotTree tree;
    EXPECT_OK(Await(host.RunApplication([&](SimulatedMount& mount) -> Task<Status> {
      tree = HIVEFS_CO_TRY(co_await ReadSnapshotTree(mount.filesystem().GetSnapshotReader(),
                                                     {.id = {kRootProject, number}}));
      co_return Status();
    })));
    return tree;
  }

  Task<Result<MirrorRunResult>> StartRun() {
    return RunMirror(environment_, mirror_.router(), source_.router(), 1, [](auto&) {});
  }

  // Cancels `command` at a random time, and may restart a node of the mirror meanwhile. Returns
  // whether it has succeeded.
  template <typename Value>
  bool RunInterrupted(Task<Result<Value>> command, Duration max_duration) {
    const Duration duration(random_.GenerateBelow(max_duration.count()));
    TaskScope scope;
    const auto outcome = scope.Submit([&] { return AwaitFor(duration, std::move(command)); });
    if (random_.GenerateBool(0.2)) {
      simulator_.RunFor(duration / 2);
      SimulatedNode& node = mirror_.nodes()[random_.GenerateBelow(mirror_.nodes().size())];
      node.process().Kill();
      node.Start();
    }
    const std::optional<Result<Value>> result = Await(outcome);
    return result && result->ok();
  }

  Duration MeasureRun() {
    const TimePoint start_time = GetTime();
    EXPECT_OK(Await(StartRun()));
    return GetTime() - start_time;
  }

  void ExpectCleanAudit() {
    EXPECT_OK(Await(SettlePool(mirror_.router(), false, [](auto&) {})));
    const PoolAudit audit = TakeValue(Await(AuditPool(mirror_.router(), true, [](const auto&) {})));
    EXPECT_TRUE(audit.findings.IsClean());
    EXPECT_THAT(audit.snapshots.problems, testing::IsEmpty());
  }

  SimulatedCluster source_{simulator_, MakeOptions("source-", 1, 3)};
  SimulatedCluster mirror_{simulator_, MakeOptions("mirror-", 0, 2)};
};

TEST_P(MirrorPoolTest, PromotedPoolHasTheFilesOfItsLastCompleteCopy) {
  ChangeFiles(source_.hosts()[0]);
  const Duration run_duration = MeasureRun();
  SnapshotNumber removed_number;
  for (int round = 0; round < 6; ++round) {
    ChangeFiles(source_.hosts()[0]);
    RunInterrupted(StartRun(), run_duration);
    simulator_.RunFor(Duration(random_.GenerateBelow(Duration(2s).count())));
    const MirrorState state = TakeValue(Await(GetMirrorState(mirror_.router())));
    if (state.target && state.target->source_number != removed_number &&
        random_.GenerateBool(0.3)) {
      removed_number = state.target->source_number;
      const SnapshotId target{kRootProject, removed_number};
      ASSERT_OK(Await(source_.router().Call(kControlShard, HoldSnapshotRequest{target, false})));
      ASSERT_OK(Await(source_.router().Call(kControlShard, RemoveSnapshotRequest{target})));
    }
    if (round == 5 || !random_.GenerateBool(0.3)) continue;
    MeasureRun();
    const auto result =
        TakeValue(Await(VerifyMirror(environment_, mirror_.router(), source_.router())));
    EXPECT_TRUE(result.have_equal_links);
    EXPECT_THAT(result.differing_inodes, testing::IsEmpty());
  }
  simulator_.RunFor(5s);
  const MirrorState state = TakeValue(Await(GetMirrorState(mirror_.router())));
  const SnapshotTree expected = ReadTree(source_.hosts()[0], state.base.source_number);
  for (SimulatedDaemon* daemon : source_.ListDaemons()) daemon->process().Kill();

  for (Duration limit = run_duration / 4; Await(GetMirrorState(mirror_.router())).ok();
       limit *= 2) {
    ASSERT_LT(limit, 1000s);
    RunInterrupted(PromoteMirror(environment_, mirror_.router(), false), limit);
    simulator_.RunFor(5s);
  }
  ExpectCleanAudit();
  SimulatedHost& host = mirror_.StartNewHost();
  const SnapshotInfo promoted = TakeValue(Await(RequestSnapshot(mirror_.router(), "promoted")));
  EXPECT_EQ(ReadTree(host, promoted.id.number), expected);
  ChangeFiles(host);
  ExpectCleanAudit();
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorPoolTest, testing::Range<uint64_t>(0, 24));

class MirrorRuleTest : public MirrorPoolTest {};

TEST_P(MirrorRuleTest, VerificationFindsAChangedEntryAndAChangedFile) {
  ASSERT_OK(Await(source_.hosts()[0].RunApplication(
      [](SimulatedMount& mount) { return mount.WriteFile("/file", std::string(9000, 'x')); })));
  const MirrorRunResult run = TakeValue(Await(StartRun()));
  const PoolTree source{source_.router(), run.snapshot.source_number};
  SnapshotLink link;
  ASSERT_OK(Await(source.VisitChanges(kEmptyTree, [&](ChangedRows rows) -> Task<Status> {
    if (!rows.added_links.empty()) link = rows.added_links.front();
    co_return Status();
  })));
  const Inode file = TakeValue(Await(source.ReadInodes({link.inode}))).front();

  // The copy's snapshot is replaced by one with a hole in the file, and with a second name.
  ShardRouter& router = mirror_.router();
  const ShardId shard = router.GetShardMap()->GetMetadataShard(link.inode).id;
  const uint64_t epoch = Await(router.Call(shard, GetMirrorStateRequest{}))->epoch;
  link.name = "surplus";
  ImportRowsRequest change{.epoch = epoch, .request_id = 1000, .added_links = {link}};
  change.inodes = {{file.id, file.attributes, file.parent, file.name, {}, {}, {{4000, 1}}}};
  ASSERT_OK(Await(router.Call(shard, change)));
  // Neither a duplicate of an earlier request nor a request of an earlier epoch undoes that.
  ImportRowsRequest undo{.epoch = epoch, .request_id = 999, .removed_links = {link}};
  ASSERT_OK(Await(router.Call(shard, undo)));
  ASSERT_OK(Await(router.Call(shard, BeginImportRequest{epoch + 1, 1})));
  undo.request_id = 1001;
  EXPECT_EQ(Await(router.Call(shard, undo)).status().code(), ErrorCode::kFenced);
  const SnapshotId copy =
      Await(router.Call(kControlShard, ListSnapshotsRequest{}))->snapshots.back().id;
  ASSERT_OK(Await(router.Call(kControlShard, HoldSnapshotRequest{copy, false})));
  EXPECT_EQ(Await(router.Call(kControlShard, RemoveSnapshotRequest{copy})).status().code(),
            ErrorCode::kFailedPrecondition);
  // The last copy can be removed only once a newer one exists.
  const MirrorState state = TakeValue(Await(GetMirrorState(router)));
  MirrorState renamed = state;
  renamed.base.name += "0";
  const ShardId root_shard = router.GetShardMap()->GetMetadataShard(kRootInode).id;
  ASSERT_OK(Await(router.Call(root_shard, BeginImportRequest{epoch + 2, 1})));
  ASSERT_OK(Await(router.Call(root_shard, SetMirrorStateRequest{epoch + 2, 1, renamed})));
  ASSERT_OK(Await(RequestSnapshot(router, renamed.base.name)));
  ASSERT_OK(Await(router.Call(kControlShard, RemoveSnapshotRequest{copy})));
  ASSERT_OK(Await(router.Call(root_shard, SetMirrorStateRequest{epoch + 2, 2, state})));
  ASSERT_OK(Await(RequestSnapshot(router, run.snapshot.name)));

  const MirrorVerification result =
      TakeValue(Await(VerifyMirror(environment_, router, source_.router())));
  EXPECT_FALSE(result.have_equal_links);
  EXPECT_THAT(result.differing_inodes, testing::ElementsAre(file.id));
}

TEST_P(MirrorRuleTest, IncompleteFileIsCopiedOnlyOnceItHasItsName) {
  ShardRouter& router = source_.router();
  const ShardId shard = router.GetShardMap()->GetMetadataShard(kRootInode).id;
  // The mount takes no part in cuts.
  constexpr MountId kMount{{0x1234'5678'9abc'def1}, 1};
  constexpr Sequence kAwaitedRecord{1, 1};
  SimulatedProcess& process = simulator_.AddProcess("writer", {.role = Role::kHost});
  const auto call_as_host = [&]<typename Request>(Request request) {
    return Await(process.Submit([&]() -> Task<Result<typename Request::Reply>> {
      const auto host_endpoint = RpcEndpoint::Create(process);
      const auto host_router = ShardRouter::Create(*host_endpoint, *router.GetShardMap());
      co_return co_await host_router->Call(shard, request);
    }));
  };
  ASSERT_OK(call_as_host(RegisterRequest{kMount}));
  ASSERT_OK(Await(StartRun()));
  const CreateOperation create{
      .parent = kRootInode, .name = "file", .mode = S_IFREG, .earlier_record = kAwaitedRecord};
  const InodeId file = TakeValue(call_as_host(ExecuteRequest{kMount, 1, 0, create})).target;
  const PoolTree copy{mirror_.router(), kLiveTree};
  // Its second snapshot lists the inode as changed.
  for (uint32_t uid = 1; uid <= 2; ++uid) {
    ASSERT_OK(call_as_host(
        ExecuteRequest{kMount, uid + 1, 0, SetAttributesOperation{.inode = file, .uid = uid}}));
    EXPECT_THAT(TakeValue(Await(StartRun())).lacking_hosts, testing::ElementsAre("writer"));
    EXPECT_FALSE(TakeValue(Await(copy.ReadInodes({file}))).front().id);
    ExpectCleanAudit();
  }
  ASSERT_OK(call_as_host(CommitRequest{kMount, {{kAwaitedRecord}}}));
  ASSERT_OK(Await(StartRun()));
  EXPECT_EQ(TakeValue(Await(copy.ReadInodes({file}))).front().attributes.uid, 2);
  ExpectCleanAudit();
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorRuleTest, testing::Values(0));

}  // namespace
}  // namespace hivefs
