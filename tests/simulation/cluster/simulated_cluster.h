#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "async/notifier.h"
#include "node/node.h"
#include "simulation/cluster/simulated_mount.h"
#include "simulation/environment/simulator.h"

namespace hivefs {

// A node or a host, as a service manager runs it. The driver calls every method.
class SimulatedDaemon {
 public:
  explicit SimulatedDaemon(SimulatedProcess& process) : process_(process) {}
  virtual ~SimulatedDaemon() = default;

  SimulatedProcess& process() const { return process_; }
  const std::string& name() const { return process_.name(); }
  bool IsStarted() const { return started_exit_count_ == process_.exit_count(); }
  // Returns at once, and has no effect on a started daemon. A failure sets the exit_error.
  void Start();

 private:
  virtual Task<Status> RunStartup() = 0;

  SimulatedProcess& process_;
  std::optional<uint64_t> started_exit_count_;
};

class SimulatedNode final : public SimulatedDaemon {
 public:
  SimulatedNode(SimulatedProcess& process, NodeOptions options)
      : SimulatedDaemon(process), options_(std::move(options)) {}

  const NodeInfo& GetInfo() const { return *options_.seed_map.FindNode(options_.id); }
  // Acts as SIGTERM. The process must not be paused or killed meanwhile.
  Task<> Stop();

 private:
  Task<Status> RunStartup() override;

  NodeOptions options_;
  Node* node_ = nullptr;
  bool is_bootstrapped_ = false;  // The operator repeats `hivefs bootstrap` until it succeeds.
};

class SimulatedHost final : public SimulatedDaemon {
 public:
  using Application = std::function<Task<Status>(SimulatedMount& mount)>;

  SimulatedHost(SimulatedProcess& process, FilesystemOptions options)
      : SimulatedDaemon(process), options_(std::move(options)) {}

  // Waits until the host is mounted, and runs `application` there. If the process ends first, the
  // application is cancelled and the result is ENOTCONN.
  Task<Status> RunApplication(Application application);
  bool IsMounted() const { return mount_ != nullptr; }

 private:
  Task<Status> RunStartup() override;

  FilesystemOptions options_;
  SimulatedMount* mount_ = nullptr;
  Notifier mounted_;
};

struct SimulatedClusterOptions {
  uint32_t node_count = 3;
  uint32_t rack_count = 0;  // Of the first nodes. With 0, each has its own rack.
  uint32_t host_count = 2;
  uint32_t replica_count = 3;
  std::optional<ErasureCode> erasure_code;
  std::optional<ErasureCode> later_erasure_code;  // The replicated pool is converted to it.
  uint32_t metadata_shard_count = 2;
  uint32_t chunk_shard_count = 2;
  size_t node_loop_count = 1;
  ChunkingParameters chunking;
  FeatureLevels levels = kNewestLevels;  // At the pool's creation.
  // The cluster fills in ids and addresses.
  NodeOptions node{.data_directories = {"/data"}};
  FilesystemOptions host{.journal_path = "/journal", .journal_size = 2 * kMiB};
  std::string name_prefix;  // Of all processes, so that a simulator can have several pools.
};

// Production nodes and hosts in a Simulator, whose driver has Role::kAdmin.
class SimulatedCluster {
 public:
  // Starts every process, without running the simulator.
  SimulatedCluster(Simulator& simulator, SimulatedClusterOptions options);
  // Kills every process.
  ~SimulatedCluster();

  const SimulatedClusterOptions& options() const { return options_; }
  std::deque<SimulatedNode>& nodes() { return nodes_; }
  std::deque<SimulatedHost>& hosts() { return hosts_; }
  std::vector<SimulatedDaemon*> ListDaemons();
  // The driver's router, for administration requests.
  ShardRouter& router() { return *router_; }

  SimulatedHost& StartNewHost();
  // `map` lists DescribeNode(nodes().size()).
  SimulatedNode& StartNewNode(const ShardMap& map);
  static NodeInfo DescribeNode(uint32_t index, std::string_view name_prefix = {});

 private:
  Simulator& simulator_;
  const SimulatedClusterOptions options_;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedHost> hosts_;
  std::unique_ptr<RpcEndpoint> endpoint_;
  std::unique_ptr<ShardRouter> router_;
};

}  // namespace hivefs
