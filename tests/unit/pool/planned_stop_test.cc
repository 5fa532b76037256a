#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "admin/pool_warnings.h"
#include "rpc/fan_out.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

using testing::HasSubstr;

class PlannedStopTest : public OpenFileFixture<SimulationTest> {
 protected:
  // With small chunks and little memory, a few MiB of writes make the leader trim its log.
  PlannedStopTest()
      : OpenFileFixture(
            {.node_count = 7,
             .metadata_shard_count = 1,
             .chunk_shard_count = 1,
             .chunking = {.min_size = 128, .mean_size = 256, .max_size = 1024, .min_hole_size = 64},
             .node = {.data_directories = {"/data"},
                      .memory_bytes = 16 * kMiB,
                      .control = {.dead_node_timeout = 3s,
                                  .planned_stop_timeout = 3min,
                                  .shard_split_bytes = 0}}}) {
    CommitFile(0, "/old", old_content_);
    initial_map_ = WaitUntilSafeToStop().map;
    voters_ = initial_map_.chunk_shards[0].nodes;
  }

  SimulatedNode& GetNode(NodeId id) { return cluster_.nodes()[id.value - 1]; }
  PoolStatus GetStatus() { return Await(CollectPoolStatus(cluster_.router())); }
  bool HasChunkReplica(NodeId id) { return GetStatus().map.chunk_shards[0].HasReplicaOn(id); }

  // The machine then refuses no connection, so that each call to it needs a timeout.
  void ShutDownNode(NodeId id) {
    Await(GetNode(id).Stop());
    GetNode(id).process().CutPower();
  }

  PoolStatus WaitUntilSafeToStop() {
    for (const TimePoint deadline = GetTime() + 60s;;) {
      simulator_.RunFor(2s);
      PoolStatus status = GetStatus();
      if (CanStopNode(status)) return status;
      HIVEFS_CHECK(GetTime() < deadline, "{}", FormatWarnings(status.warnings));
    }
  }

  void RemoveNode(NodeId id) {
    const TimePoint deadline = GetTime() + 30s;
    ASSERT_OK(Await(cluster_.router().Call(kControlShard, RemoveNodeRequest{id})));
    ASSERT_OK(Await(WaitForNodeRemoval(cluster_.router(), id, [](auto /*step*/) {})));
    EXPECT_LT(GetTime(), deadline);
    EXPECT_TRUE(ReadPath(1, "/old") == old_content_);
  }

  // Returns the report of the restarted node.
  NodeReport WriteDuringStop(uint64_t byte_count) {
    ShutDownNode(voters_[0]);
    CommitFile(0, "/new", random_.GenerateBytes(byte_count));
    simulator_.RunFor(2min);
    const ShardMap map = GetStatus().map;
    EXPECT_EQ(map.chunk_shards, initial_map_.chunk_shards);
    EXPECT_FALSE(map.FindNode(voters_[0])->is_lost);
    GetNode(voters_[0]).Start();
    const PoolStatus status = WaitUntilSafeToStop();
    EXPECT_EQ(status.map.nodes, initial_map_.nodes);
    for (const auto& [node, report] : status.reports) {
      EXPECT_EQ(report.chunks.counters.repaired_bytes, node == voters_[0] ? byte_count : 0);
    }
    return status.reports.at(voters_[0]);
  }

  const std::string old_content_ = random_.GenerateBytes(512 * kKiB);
  ShardMap initial_map_;
  std::vector<NodeId> voters_;  // Of the chunk shard. The first is its leader.
};

TEST_F(PlannedStopTest, RepairsOnlyTheNewChunksFromTheLog) {
  EXPECT_EQ(WriteDuringStop(64 * kKiB).raft.installed_snapshot_count, 0);
}

TEST_F(PlannedStopTest, RepairsOnlyTheNewChunksAfterASnapshot) {
  const NodeReport report = WriteDuringStop(12 * kMiB);
  EXPECT_EQ(report.raft.installed_snapshot_count, 2);  // The chunk and the metadata shard.
}

TEST_F(PlannedStopTest, OfALeaderDelaysNoRequest) {
  // A change of a directory would wait for the leases of the previous metadata leader.
  const std::array files{OpenPath(0, "/first"), OpenPath(1, "/second")};
  const auto commit_write = [&](size_t host_index) {
    WriteRange(files.at(host_index), 0, random_.GenerateBytes(kKiB));
    DrainHost(host_index);
  };
  commit_write(1);
  TimePoint start_time = GetTime();
  Await(GetNode(voters_[0]).Stop());
  commit_write(0);
  EXPECT_LT((GetTime() - start_time) / 1ms, 100);
  simulator_.RunFor(1s);
  GetNode(voters_[0]).process().CutPower();
  start_time = GetTime();
  commit_write(1);
  EXPECT_TRUE(ReadPath(1, "/old") == old_content_);
  EXPECT_LT((GetTime() - start_time) / 1ms, 100);
}

TEST_F(PlannedStopTest, OfAFollowerDelaysNoUpload) {
  const TestFile file = OpenPath(0, "/file");
  ShutDownNode(voters_[1]);
  const TimePoint start_time = GetTime();
  WriteRange(file, 0, random_.GenerateBytes(kKiB));
  DrainHost(0);
  EXPECT_LT((GetTime() - start_time) / 1ms, 100);
}

TEST_F(PlannedStopTest, TransfersNoLeadershipToAnotherStoppingNode) {
  ShutDownNode(voters_[1]);
  const TimePoint start_time = GetTime();
  ShutDownNode(voters_[0]);
  EXPECT_LT((GetTime() - start_time) / 1ms, 300);
  EXPECT_EQ(FindLeaderReport(GetStatus().reports, initial_map_.chunk_shards[0].id)->node,
            voters_[2]);
}

TEST_F(PlannedStopTest, ExpiresOnTimeAfterAChangeOfLeaderAndClockJumps) {
  ShutDownNode(voters_[0]);
  simulator_.RunFor(125s);
  const PoolStatus status = GetStatus();
  EXPECT_EQ(status.health, PoolHealth::kDegraded);
  EXPECT_THAT(FormatWarnings(status.warnings),
              testing::ContainsRegex(GetNode(voters_[0]).name() + " .* for at most (5.s|1m) more"));
  const NodeId leader = FindLeaderReport(status.reports, kControlShard)->node;
  const MoveLeaderRequest request{kControlShard, status.map.control_shard.nodes.back()};
  ASSERT_NE(leader, request.target);
  GetNode(request.target).process().JumpWallClock(24h);
  ASSERT_OK(Await(
      CallNode(cluster_.router().GetEndpoint(), GetNode(leader).GetInfo(), request, kNoDeadline)));
  simulator_.RunFor(45s);
  EXPECT_TRUE(HasChunkReplica(voters_[0]));
  simulator_.RunFor(35s);
  EXPECT_FALSE(HasChunkReplica(voters_[0]));
  EXPECT_THAT(FormatWarnings(GetStatus().warnings), HasSubstr("[node_down]"));
}

TEST_F(PlannedStopTest, EndsWhenASecondHolderFails) {
  ShutDownNode(voters_[0]);
  GetNode(voters_[1]).process().CutPower();
  simulator_.RunFor(30s);
  EXPECT_FALSE(HasChunkReplica(voters_[0]));
  EXPECT_FALSE(HasChunkReplica(voters_[1]));
}

TEST_F(PlannedStopTest, EndsWhenARestartedVoterCannotRecover) {
  ShutDownNode(voters_[0]);
  GetNode(voters_[4]).process().Kill();
  GetNode(voters_[4]).Start();
  simulator_.RunFor(30s);
  EXPECT_FALSE(HasChunkReplica(voters_[0]));
}

TEST_F(PlannedStopTest, AllowsTheRemovalOfTheStoppedNode) {
  ShutDownNode(voters_[0]);
  RemoveNode(voters_[0]);
}

TEST_F(PlannedStopTest, AllowsTheRemovalOfAnotherNode) {
  ShutDownNode(voters_[0]);
  RemoveNode(voters_[1]);
}

TEST_F(PlannedStopTest, IsBoundedWithoutAQuorum) {
  for (SimulatedNode& node : cluster_.nodes()) {
    const TimePoint start_time = GetTime();
    ShutDownNode(node.GetInfo().id);
    EXPECT_LT((GetTime() - start_time) / 1ms, 3500);
  }
  for (SimulatedNode& node : cluster_.nodes()) node.Start();
  EXPECT_EQ(WaitUntilSafeToStop().map.nodes, initial_map_.nodes);
  EXPECT_TRUE(ReadPath(1, "/old") == old_content_);
}

}  // namespace
}  // namespace hivefs
