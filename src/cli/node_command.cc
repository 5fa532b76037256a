#include <set>

#include "admin/node_addition.h"
#include "admin/pool_directory.h"
#include "admin/status_output.h"
#include "cli/node_run_command.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "control/node_survey.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

struct NodeArguments {
  std::string config_path;
  std::string node;
  std::vector<std::string> data_directories;
  std::optional<Duration> timeout;
  bool accept_data_loss = false;
  bool accept_fewer_racks = false;
  bool use_json = false;
};

Task<Status> ListNodes(ShardRouter& router, const NodeArguments& arguments) {
  const PoolStatus status = co_await CollectNodeReports(router);
  fmt::print("{}", arguments.use_json ? FormatJson({{"nodes", ConvertNodesToJson(status)}})
                                      : FormatNodeTable(status));
  co_return Status();
}

// The node that supplied the router's map may not have the newest one.
Task<Result<NodeInfo>> FindNodeByName(ShardRouter& router, std::string name) {
  const PoolStatus status = co_await CollectNodeReports(router);
  co_return *HIVEFS_CO_TRY(status.map.GetNodeByName(name));
}

// Later commands, and the hosts that they add, must find the pool after all first nodes are gone.
Result<Config> UpdateNodeAddresses(const std::string& config_path, const ShardMap& map) {
  Config admin = HIVEFS_TRY(LoadConfig(config_path));
  admin.node_addresses = ListNodeAddresses(map);
  HIVEFS_TRY(SaveConfig(admin));
  return admin;
}

// The nodes that a restored pool has forgotten report their history only while it lacks their ids.
Task<Status> CheckNoLaterNode(ShardRouter& router, const Config& admin) {
  if (!FindLaterNode(admin, *router.GetShardMap())) co_return Status();
  // The cached map may be that of a node which lags.
  const CheckPlacementReply placement = HIVEFS_CO_TRY(
      co_await router.Call(kControlShard, CheckPlacementRequest{}, GetTime() + kCommandTimeout));
  router.UpdateShardMap(placement.map);
  const std::optional<std::string> name = FindLaterNode(admin, placement.map);
  if (!name) co_return Status();
  co_return MakeError(
      ErrorCode::kFailedPrecondition,
      "the pool was restored from before {} was added, and a new node would repeat an id; start "
      "the later nodes, or give up their history with `hivefs node confirm-disk {} "
      "--accept-data-loss` and repeat this once `data_lost` has ended",
      *name, placement.map.nodes.front().name);
}

// Several nodes are usually added before any of them starts. So the majority excludes the silent
// nodes that had no replica at the previous `node add`, by the pool directory's record.
Task<bool> HasMajorityOfStartedNodes(ShardRouter& router, std::string config_path) {
  const Result<Config> admin = LoadConfig(config_path);
  const std::optional<ShardMap> seed = admin.ok() ? FindLatestSeedMap(*admin) : std::nullopt;
  if (!seed) co_return false;
  std::vector<NodeInfo> nodes;
  for (const std::string& address : admin->node_addresses) nodes.push_back({.address = address});
  const auto replies = co_await CallNodes(router.GetEndpoint(), nodes, GetShardMapRequest{},
                                          GetTime() + kPoolConnectTimeout);
  std::set<std::string> new_addresses;
  for (const NodeInfo& node : seed->nodes) {
    const auto has_replica = [&](const ShardInfo* shard) { return shard->HasReplicaOn(node.id); };
    if (std::ranges::none_of(seed->ListShards(), has_replica)) new_addresses.insert(node.address);
  }
  size_t silent_count = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!replies[index].ok() && !new_addresses.contains(nodes[index].address)) ++silent_count;
  }
  co_return std::cmp_greater(std::ranges::count_if(replies, &Result<ShardMap>::ok), silent_count);
}

Task<Status> AddNode(ShardRouter& router, const NodeArguments& arguments) {
  // A node without a credential could never start.
  const Config initial_admin = HIVEFS_CO_TRY(LoadConfig(arguments.config_path));
  HIVEFS_CO_TRY(ReadAuthority(initial_admin));
  HIVEFS_CO_TRY(co_await CheckNoLaterNode(router, initial_admin));
  const NodeId next_id{router.GetShardMap()->last_node_id.value + 1};
  const NodeInfo node = ParseNodeSpecification(arguments.node, next_id);
  // The repetition of an interrupted command finds no files, or those of a removed node.
  const auto config = LoadConfig(GetMemberDirectory(initial_admin, node.name) + "/node.toml");
  if (config.ok() && config->node && router.GetShardMap()->FindNode(config->node->id) != nullptr) {
    co_return MakeError(ErrorCode::kAlreadyExists,
                        "node {} is already in the pool, with the configuration {}", node.name,
                        config->path);
  }
  const ShardMap map =
      HIVEFS_CO_TRY(co_await AddNodeToPool(router, node, GetTime() + kCommandTimeout));
  const Config admin = HIVEFS_CO_TRY(UpdateNodeAddresses(arguments.config_path, map));
  HIVEFS_CO_TRY(WriteNodeFiles(admin, map, HIVEFS_CO_TRY(map.GetNodeByName(node.name))->id,
                               CreateDefaultNodeSettings(arguments.data_directories)));
  fmt::print(
      "Added {}. Copy the files of {} to /etc/hivefs on it, and start it; replicas then move to "
      "it.\n",
      node.name, GetMemberDirectory(admin, node.name));
  co_return Status();
}

Task<Status> RemoveNode(ShardRouter& router, const NodeArguments& arguments) {
  const PoolStatus status = co_await CollectNodeReports(router);
  const NodeInfo node = *HIVEFS_CO_TRY(status.map.GetNodeByName(arguments.node));
  HIVEFS_CO_TRY(
      CheckNodeRemoval(status.map, status.reports, node.id, arguments.accept_fewer_racks));
  HIVEFS_CO_TRY(co_await router.Call(kControlShard,
                                     RemoveNodeRequest{node.id, arguments.accept_data_loss},
                                     GetTime() + kCommandTimeout));
  HIVEFS_CO_TRY(co_await RunWithProgress(router, arguments.timeout, [&](StepCallback report_step) {
    return WaitForNodeRemoval(router, node.id, std::move(report_step));
  }));
  HIVEFS_CO_TRY(UpdateNodeAddresses(arguments.config_path, *router.GetShardMap()));
  fmt::print("Removed {}. The pool no longer needs it or its disks.\n", node.name);
  co_return Status();
}

// confirm-disk is for outages, and a revoked node gains nothing from it. The command has asked its
// target for revocations, and a target that knows of none accepts that node's own request too.
Task<bool> AcceptAnyMinority(ShardRouter& /*router*/, std::string /*config_path*/) {
  co_return true;
}

// The first answers may all come from emptied nodes, whose maps lack the nodes that joined later.
Task<Status> FetchMapsOfConfiguredNodes(ShardRouter& router, std::string config_path) {
  constexpr Duration kMapTimeout = 2s;
  const Config admin = HIVEFS_CO_TRY(LoadConfig(config_path));
  std::vector<NodeInfo> nodes;
  for (const std::string& address : admin.node_addresses) nodes.emplace_back().address = address;
  for (Result<ShardMap>& map : co_await CallNodes(router.GetEndpoint(), nodes, GetShardMapRequest{},
                                                  GetTime() + kMapTimeout)) {
    if (map.ok()) router.UpdateShardMap(*std::move(map));
  }
  co_return Status();
}

Task<Status> ConfirmDisk(ShardRouter& router, const NodeArguments& arguments) {
  HIVEFS_CO_TRY(co_await FetchMapsOfConfiguredNodes(router, arguments.config_path));
  const NodeInfo node = HIVEFS_CO_TRY(co_await FindNodeByName(router, arguments.node));
  // A partition may separate `node` from a surviving node that `hivefs status` shows as up.
  ConfirmDiskRequest request{arguments.accept_data_loss, node.id, std::vector<NodeId>()};
  for (const auto& [id, shards] : co_await FindRunningNodes(router))
    request.running_nodes->push_back(id);
  const ConfirmDiskReply reply = HIVEFS_CO_TRY(
      co_await CallNode(router.GetEndpoint(), node, request, GetTime() + kCommandTimeout));
  fmt::print("{} replicas on {} have stopped waiting.\n", reply.replica_count, node.name);
  if (reply.awaited_live_nodes) {
    fmt::print(
        "Others still wait for an answer from {}. A running node may have the remaining replicas, "
        "so check its log and its link to {}, and repeat the command. Stop such a node only to "
        "give "
        "up its replicas too.\n",
        fmt::join(*reply.awaited_live_nodes, ", "), node.name);
  }
  if (reply.silent_successors) {
    fmt::print(
        "Others still wait for {}, which may have newer replicas. Start these nodes, with empty "
        "disks if theirs are lost, and repeat the command.\n",
        fmt::join(*reply.silent_successors, ", "));
  }
  co_return Status();
}

void AddNodeCommand(CLI::App& program) {
  CLI::App& node = AddCommand(program, "node", "Run and manage hive nodes", "list");
  node.require_subcommand(1);
  AddNodeRunCommand(node);

  CLI::App& list = AddCommand(node, "list", "Show the state of each node", "--json");
  AddJsonFlag(list, SetPoolAction(list, ListNodes).use_json);

  CLI::App& add = AddCommand(node, "add", "Add a node, and write its configuration and credential",
                             "n4=10.0.3.1:7400@rack4");
  NodeArguments& add_arguments = SetPoolAction(add, AddNode, HasMajorityOfStartedNodes);
  add.add_option("NODE", add_arguments.node, "[NAME=]HOST:PORT[@RACK]")->required();
  AddDataDirectoryOption(add, add_arguments.data_directories);

  CLI::App& remove = AddCommand(
      node, "remove", "Move the replicas of a live or dead node to others, and remove it", "n1");
  NodeArguments& remove_arguments = SetPoolAction(remove, RemoveNode);
  remove.add_option("NAME", remove_arguments.node, "The node")->required();
  remove.add_flag("--accept-data-loss", remove_arguments.accept_data_loss,
                  "Give up chunks whose only copies cannot be read from the node");
  remove.add_flag("--accept-fewer-racks", remove_arguments.accept_fewer_racks,
                  "Proceed although shards would then stop with the loss of one rack");
  AddDurationOption(remove, "--timeout", remove_arguments.timeout,
                    "Stop waiting after this time; the removal continues");

  CLI::App& confirm = AddCommand(node, "confirm-disk",
                                 "State that a restarted node's disk is no restored copy, so that "
                                 "it stops waiting for a dead node",
                                 "n2");
  NodeArguments& confirm_arguments = SetPoolAction(confirm, ConfirmDisk, AcceptAnyMinority);
  confirm.add_option("NAME", confirm_arguments.node, "The node that waits")->required();
  confirm.add_flag("--accept-data-loss", confirm_arguments.accept_data_loss,
                   "Proceed although the disk is known to have been empty or damaged");
}

const CommandRegistration kNodeRegistration(AddNodeCommand);

}  // namespace
}  // namespace hivefs
