#pragma once

#include <map>
#include <vector>

#include "raft/raft_host.h"
#include "simulation/environment/simulator.h"

namespace hivefs {

struct RaftTestClusterOptions {
  uint32_t node_count = 3;
  uint32_t voter_count = 3;
  // Shard N starts on node N and the following ones, modulo `node_count`.
  uint32_t shard_count = 1;
  bool opens_all_shards = true;  // Otherwise only the initial voters open a shard.
  FeatureLevels levels{.node = kLevel1};
  RaftHostOptions host{.segment_bytes = 64 * kKiB,
                       .checkpoint_bytes = 256 * kKiB,
                       .retained_entry_bytes = 4 * kKiB,
                       .write_buffer_bytes = 4 * kKiB,
                       .snapshot_page_bytes = kKiB};
};

// Simulated nodes, numbered from 1, that each run a RaftHost with the given state machines.
class RaftTestCluster {
 public:
  static constexpr std::string_view kLogDirectory = "/log";
  using Factory = std::function<std::unique_ptr<StateMachine>(SimulatedProcess&, Replica&)>;

  RaftTestCluster(Simulator& simulator, RaftTestClusterOptions options, Factory factory);
  ~RaftTestCluster();

  SimulatedProcess& GetProcess(uint32_t node) { return *nodes_.at(node).process; }
  // nullptr unless the node has finished starting.
  RaftHost* FindHost(uint32_t node);
  const Status& GetStartError(uint32_t node) const { return nodes_.at(node).start_error; }
  // Starts in the background, unless the node runs.
  void StartNode(uint32_t node);
  Task<Status> OpenGroup(uint32_t node, RaftHost& host, ShardId shard);
  StateMachineFactory MakeFactory(uint32_t node);
  // Splits every shard. A node clones its replicas in CloneReplicas, or perhaps as it starts.
  void SplitShards() { ++split_count_; }
  Task<> CloneReplicas(uint32_t node, RaftHost& host);
  // The shards after all splits.
  std::vector<ShardId> ListShards() const;

  // The remaining methods advance the simulation.

  // Returns the result of the coroutine `function`, which takes the node's RaftHost.
  template <typename Function>
  auto CallHost(uint32_t node, Function function) {
    HIVEFS_CHECK(simulator_.RunUntil([&] { return FindHost(node) != nullptr; }));
    return simulator_.Run(GetProcess(node).Submit([&] { return function(*FindHost(node)); }));
  }
  RaftReplicaStatus GetStatus(uint32_t node, ShardId shard = {1});

 private:
  struct Node {
    SimulatedProcess* process = nullptr;
    std::optional<uint64_t> started_exit_count;
    RaftHost* host = nullptr;
    Status start_error;
  };

  Task<Status> RunNode(uint32_t node);

  Simulator& simulator_;
  const RaftTestClusterOptions options_;
  const Factory factory_;
  ShardMap map_{.version = 1, .levels = options_.levels};
  std::map<uint32_t, Node> nodes_;
  int split_count_ = 0;
};

}  // namespace hivefs
