#include "simulation/cluster/simulated_cluster.h"

#include <cerrno>

#include "async/wait.h"
#include "control/pool_layout.h"

namespace hivefs {

void SimulatedDaemon::Start() {
  if (IsStarted()) return;
  started_exit_count_ = process_.exit_count();
  process_.Spawn([this]() -> Task<> {
    if (const Status status = co_await RunStartup(); !status.ok()) process_.ExitWithError(status);
  });
}

Task<Status> SimulatedNode::RunStartup() {
  auto node = HIVEFS_CO_TRY(co_await Node::Start(process(), options_));
  node_ = &process().Own(std::move(node));
  const absl::Cleanup forget_node = [this] { node_ = nullptr; };
  if (!is_bootstrapped_) co_await node_->BootstrapShards();
  is_bootstrapped_ = true;
  co_await SleepUntil(kNoDeadline);
  co_return Status();
}

Task<> SimulatedNode::Stop() {
  if (node_ != nullptr) co_await process().Submit([this] { return node_->PrepareStop(); });
  process().Kill();
}

Task<Status> SimulatedHost::RunStartup() {
  auto started = co_await Filesystem::Start(process(), options_);
  // An eviction during the salvage of a journal fails the mount, and the operator repeats it.
  if (started.status().code() == ErrorCode::kFenced) {
    co_await SleepFor(1s);
    co_return co_await RunStartup();
  }
  auto filesystem = HIVEFS_CO_TRY(std::move(started));
  mount_ = &process().Emplace<SimulatedMount>(std::move(filesystem));
  const absl::Cleanup unmount = [this] { mount_ = nullptr; };
  mounted_.NotifyAll();
  co_await SleepUntil(kNoDeadline);
  co_return Status();
}

Task<Status> SimulatedHost::RunApplication(Application application) {
  while (mount_ == nullptr) co_await mounted_.Wait();
  const Promise<Status> result;
  absl::Cleanup report_exit = [result] { result.SetValue(Status::FromErrno(ENOTCONN)); };
  process().Spawn([this, result, application, guard = std::move(report_exit)]() -> Task<> {
    result.SetValue(co_await application(*mount_));
  });
  co_return co_await result.GetFuture();
}

SimulatedCluster::SimulatedCluster(Simulator& simulator, SimulatedClusterOptions options)
    : simulator_(simulator), options_(std::move(options)) {
  PoolLayout layout{.pool = PoolId{simulator.random().Generate() | 1},
                    .replica_count = options_.replica_count,
                    .metadata_shard_count = options_.metadata_shard_count,
                    .chunk_shard_count = options_.chunk_shard_count,
                    .levels = options_.levels};
  layout.erasure_code = options_.erasure_code;
  for (uint32_t index = 0; index < options_.node_count; ++index) {
    NodeInfo& node = layout.nodes.emplace_back(DescribeNode(index, options_.name_prefix));
    if (options_.rack_count != 0) node.rack = fmt::format("rack-{}", index % options_.rack_count);
  }
  ShardMap map = TakeValue(CreateInitialShardMap(layout));
  map.chunking = options_.chunking;
  endpoint_ = RpcEndpoint::Create(simulator.driver());
  router_ = ShardRouter::Create(*endpoint_, map);
  while (nodes_.size() < options_.node_count) StartNewNode(map);
  while (hosts_.size() < options_.host_count) StartNewHost();
}

SimulatedCluster::~SimulatedCluster() {
  for (SimulatedDaemon* daemon : ListDaemons()) daemon->process().Kill();
}

std::vector<SimulatedDaemon*> SimulatedCluster::ListDaemons() {
  std::vector<SimulatedDaemon*> daemons;
  daemons.reserve(nodes_.size() + hosts_.size());
  for (SimulatedNode& node : nodes_) daemons.push_back(&node);
  for (SimulatedHost& host : hosts_) daemons.push_back(&host);
  return daemons;
}

SimulatedHost& SimulatedCluster::StartNewHost() {
  FilesystemOptions options = options_.host;
  options.connect_timeout = 24h;
  for (const SimulatedNode& node : nodes_) options.node_addresses.push_back(node.GetInfo().address);
  SimulatedProcess& process = simulator_.AddProcess(
      fmt::format("{}host-{}", options_.name_prefix, hosts_.size()), {.role = Role::kHost});
  hosts_.emplace_back(process, std::move(options)).Start();
  return hosts_.back();
}

SimulatedNode& SimulatedCluster::StartNewNode(const ShardMap& map) {
  const std::string name = DescribeNode(nodes_.size(), options_.name_prefix).name;
  NodeOptions options = options_.node;
  options.id = TakeValue(map.GetNodeByName(name))->id;
  options.seed_map = map;
  SimulatedProcess& process = simulator_.AddProcess(name, {.loop_count = options_.node_loop_count});
  nodes_.emplace_back(process, std::move(options)).Start();
  return nodes_.back();
}

// A name holds the node's id, because log messages mention ids.
NodeInfo SimulatedCluster::DescribeNode(uint32_t index, std::string_view name_prefix) {
  const std::string name = fmt::format("{}node-{}", name_prefix, index + 1);
  return {.id = NodeId{index + 1}, .name = name, .address = name + ":7400"};
}

}  // namespace hivefs
