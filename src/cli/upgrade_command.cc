#include "admin/formatting.h"
#include "admin/upgrade.h"
#include "cli/pool_command.h"
#include "cli/progress.h"

namespace hivefs {
namespace {

struct UpgradeArguments {
  std::string config_path;
  FinishUpgradeOptions options;
  bool use_json = false;
};

JsonValue ToJson(const std::optional<FeatureLevel>& level) {
  return level ? JsonValue(*level) : JsonValue();
}

std::string FormatLevel(const std::optional<FeatureLevel>& level) {
  return level ? fmt::to_string(*level) : "-";
}

std::string DescribeLevels(FeatureLevels levels) {
  return fmt::format(
      "Node level {}: nodes and administrators need hivefs {} or later.\n"
      "Host level {}: hosts need hivefs {} or later.\n",
      levels.node, GetReleaseName(levels.node), levels.host, GetReleaseName(levels.host));
}

std::string DescribeNextStep(const UpgradeStatus& status) {
  const std::string_view release = GetReleaseName(kNewestLevel);
  if (status.levels.Includes(kNewestLevels)) return "The upgrade is finished.";
  if (status.levels.node < kNewestLevel) {
    const std::vector<std::string> nodes = DescribeBlockingNodes(status.nodes);
    if (nodes.empty()) return "Run `hivefs upgrade finish`. After that, no node can be downgraded.";
    return fmt::format("Restart the nodes with hivefs {}: {}.", release, SummarizeNames(nodes));
  }
  if (!status.hosts.ok()) return "Restore the pool's availability; see `hivefs status`.";
  const std::vector<std::string> hosts = DescribeBlockingHosts(*status.hosts);
  if (hosts.empty()) return "Run `hivefs upgrade finish --hosts`.";
  return fmt::format("Mount the hosts with hivefs {}: {}.", release, SummarizeNames(hosts));
}

JsonValue ToJson(const UpgradeStatus& status) {
  JsonValue report{{"node_level", status.levels.node},
                   {"host_level", status.levels.host},
                   {"newest_level", kNewestLevel},
                   {"next_step", DescribeNextStep(status)},
                   {"nodes", JsonValue::array()},
                   {"hosts", status.hosts.ok() ? JsonValue::array() : JsonValue()},
                   {"host_error", status.hosts.status().message()}};
  for (const NodeUpgradeStatus& node : status.nodes) {
    report["nodes"].push_back({{"name", node.name},
                               {"version", node.program_version},
                               {"level", ToJson(node.supported_level)},
                               {"stamped_level", node.stamped_level},
                               {"error", node.error}});
  }
  if (!status.hosts.ok()) return report;
  for (const HostUpgradeStatus& host : *status.hosts) {
    report["hosts"].push_back({{"name", EscapeName(host.summary.name)},
                               {"journal", FormatJournalId(host.summary.journal)},
                               {"state", host.summary.GetStateName()},
                               {"level", ToJson(host.supported_level)},
                               {"blocks_newest_level", host.BlocksNewestLevel()}});
  }
  return report;
}

std::string FormatMembers(const UpgradeStatus& status) {
  std::vector<TableRow> nodes{{"NODE", "VERSION", "LEVEL", "DISK STAMP"}};
  for (const NodeUpgradeStatus& node : status.nodes) {
    nodes.push_back(node.supported_level ? TableRow{node.name, node.program_version,
                                                    FormatLevel(node.supported_level),
                                                    FormatLevel(node.stamped_level)}
                                         : TableRow{node.name, "no answer", "-", "-"});
  }
  if (!status.hosts.ok()) {
    return fmt::format("{}\nCannot list the hosts: {}\n", FormatTable(nodes),
                       status.hosts.status().message());
  }
  std::vector<TableRow> hosts{{"HOST", "JOURNAL", "STATE", "LEVEL"}};
  for (const HostUpgradeStatus& host : *status.hosts) {
    hosts.push_back({EscapeName(host.summary.name), FormatJournalId(host.summary.journal),
                     std::string(host.summary.GetStateName()), FormatLevel(host.supported_level)});
  }
  return fmt::format("{}\n{}", FormatTable(nodes), FormatTable(hosts));
}

Task<Status> PrintUpgradeStatus(ShardRouter& router, const UpgradeArguments& arguments) {
  const UpgradeStatus status = co_await CollectUpgradeStatus(router);
  if (arguments.use_json) {
    fmt::print("{}", FormatJson(ToJson(status)));
  } else {
    fmt::print("{}\n{}\n{}\n", DescribeLevels(status.levels), FormatMembers(status),
               DescribeNextStep(status));
  }
  co_return Status();
}

Task<Status> RunUpgradeFinish(ShardRouter& router, const UpgradeArguments& arguments) {
  HIVEFS_CO_TRY(co_await RunWithProgress(router, std::nullopt, [&](StepCallback report_step) {
    return FinishUpgrade(router, arguments.options, std::move(report_step));
  }));
  const FeatureLevels levels = router.GetShardMap()->GetLevels();
  fmt::print("{}", arguments.use_json
                       ? FormatJson({{"node_level", levels.node}, {"host_level", levels.host}})
                       : DescribeLevels(levels));
  co_return Status();
}

void AddUpgradeCommand(CLI::App& program) {
  CLI::App& upgrade = AddCommand(program, "upgrade", "Show and finish a rolling upgrade", "status");
  upgrade.require_subcommand(1);

  CLI::App& status =
      AddCommand(upgrade, "status",
                 "Show the pool's feature levels, and those of each node and host", "--json");
  AddJsonFlag(status, SetPoolAction(status, PrintUpgradeStatus).use_json);

  CLI::App& finish = AddCommand(
      upgrade, "finish",
      "Enable this release's formats, and refuse earlier nodes and administrators permanently",
      "--hosts");
  UpgradeArguments& arguments = SetPoolAction(finish, RunUpgradeFinish);
  CLI::Option* hosts = finish.add_flag("--hosts", arguments.options.raises_host_level,
                                       "Also refuse the mounts of earlier releases");
  finish
      .add_flag(
          "--force", arguments.options.ignores_blocking_hosts,
          "Proceed although such mounts exist; their calls fail or wait until they are upgraded")
      ->needs(hosts);
  AddJsonFlag(finish, arguments.use_json);
}

const CommandRegistration kUpgradeRegistration(AddUpgradeCommand);

}  // namespace
}  // namespace hivefs
