#include "admin/pool_directory.h"
#include "admin/pool_warnings.h"
#include "admin/status_output.h"
#include "cli/pool_command.h"

namespace hivefs {
namespace {

struct StatusArguments {
  std::string config_path;
  bool use_json = false;
  bool requires_health = false;
  bool requires_safe_stop = false;
};

Status PrintStatus(const StatusArguments& arguments) {
  PoolStatus status;
  // The command must describe an outage, so it needs no majority, and reports a missing one.
  Status minority_error;
  const auto collect_status = [&](Environment&, ShardRouter& router) -> Task<Status> {
    // It is read first, so that a concurrent `node add` is no restore.
    const std::optional<ShardMap> seed =
        FindLatestSeedMap(HIVEFS_CO_TRY(LoadConfig(arguments.config_path)));
    status = co_await CollectPoolStatus(router);
    if (seed && seed->pool == status.map.pool && seed->last_node_id > status.map.last_node_id) {
      const PoolWarning warning = DescribeRestoreBeforeGrowth("the pool directory");
      if (std::ranges::count(status.warnings, warning.code, &PoolWarning::code) == 0)
        status.warnings.insert(status.warnings.begin(), warning);
      status.health = warning.health;
    }
    co_return Status();
  };
  const Status connected =
      RunWithPool(arguments.config_path, collect_status, kPoolConnectTimeout, &minority_error);
  if (!minority_error.ok()) {
    status.health = std::max(status.health, PoolHealth::kDegraded);
    status.warnings.push_back({"minority_answered", PoolHealth::kDegraded, minority_error.message(),
                               "Until then no new host can mount with this list, and other "
                               "commands need --allow-minority."});
  }
  if (connected.code() == ErrorCode::kUnavailable && arguments.use_json) {
    status.health = PoolHealth::kUnavailable;
    status.warnings = {
        {"pool_unreachable", status.health, connected.message(), "Start the nodes."}};
    fmt::print("{}", FormatJson(ConvertStatusToJson(status)));
  }
  HIVEFS_TRY(connected);
  fmt::print("{}", arguments.use_json ? FormatJson(ConvertStatusToJson(status))
                                      : FormatPoolStatus(status));
  if (arguments.requires_safe_stop && !CanStopNode(status)) {
    return {ErrorCode::kUnavailable, "it is not safe to stop a node; follow the warnings"};
  }
  if (!arguments.requires_health || status.health == PoolHealth::kOk) return {};
  return MakeError(ErrorCode::kUnavailable, "the pool is {}; follow the warnings",
                   GetHealthName(status.health));
}

void AddStatusCommand(CLI::App& program) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command =
      AddCommand(program, "status", "Show health, space and activity", "--config pool/admin.toml");
  AddConfigOption(command, arguments->config_path);
  AddJsonFlag(command, arguments->use_json);
  command.add_flag("--check", arguments->requires_health, "Exit with status 1 unless health is ok");
  command.add_flag("--check-stop", arguments->requires_safe_stop,
                   "Exit with status 1 unless it is safe to stop one node");
  SetAction(command, [arguments] { return PrintStatus(*arguments); });
}

const CommandRegistration kStatusRegistration(AddStatusCommand);

}  // namespace
}  // namespace hivefs
