#include "unit/raft/raft_cluster.h"

#include "protocol/shard_split.h"

namespace hivefs {

RaftTestCluster::RaftTestCluster(Simulator& simulator, RaftTestClusterOptions options,
                                 Factory factory)
    : simulator_(simulator), options_(std::move(options)), factory_(std::move(factory)) {
  for (uint32_t node = 1; node <= options_.node_count; ++node) {
    const std::string name = fmt::format("node-{}", node);
    map_.nodes.push_back({.id = {node}, .name = name, .address = name + ":1"});
    nodes_[node].process = &simulator.AddProcess(name, {.loop_count = 2});
    StartNode(node);
  }
}

RaftTestCluster::~RaftTestCluster() {
  for (const auto& [number, node] : nodes_) node.process->Kill();
}

RaftHost* RaftTestCluster::FindHost(uint32_t node) {
  const Node& state = nodes_.at(node);
  return state.started_exit_count == state.process->exit_count() ? state.host : nullptr;
}

void RaftTestCluster::StartNode(uint32_t node) {
  Node& state = nodes_.at(node);
  if (state.started_exit_count == state.process->exit_count()) return;
  state.started_exit_count = state.process->exit_count();
  state.host = nullptr;
  state.process->Spawn(
      [this, node, &state]() -> Task<> { state.start_error = co_await RunNode(node); });
}

Task<Status> RaftTestCluster::RunNode(uint32_t node) {
  SimulatedProcess& process = GetProcess(node);
  KeyValueStore& store = process.Own(HIVEFS_CO_TRY(process.OpenKeyValueStore("/store", {})));
  RpcEndpoint& endpoint = process.Own(RpcEndpoint::Create(process));
  ShardRouter& router = process.Own(ShardRouter::Create(endpoint, map_));
  HIVEFS_CO_TRY(endpoint.Listen(map_.FindNode({node})->address));
  RaftHostOptions options = options_.host;
  options.node = {node};
  options.log_directory = kLogDirectory;
  options.spill_directory = "/";
  options.abandoned_directory_prefix = "/abandoned-";
  auto opened = HIVEFS_CO_TRY(co_await RaftHost::Open(process, store, router, options));
  RaftHost& host = process.Own(std::move(opened));
  if (split_count_ > 0 && GenerateRandom() % 2 == 0) co_await CloneReplicas(node, host);
  for (const ShardId shard : host.ListStoredGroups()) {
    if (GetParentShard(shard)) HIVEFS_CO_TRY(co_await host.OpenGroup(shard, {}, MakeFactory(node)));
  }
  for (uint32_t shard = 1; shard <= options_.shard_count; ++shard) {
    if (host.IsGroupSplit({shard})) continue;
    const uint32_t offset =
        (node + options_.node_count - (shard % options_.node_count)) % options_.node_count;
    if (options_.opens_all_shards || offset < options_.voter_count)
      HIVEFS_CO_TRY(co_await OpenGroup(node, host, {shard}));
  }
  nodes_.at(node).host = &host;
  co_return Status();
}

Task<Status> RaftTestCluster::OpenGroup(uint32_t node, RaftHost& host, ShardId shard) {
  std::vector<NodeId> voters(options_.voter_count);
  for (uint32_t offset = shard.value - 1; NodeId & voter : voters) {
    voter = {1 + (offset++ % options_.node_count)};
  }
  if (std::ranges::count(voters, NodeId{node}) == 0) voters.clear();
  return host.OpenGroup(shard, voters, MakeFactory(node));
}

StateMachineFactory RaftTestCluster::MakeFactory(uint32_t node) {
  return [this, node](Replica& replica) { return factory_(GetProcess(node), replica); };
}

Task<> RaftTestCluster::CloneReplicas(uint32_t node, RaftHost& host) {
  std::vector<RaftGroupSplit> splits;
  for (const ShardId parent : host.ListStoredGroups()) {
    std::vector<ShardId> children = ListShards();
    std::erase_if(children, [parent](ShardId child) { return !IsAncestorShard(parent, child); });
    if (!children.empty())
      splits.push_back({.parent = parent, .children = children, .factory = MakeFactory(node)});
  }
  const Status status = co_await host.SplitGroups(std::move(splits));
  // A concurrent call may have cloned the same parents.
  HIVEFS_CHECK(status.ok() || status.code() == ErrorCode::kNotFound, "{}", status.message());
}

std::vector<ShardId> RaftTestCluster::ListShards() const {
  std::vector<ShardId> shards;
  for (uint32_t shard = 1; shard <= options_.shard_count; ++shard) shards.push_back({shard});
  for (int count = 0; count < split_count_; ++count) {
    for (const ShardId parent : std::exchange(shards, {}))
      std::ranges::copy(GetChildShards(parent), std::back_inserter(shards));
  }
  return shards;
}

RaftReplicaStatus RaftTestCluster::GetStatus(uint32_t node, ShardId shard) {
  return *CallHost(node, [&](RaftHost& host) { return host.GetReplicaStatus(shard); });
}

}  // namespace hivefs
