// Requests that meet an outage, a lost reply or another request still take effect exactly once.

#include "async/wait.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class DelayedRequestTest : public OpenFileFixture<SimulationTest> {
 protected:
  explicit DelayedRequestTest(SimulatedClusterOptions options = {.metadata_shard_count = 6})
      : OpenFileFixture(std::move(options)) {}

  Future<Status> StartOnHost(size_t host_index, SimulatedHost::Application application) {
    return tasks_.Submit([this, host_index, application] {
      return cluster_.hosts()[host_index].RunApplication(application);
    });
  }

  Status AwaitResult(Future<Status> future) {
    return Await([&]() -> Task<Status> { co_return co_await future; }());
  }

  // Host 1 also lists the directory, so that no host owns it.
  InodeId CreateSharedDirectory(const std::string& path) {
    RunOnHost(0, [&](SimulatedMount& mount) { return mount.MakeDirectory(path); });
    const InodeId inode = RunOnHost(1, [&](auto& mount) { return mount.ResolvePath(path); }).inode;
    RunOnHost(1, [&](SimulatedMount& mount) { return mount.ListDirectory(inode); });
    return inode;
  }

  TaskScope tasks_;
};

TEST_F(DelayedRequestTest, TwoOppositeExchangesRestoreBothNames) {
  simulator_.fabric().latency() = {.minimum = 5ms, .maximum = 30ms};
  for (int round = 0; round < 40; ++round) {
    std::array<std::string, 2> paths;
    for (size_t index = 0; index < paths.size(); ++index) {
      const std::string directory = fmt::format("/{}-{}", round, index);
      CreateSharedDirectory(directory);
      paths[index] = directory + "/name";
      CommitFile(0, paths[index], paths[index]);
    }
    simulator_.RunFor(3s);
    std::vector<Future<Status>> calls;
    for (const size_t index : {0, 1}) {
      calls.push_back(StartOnHost(index, [&paths, index](SimulatedMount& mount) {
        return mount.Rename(paths[index], paths[1 - index], RenameMode::kExchange);
      }));
    }
    for (const Future<Status>& call : calls) ASSERT_OK(AwaitResult(call));
    ASSERT_EQ(ReadPath(0, paths[0]), paths[0]);
  }
}

TEST_F(DelayedRequestTest, ASymlinkSucceedsAlthoughItIsCollectedBeforeItsReply) {
  const InodeId directory = CreateSharedDirectory("/queue");
  simulator_.RunFor(3s);
  RunOnHost(0, [&](SimulatedMount& mount) { return mount.ListDirectory(directory); });
  const std::string& host_name = cluster_.hosts()[0].name();
  for (const SimulatedNode& node : cluster_.nodes())
    simulator_.fabric().BlockLink(node.name(), host_name);
  const Future<Status> call = StartOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    co_return (co_await mount.filesystem().MakeSymlink({}, directory, "job", "target")).status();
  });
  simulator_.RunFor(3s);
  simulator_.fabric().Isolate(host_name);
  RunOnHost(1, [](SimulatedMount& mount) { return mount.Remove("/queue/job"); });
  simulator_.RunFor(100s);
  simulator_.fabric().HealAll();
  EXPECT_OK(AwaitResult(call));
  EXPECT_TRUE(RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(directory); }).empty());
}

TEST_F(DelayedRequestTest, AnOutageOfTheHiveDoesNotUseUpTheWaitForAnOwner) {
  const TestFile owner = OpenPath(1, "/file");
  DrainHost(1);
  const InodeId inode = RunOnHost(0, [](auto& mount) { return mount.ResolvePath("/file"); }).inode;
  const Future<Status> call = StartOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    AttributeChange change;
    change.size = 1;
    co_return (co_await mount.filesystem().SetAttributes({}, inode, change)).status();
  });
  simulator_.RunFor(1s);
  for (SimulatedNode& node : cluster_.nodes()) node.process().Pause();
  simulator_.RunFor(60s);
  for (SimulatedNode& node : cluster_.nodes()) node.process().Resume();
  simulator_.RunFor(8s);
  CloseFile(owner);
  EXPECT_OK(AwaitResult(call));
}

class UnavailableShardTest : public DelayedRequestTest {
 protected:
  UnavailableShardTest() : DelayedRequestTest({.node_count = 9, .metadata_shard_count = 18}) {}
};

TEST_F(UnavailableShardTest, NewDirectoriesGoToAvailableShards) {
  CreateSharedDirectory("/first");
  const std::shared_ptr<const ShardMap> map = cluster_.router().GetShardMap();
  const std::vector<NodeId>& root_nodes = map->GetMetadataShard(kRootInode).nodes;
  const auto is_unrelated = [&](NodeId node) { return std::ranges::count(root_nodes, node) == 0; };
  ASSERT_TRUE(std::ranges::any_of(map->metadata_shards, [&](const ShardInfo& shard) {
    return std::ranges::count_if(shard.nodes, is_unrelated) >= 3;
  }));
  for (SimulatedNode& node : cluster_.nodes()) {
    if (is_unrelated(node.GetInfo().id)) node.process().Kill();
  }
  const Future<Status> calls = StartOnHost(1, [](SimulatedMount& mount) -> Task<Status> {
    for (int index = 0; index < 60; ++index)
      HIVEFS_CO_TRY(co_await mount.MakeDirectory(fmt::format("/{}", index)));
    co_return Status();
  });
  const std::optional<Status> status = Await(AwaitFor(60s, calls));
  EXPECT_OK(status.value_or(Status(ErrorCode::kTimeout, "a mkdir still waits")));
}

TEST_F(UnavailableShardTest, AMoveBelowAnUnavailableAncestorDelaysNoOtherMove) {
  struct Tree {
    InodeId ancestor, source, target, moved;
  };
  std::vector<Tree> trees;
  for (int index = 0; index < 40; ++index) {
    const auto create = [&](const char* path) {
      return CreateSharedDirectory(fmt::format("/{}{}", index, path));
    };
    trees.push_back({create(""), create("/source"), create("/target"), create("/source/moved")});
  }
  simulator_.RunFor(5s);
  const std::shared_ptr<const ShardMap> map = cluster_.router().GetShardMap();
  std::vector<NodeId> killed_nodes;
  const auto is_available = [&](InodeId inode) {
    return std::ranges::count_if(map->GetMetadataShard(inode).nodes, [&](NodeId node) {
             return std::ranges::count(killed_nodes, node) > 0;
           }) < 2;
  };
  const auto has_available_participants = [&](const Tree& tree) {
    return std::ranges::all_of(std::array{kRootInode, tree.source, tree.target, tree.moved},
                               is_available);
  };
  const auto blocked = std::ranges::find_if(trees, [&](const Tree& tree) {
    killed_nodes = map->GetMetadataShard(tree.ancestor).nodes;
    killed_nodes.resize(2);
    return has_available_participants(tree);
  });
  ASSERT_NE(blocked, trees.end());
  const auto unrelated = std::ranges::find_if(trees, [&](const Tree& tree) {
    return has_available_participants(tree) && is_available(tree.ancestor);
  });
  ASSERT_NE(unrelated, trees.end());
  for (SimulatedNode& node : cluster_.nodes()) {
    if (std::ranges::count(killed_nodes, node.GetInfo().id) > 0) node.process().Pause();
  }
  simulator_.RunFor(10s);

  const auto start_move = [&](size_t host_index, InodeId source, InodeId target) {
    return StartOnHost(host_index, [=](SimulatedMount& mount) {
      return mount.filesystem().Rename(source, "moved", target, "moved", RenameMode::kReplace);
    });
  };
  const Future<Status> blocked_move = start_move(0, blocked->source, blocked->target);
  for (int index = 0; index < 6; ++index) {
    simulator_.RunFor(1s);
    const Future<Status> move = start_move(1, unrelated->source, unrelated->target);
    ASSERT_OK(Await(AwaitFor(3s, move)).value_or(Status(ErrorCode::kTimeout, "the move waits")));
    std::swap(unrelated->source, unrelated->target);
  }
  for (SimulatedNode& node : cluster_.nodes()) {
    if (std::ranges::count(killed_nodes, node.GetInfo().id) > 0) node.process().Resume();
  }
  EXPECT_OK(AwaitResult(blocked_move));
}

class ContendedNameTest : public DelayedRequestTest {
 protected:
  static constexpr size_t kHostCount = 8;

  ContendedNameTest() : DelayedRequestTest({.host_count = kHostCount, .metadata_shard_count = 6}) {}
};

// Known issue: a transaction that meets a changed entry starts again, and has no priority.
TEST_F(ContendedNameTest, ARenameAcrossShardsIsExpectedToStarveBesideRenamesWithinOneShard) {
  const std::shared_ptr<const ShardMap> map = cluster_.router().GetShardMap();
  const ShardId shared_shard = map->GetMetadataShard(CreateSharedDirectory("/shared")).id;
  std::string directory = "/work";
  while (map->GetMetadataShard(CreateSharedDirectory(directory)).id == shared_shard)
    directory += "+";
  CommitFile(0, directory + "/new", "content");
  bool is_finished = false;
  std::vector<Future<Status>> loads;
  for (size_t index = 1; index < kHostCount; ++index) {
    loads.push_back(StartOnHost(index, [&, index](SimulatedMount& mount) -> Task<Status> {
      const InodeId shared = HIVEFS_CO_TRY(co_await mount.ResolvePath("/shared")).inode;
      const std::string name = fmt::format("new-{}", index);
      while (!is_finished) {
        HIVEFS_CO_TRY(co_await mount.filesystem().MakeSymlink({}, shared, name, "target"));
        HIVEFS_CO_TRY(co_await mount.Rename("/shared/" + name, "/shared/latest"));
      }
      co_return Status();
    }));
  }
  simulator_.fabric().latency() = {.minimum = 5ms, .maximum = 6ms};
  simulator_.RunFor(3s);
  const Future<Status> call = StartOnHost(
      0, [&](SimulatedMount& mount) { return mount.Rename(directory + "/new", "/shared/latest"); });
  EXPECT_FALSE(Await(AwaitFor(40s, call))) << "the known issue no longer shows";
  is_finished = true;
  EXPECT_OK(AwaitResult(call));
  for (const Future<Status>& load : loads) EXPECT_OK(AwaitResult(load));
}

}  // namespace
}  // namespace hivefs
