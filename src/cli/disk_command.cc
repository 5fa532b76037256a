#include "admin/formatting.h"
#include "admin/pool_status.h"
#include "admin/upgrade.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "config/paths.h"
#include "config/quantity.h"
#include "protocol/disk_admin.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kDrainPollInterval = 250ms;

struct DiskArguments {
  std::string config_path;
  std::string node;
  std::string path;
  std::optional<Duration> timeout;
  bool cancels = false;
  bool use_json = false;
};

std::string_view GetDiskStateName(const DiskReport& disk, bool is_first) {
  if (disk.state == DiskState::kDraining && is_first && disk.container_count == 0)
    return "metadata";
  constexpr std::array kNames{"active", "draining", "removed", "failed"};
  return kNames.at(static_cast<size_t>(disk.state));
}

template <typename Request>
Task<Result<typename Request::Reply>> CallDiskService(ShardRouter& router, NodeInfo node,
                                                      Request request) {
  request.node = node.id;
  auto reply = co_await CallNode(router.GetEndpoint(), node, request, GetTime() + kCommandTimeout);
  if (!reply.ok()) co_return reply.status().WithContext(node.name);
  co_return reply;
}

// The node that supplied the router's map may not have the newest one.
Task<Result<std::vector<NodeInfo>>> SelectNodes(ShardRouter& router, std::string name) {
  const PoolStatus status = co_await CollectNodeReports(router);
  if (name.empty()) co_return status.map.nodes;
  co_return std::vector(1, *HIVEFS_CO_TRY(status.map.GetNodeByName(name)));
}

Task<Status> ListDisks(ShardRouter& router, const DiskArguments& arguments) {
  const std::vector<NodeInfo> nodes = HIVEFS_CO_TRY(co_await SelectNodes(router, arguments.node));
  std::vector<Task<Result<ListDisksReply>>> calls;
  calls.reserve(nodes.size());
  for (const NodeInfo& node : nodes)
    calls.push_back(CallDiskService(router, node, ListDisksRequest{}));
  const std::vector<Result<ListDisksReply>> replies = co_await AwaitAll(std::move(calls));
  std::vector<TableRow> rows{{"NODE", "PATH", "STATE", "SIZE", "FREE", "CONTAINERS", "LIVE"}};
  JsonValue disks = JsonValue::array();
  Status error;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!replies[index].ok()) {
      error = replies[index].status();
      continue;
    }
    for (const DiskReport& disk : replies[index]->disks) {
      const std::string state(GetDiskStateName(disk, &disk == replies[index]->disks.data()));
      rows.push_back({nodes[index].name, EscapeName(disk.path), state, FormatSize(disk.total_bytes),
                      FormatSize(disk.free_bytes), FormatSize(disk.container_bytes),
                      FormatSize(disk.live_bytes)});
      disks.push_back({{"node", nodes[index].name},
                       {"path", EscapeName(disk.path)},
                       {"state", state},
                       {"total_bytes", disk.total_bytes},
                       {"free_bytes", disk.free_bytes},
                       {"container_bytes", disk.container_bytes},
                       {"live_bytes", disk.live_bytes}});
    }
  }
  fmt::print("{}", arguments.use_json ? FormatJson({{"disks", disks}}) : FormatTable(rows));
  co_return error;
}

Result<std::string> NormalizeDiskPath(const std::string& text) {
  if (text.starts_with('/')) return GetAbsolutePath(text);
  return MakeError(ErrorCode::kInvalidArgument, "the path {:?} must be absolute, as on the node",
                   text);
}

Task<Result<NodeInfo>> SelectChangedNode(ShardRouter& router, std::string name) {
  HIVEFS_CO_TRY(co_await RequireNodeLevel(router, kLevel1, "a change of disks"));
  const PoolStatus status = co_await CollectNodeReports(router);
  co_return *HIVEFS_CO_TRY(status.map.GetNodeByName(name));
}

Task<Status> AddDisk(ShardRouter& router, const DiskArguments& arguments) {
  const std::string path = HIVEFS_CO_TRY(NormalizeDiskPath(arguments.path));
  const NodeInfo node = HIVEFS_CO_TRY(co_await SelectChangedNode(router, arguments.node));
  const AddDiskReply reply =
      HIVEFS_CO_TRY(co_await CallDiskService(router, node, AddDiskRequest{.path = path}));
  if (reply.needs_restart) {
    fmt::print("{} has chunks of {}, so restart that node to use it.\n", EscapeName(path),
               node.name);
  } else {
    fmt::print("{} now uses {}.\n", node.name, EscapeName(path));
  }
  co_return Status();
}

// Returns whether the disk is the first, which the node keeps.
Task<Result<bool>> WaitForDrain(ShardRouter& router, NodeInfo node, std::string path,
                                StepCallback report_step) {
  const TimePoint start_time = GetTime();
  std::optional<uint64_t> initial_bytes;
  for (;; co_await SleepFor(kDrainPollInterval)) {
    const Result<ListDisksReply> reply = co_await CallDiskService(router, node, ListDisksRequest{});
    if (IsRetryableCallError(reply.status()) || reply.status().code() == ErrorCode::kTimeout) {
      report_step("waiting for " + node.name);
      continue;
    }
    HIVEFS_CO_TRY(reply.status());
    const auto disk = std::ranges::find(reply->disks, path, &DiskReport::path);
    if (disk == reply->disks.end()) co_return false;
    if (disk->state != DiskState::kDraining) {
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "the drain has ended, because {} is now {}", EscapeName(path),
                          GetDiskStateName(*disk, false));
    }
    if (disk == reply->disks.begin() && disk->container_count == 0) co_return true;
    initial_bytes = std::max(initial_bytes.value_or(0), disk->live_bytes);
    MoveForecast forecast{.remaining_bytes = disk->live_bytes};
    if (const uint64_t moved_bytes = *initial_bytes - disk->live_bytes; moved_bytes != 0) {
      forecast.remaining_time = std::chrono::ceil<std::chrono::seconds>(
          (GetTime() - start_time) *
          (static_cast<double>(disk->live_bytes) / static_cast<double>(moved_bytes)));
    }
    report_step(
        fmt::format("draining {} containers{}", disk->container_count, DescribeForecast(forecast)));
  }
}

Task<Status> DrainDisk(ShardRouter& router, const DiskArguments& arguments) {
  const std::string path = HIVEFS_CO_TRY(NormalizeDiskPath(arguments.path));
  const NodeInfo node = HIVEFS_CO_TRY(co_await SelectChangedNode(router, arguments.node));
  HIVEFS_CO_TRY(co_await CallDiskService(
      router, node, DrainDiskRequest{.path = path, .cancels = arguments.cancels}));
  if (arguments.cancels) {
    fmt::print("{} is no longer draining {}.\n", node.name, EscapeName(path));
    co_return Status();
  }
  bool is_first = false;
  const auto wait = [&](StepCallback report_step) -> Task<Status> {
    is_first = HIVEFS_CO_TRY(co_await WaitForDrain(router, node, path, std::move(report_step)));
    co_return Status();
  };
  HIVEFS_CO_TRY(co_await RunWithProgress(router, arguments.timeout, wait));
  if (is_first) {
    fmt::print("{} has no chunks left. {} still needs it for its metadata.\n", EscapeName(path),
               node.name);
  } else {
    fmt::print("{} no longer needs {}.\n", node.name, EscapeName(path));
  }
  co_return Status();
}

void AddDiskOperands(CLI::App& command, DiskArguments& arguments) {
  command.add_option("NODE", arguments.node, "The node")->required();
  command
      .add_option("PATH", arguments.path, "The data directory, as an absolute path on that node")
      ->required();
}

void AddDiskCommand(CLI::App& program) {
  CLI::App& disk = AddCommand(program, "disk", "Manage the disks of running nodes", "list");
  disk.require_subcommand(1);

  CLI::App& list = AddCommand(disk, "list", "Show the state and the use of each disk", "n1");
  DiskArguments& list_arguments = SetPoolAction(list, ListDisks);
  list.add_option("NODE", list_arguments.node, "The node (default: all)");
  AddJsonFlag(list, list_arguments.use_json);

  CLI::App& add = AddCommand(disk, "add",
                             "Use an existing directory as a further disk, or replace a failed one",
                             "n1 /mnt/nvme3");
  AddDiskOperands(add, SetPoolAction(add, AddDisk));

  CLI::App& drain = AddCommand(
      disk, "drain", "Move the chunks of a disk to the node's other disks, and stop using it",
      "n1 /mnt/nvme2");
  DiskArguments& drain_arguments = SetPoolAction(drain, DrainDisk);
  AddDiskOperands(drain, drain_arguments);
  drain.add_flag("--cancel", drain_arguments.cancels, "End the drain, and use the disk again");
  AddDurationOption(drain, "--timeout", drain_arguments.timeout,
                    "Stop waiting after this time; the drain continues");
}

const CommandRegistration kDiskRegistration(AddDiskCommand);

}  // namespace
}  // namespace hivefs
