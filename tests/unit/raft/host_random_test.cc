// Whole hosts under load, with random crashes, power losses, partitions and disk restores.

#include <gtest/gtest.h>

#include "async/wait.h"
#include "raft/types.h"
#include "unit/raft/counter_service.h"
#include "unit/raft/raft_cluster.h"
#include "unit/raft/seeds.h"

namespace hivefs {
namespace {

constexpr uint32_t kShardCount = 3;

// kFullMesh runs at node level 0. kSparse, the mode of a large pool, needs level 1.
enum class HeartbeatMode : uint8_t { kFullMesh, kSparse };

// Each group has all nodes but one as voters.
template <uint32_t kNodeCount>
class HostFaultSchedule {
 public:
  HostFaultSchedule(uint64_t seed, HeartbeatMode heartbeat_mode)
      : simulator_(seed),
        cluster_(simulator_, MakeClusterOptions(heartbeat_mode),
                 [this](SimulatedProcess& process, Replica& replica) {
                   return std::make_unique<CounterService>(process, replica, history_);
                 }) {
    history_.request_interval = 100ms;
    simulator_.fabric().latency().maximum = random_.PickValue<Duration>({1ms, 20ms});
    for (uint32_t node = 1; node <= kNodeCount; ++node) {
      cluster_.GetProcess(node).disk().options().sync_latency.maximum =
          random_.PickValue<Duration>({1ms, 30ms});
    }
    restored_node_ = random_.GenerateBetween(1, kNodeCount);
  }

  const CounterHistory& history() const { return history_; }

  void InjectFault() {
    const uint32_t node = random_.GenerateBetween(1, kNodeCount);
    SimulatedProcess& process = cluster_.GetProcess(node);
    switch (random_.GenerateBelow(14)) {
      case 0:
        process.Kill();
        break;
      case 1:
        process.CutPower();
        break;
      case 2:
        process.Pause();
        break;
      case 3:
        simulator_.fabric().Isolate(process.name());
        break;
      case 4:
        simulator_.fabric().ResetConnections(process.name(), 0.5);
        break;
      case 5:
        backup_ = cluster_.GetProcess(restored_node_).disk().TakeSnapshot();
        break;
      case 6:
        cluster_.GetProcess(restored_node_).CutPower();
        cluster_.GetProcess(restored_node_).disk().RestoreSnapshot(backup_);
        break;
      case 7:
        for (uint32_t each = 1; each <= kNodeCount; ++each) cluster_.GetProcess(each).CutPower();
        break;
      case 8:
        ChangeMemberships(node);
        break;
      default:
        RepairFaults();
    }
    simulator_.RunFor(random_.GenerateDuration(0s, random_.PickValue<Duration>({50ms, 2s})));
  }

  void FailAttachments(uint64_t node_mask) {
    for (uint32_t node = 1; node <= kNodeCount; ++node, node_mask /= 2) {
      cluster_.GetProcess(node).disk().options().inject_error =
          [node_mask](SimulatedFileOperation operation, const std::string& path) {
            const bool fails = node_mask % 2 == 1 && operation == SimulatedFileOperation::kSync &&
                               path.starts_with(CounterService::kAttachmentDirectory);
            return fails ? ENOSPC : 0;
          };
    }
  }

  void FailRandomAttachments() {
    const uint64_t bits = random_.Generate();
    FailAttachments(bits | (bits >> kNodeCount));
    simulator_.RunFor(random_.GenerateDuration(2s, 5s));
  }

  void SplitShards() { cluster_.SplitShards(); }

  // The next fault may interrupt the clones.
  void CloneOnRandomNodes() {
    for (uint32_t node = 1; node <= kNodeCount; ++node) {
      if (random_.GenerateBelow(3) == 0) StartClones(node);
    }
    simulator_.RunFor(random_.GenerateDuration(0s, random_.PickValue<Duration>({2ms, 200ms})));
  }

  void CloneOnAllNodes() {
    RepairFaults();
    simulator_.RunFor(3s);
    for (uint32_t node = 1; node <= kNodeCount; ++node) StartClones(node);
  }

  // Every shard must confirm further increments.
  bool RepairAndAwaitProgress() {
    RepairFaults();
    simulator_.RunFor(3s);
    ConfirmDiskOfALostMajority();
    for (const ShardId shard : cluster_.ListShards()) {
      const uint64_t& value = history_.shards[shard].confirmed_value;
      const uint64_t expected_value = history_.GetConfirmedValue(shard) + 10;
      if (!simulator_.RunUntil([&] { return value >= expected_value; }, 30s)) return false;
    }
    return true;
  }

  void AddStatistics(RaftHostStatistics& totals) {
    for (uint32_t node = 1; node <= kNodeCount; ++node) {
      EXPECT_EQ(cluster_.GetStartError(node).message(), "");
      EXPECT_EQ(cluster_.GetProcess(node).exit_error().message(), "");
      const RaftHost* host = cluster_.FindHost(node);
      if (host == nullptr) continue;
      totals.installed_snapshot_count += host->GetStatistics().installed_snapshot_count;
      totals.omitted_attachment_count += host->GetStatistics().omitted_attachment_count;
      totals.checkpoint_count += host->GetStatistics().checkpoint_count;
    }
  }

 private:
  // One lost disk and a voter that never finished its first recovery look like two lost disks,
  // which need the operator. One alone must not. The counter service still allows no loss.
  void ConfirmDiskOfALostMajority() {
    for (const ShardId shard : cluster_.ListShards()) {
      const RaftReplicaStatus status = cluster_.GetStatus(restored_node_, shard);
      if (!status.has_lost_majority || !status.awaited_nodes.empty()) continue;
      bool has_second_lost_disk = false;
      for (uint32_t node = 1; node <= kNodeCount; ++node) {
        const RaftReplicaStatus peer = cluster_.GetStatus(node, shard);
        has_second_lost_disk |=
            node != restored_node_ && ContainsNode(peer.voters, {node}) &&
            (peer.is_recovering || peer.last_index <= kRaftBootstrapPosition.index);
      }
      EXPECT_TRUE(has_second_lost_disk) << "shard " << shard.value;
      TakeValue(cluster_.CallHost(restored_node_, [](RaftHost& host) {
        return host.ConfirmDisk(/*accept_data_loss=*/true, {});
      }));
    }
  }

  void StartClones(uint32_t node) {
    if (RaftHost* host = cluster_.FindHost(node))
      cluster_.GetProcess(node).Spawn([=, this] { return cluster_.CloneReplicas(node, *host); });
  }

  void RepairFaults() {
    simulator_.fabric().HealAll();
    for (uint32_t node = 1; node <= kNodeCount; ++node) {
      cluster_.GetProcess(node).Resume();
      cluster_.StartNode(node);
    }
  }

  void ChangeMemberships(uint32_t node) {
    RaftHost* host = cluster_.FindHost(node);
    if (host == nullptr) return;
    for (const ShardId shard : cluster_.ListShards()) {
      std::vector<NodeId> voters;
      for (uint32_t voter = 1; voter <= kNodeCount; ++voter) voters.push_back({voter});
      std::erase(voters, NodeId(random_.PickElement(voters)));
      cluster_.GetProcess(node).Spawn(
          [=] { return host->ChangeMembership(shard, voters, {}, GetTime() + 5s); });
    }
  }

  static RaftTestClusterOptions MakeClusterOptions(HeartbeatMode heartbeat_mode) {
    RaftTestClusterOptions options{
        .node_count = kNodeCount, .voter_count = kNodeCount - 1, .shard_count = kShardCount};
    if (heartbeat_mode == HeartbeatMode::kSparse) {
      options.host.max_full_mesh_node_count = 0;
    } else {
      options.levels = {};
    }
    return options;
  }

  Simulator simulator_;
  SeededRandom& random_ = simulator_.random();
  CounterHistory history_;
  RaftTestCluster cluster_;
  uint32_t restored_node_ = 0;
  SimulatedDiskImage backup_;
};

template <uint32_t kNodeCount>
void RunSchedules(uint64_t seed_count, HeartbeatMode heartbeat_mode) {
  RaftHostStatistics totals;
  uint64_t loaded_attachment_count = 0;
  for (const uint64_t seed : ListRaftTestSeeds(seed_count)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    HostFaultSchedule<kNodeCount> schedule(seed, heartbeat_mode);
    for (int fault = 0; fault < 60 && !testing::Test::HasFailure(); ++fault) schedule.InjectFault();
    ASSERT_TRUE(schedule.RepairAndAwaitProgress());
    schedule.AddStatistics(totals);
    loaded_attachment_count += schedule.history().loaded_attachment_count;
    ASSERT_FALSE(testing::Test::HasFailure());
  }
  EXPECT_GT(totals.installed_snapshot_count, 0U);
  EXPECT_GT(totals.omitted_attachment_count, 0U);
  EXPECT_GT(totals.checkpoint_count, 0U);
  EXPECT_GT(loaded_attachment_count, 0U);
}

class RaftHostRandomTest : public testing::TestWithParam<HeartbeatMode> {};

TEST_P(RaftHostRandomTest, KeepsConfirmedWritesUnderFaults) { RunSchedules<4>(30, GetParam()); }

TEST_P(RaftHostRandomTest, KeepsConfirmedWritesWhileAttachmentsFail) {
  for (const uint64_t seed : ListRaftTestSeeds(5)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    HostFaultSchedule<4> schedule(seed, GetParam());
    for (int fault = 0; fault < 60 && !HasFailure(); ++fault) {
      if (fault % 6 == 3) schedule.FailRandomAttachments();
      schedule.InjectFault();
      if (fault % 6 == 5) schedule.FailAttachments(0);
    }
    ASSERT_TRUE(schedule.RepairAndAwaitProgress());
  }
}

TEST_P(RaftHostRandomTest, KeepsConfirmedWritesWhileShardsSplit) {
  for (const uint64_t seed : ListRaftTestSeeds(3)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    HostFaultSchedule<4> schedule(seed, GetParam());
    for (int fault = 0; fault < 40 && !HasFailure(); ++fault) {
      if (fault % 15 == 10) schedule.SplitShards();
      schedule.CloneOnRandomNodes();
      schedule.InjectFault();
    }
    schedule.CloneOnAllNodes();
    ASSERT_TRUE(schedule.RepairAndAwaitProgress());
  }
}

TEST_P(RaftHostRandomTest, FiveVotersKeepConfirmedWritesUnderFaults) {
  RunSchedules<6>(15, GetParam());
}

INSTANTIATE_TEST_SUITE_P(HeartbeatModes, RaftHostRandomTest,
                         testing::Values(HeartbeatMode::kFullMesh, HeartbeatMode::kSparse));

}  // namespace
}  // namespace hivefs
