#include "async/wait.h"
#include "simulation/simulation_test.h"
#include "unit/raft/raft_cluster.h"

namespace hivefs {
namespace {

constexpr uint64_t kPaddedCommandBytes = 32 * kKiB;

// What the replicas of all shards share with the test.
struct SlowFollowerState {
  bool is_load_enabled = false;
  Duration proposal_interval{};
  SimulatedProcess* slow_process = nullptr;      // Each Apply pauses it.
  std::map<ShardId, uint64_t> unapplied_counts;  // Of `slow_process`.
  uint64_t max_unapplied_bytes = 0;
};

// Its leader proposes commands that change nothing.
class PaddingService final : public StateMachine {
 public:
  PaddingService(SimulatedProcess& process, Replica& replica, SlowFollowerState& state)
      : process_(process), replica_(replica), state_(state) {}

  std::any Apply(uint64_t log_index, const Buffer& /*command*/) override {
    if (&process_ != state_.slow_process) return {};
    process_.Pause();
    state_.unapplied_counts[replica_.GetShardId()] = replica_.GetLastIndex() - log_index;
    uint64_t byte_count = 0;
    for (const auto& [shard, count] : state_.unapplied_counts)
      byte_count += count * kPaddedCommandBytes;
    state_.max_unapplied_bytes = std::max(state_.max_unapplied_bytes, byte_count);
    return {};
  }
  void StartLeading() override { proposals_.Spawn(ProposeCommands()); }
  void StopLeading() override { proposals_.CancelAll(); }
  void ReloadState() override {}

 private:
  Task<> ProposeCommands() {
    const Buffer command = Buffer::FromString(std::string(kPaddedCommandBytes, 'x'));
    while (true) {
      co_await SleepFor(state_.proposal_interval);
      if (state_.is_load_enabled) std::ignore = replica_.Propose(command, {});
    }
  }

  SimulatedProcess& process_;
  Replica& replica_;
  SlowFollowerState& state_;
  TaskScope proposals_;
};

// The parameter is the number of shards. Node 3 leads none, and applies slower than the others.
class RaftSlowFollowerTest : public SimulationTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr uint64_t kEntryMemoryBytes = 8 * kMiB;

  void RunWithSlowFollower(Duration duration) {
    for (const TimePoint deadline = GetTime() + duration; GetTime() < deadline;) {
      simulator_.RunFor(GetParam() * 20ms);
      state_.slow_process->Resume();
    }
  }

  SlowFollowerState state_{.proposal_interval = GetParam() * 2ms};
  RaftTestCluster cluster_{simulator_,
                           {.shard_count = GetParam(),
                            .host = {.retained_entry_bytes = kEntryMemoryBytes / 2,
                                     .catch_up_entry_bytes = kEntryMemoryBytes}},
                           [this](SimulatedProcess& process, Replica& replica) {
                             return std::make_unique<PaddingService>(process, replica, state_);
                           }};
};

TEST_P(RaftSlowFollowerTest, BacklogIsBoundedAndNeedsNoSnapshot) {
  simulator_.RunFor(2s);
  for (uint32_t id = 3; id <= GetParam(); id += 3) {
    ASSERT_OK(cluster_.CallHost(
        3, [id](RaftHost& host) { return host.TransferLeadership(ShardId{id}, NodeId{1}); }));
  }
  simulator_.RunFor(1s);
  state_.slow_process = &cluster_.GetProcess(3);
  state_.is_load_enabled = true;
  RunWithSlowFollower(6s);
  EXPECT_LE(state_.max_unapplied_bytes, 2 * kEntryMemoryBytes);
  EXPECT_TRUE(
      std::ranges::any_of(cluster_.GetProcess(1).disk().ListFiles(),
                          [](const std::string& path) { return path.ends_with(".spill"); }));

  state_.slow_process->Pause();  // Long enough to become silent.
  simulator_.RunFor(2s);
  std::exchange(state_.slow_process, nullptr)->Resume();
  simulator_.RunFor(4s);
  for (uint32_t id = 1; id <= GetParam(); ++id) {
    const uint64_t commit_index = cluster_.GetStatus(1, ShardId{id}).commit_index;
    EXPECT_GT(cluster_.GetStatus(3, ShardId{id}).applied_index + 10, commit_index);
  }
  EXPECT_EQ(cluster_.FindHost(3)->GetStatistics().installed_snapshot_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, RaftSlowFollowerTest, testing::Values(1, 4));

}  // namespace
}  // namespace hivefs
