#include "cli/cluster_fault_commands.h"

#include <CLI/CLI.hpp>
#include <random>

#include "admin/formatting.h"
#include "base/mutex.h"
#include "cli/options.h"
#include "cluster/process_control.h"
#include "config/config.h"
#include "fault/fault_control.h"

namespace hivefs {
namespace {

Status CheckFaultInjection(const ClusterTargets& targets) {
  for (const ClusterTarget& target : targets) {
    if (!HIVEFS_TRY(LoadConfig(target.GetConfigPath())).fault_directory.empty()) continue;
    return MakeError(ErrorCode::kFailedPrecondition,
                     "{0} runs without fault injection; run `hivefs cluster down {1}`, then "
                     "`hivefs cluster up {1} --fault-injection`",
                     target.GetName(), target.cluster_directory);
  }
  return {};
}

Status UpdateFaultSettings(
    const ClusterTargets& targets,
    const std::function<void(const ClusterTarget&, FaultSettings&)>& update) {
  HIVEFS_TRY(CheckFaultInjection(targets));
  return ForEachTarget(targets, [&](const ClusterTarget& target) {
    FaultSettings settings = HIVEFS_TRY(ReadFaultSettings(target.GetFaultDirectory()));
    update(target, settings);
    return WriteFaultSettings(target.GetFaultDirectory(), settings);
  });
}

// A target's seed does not depend on which other targets are named.
uint64_t DeriveSeed(uint64_t seed, const ClusterTarget& target) {
  return seed ^ (uint64_t{target.index} << 41) ^ (target.IsHost() ? uint64_t{1} << 40 : 0);
}

struct PowerCutArguments {
  uint64_t seed = std::random_device()();
  bool use_json = false;
};

Status CutPower(const ClusterTargets& targets, const PowerCutArguments& arguments) {
  HIVEFS_TRY(CheckFaultInjection(targets));
  HIVEFS_TRY(KillTargets(targets));
  Mutex mutex;
  std::map<ClusterTarget, PowerLossReport> reports;
  HIVEFS_TRY(ForEachTarget(targets, [&](const ClusterTarget& target) {
    const PowerLossReport report =
        HIVEFS_TRY(ApplyPowerLoss(target.GetFaultDirectory(), DeriveSeed(arguments.seed, target)));
    const MutexLock lock(mutex);
    reports[target] = report;
    return Status();
  }));

  JsonValue json{{"seed", arguments.seed}};
  std::string text = fmt::format("seed {}\n", arguments.seed);
  for (const auto& [target, report] : reports) {
    json["targets"][target.GetName()] = {
        {"kept_sector_count", report.kept_sector_count},
        {"dropped_sector_count", report.dropped_sector_count},
        {"torn_sector_count", report.torn_sector_count},
        {"undone_size_change_count", report.undone_size_change_count},
        {"undone_directory_operation_count", report.undone_directory_operation_count}};
    text += fmt::format(
        "{}: unsynced sectors: {} kept, {} dropped, {} torn; undone: {} size changes, {} directory "
        "operations\n",
        target.GetName(), report.kept_sector_count, report.dropped_sector_count,
        report.torn_sector_count, report.undone_size_change_count,
        report.undone_directory_operation_count);
  }
  fmt::print("{}", arguments.use_json ? FormatJson(json) : text);
  return {};
}

void AddPowerCutCommand(CLI::App& cluster) {
  const auto arguments = std::make_shared<PowerCutArguments>();
  CLI::App& command = AddTargetCommand(
      cluster, "power-cut", "Kill the targets, then discard and tear their unsynced writes",
      "host-0 'node-*' --seed 7",
      [arguments](const ClusterTargets& targets) { return CutPower(targets, *arguments); });
  command.add_option("--seed", arguments->seed, "Selects the damage (default: random)");
  AddJsonFlag(command, arguments->use_json);
}

struct PartitionArguments {
  std::vector<std::string> peer_patterns;
  std::string one_way_direction;
  uint32_t delay_ms = 0;
  std::optional<uint64_t> bytes_per_second;
};

Status PartitionTargets(const ClusterTargets& targets, const PartitionArguments& arguments) {
  const bool is_cut = arguments.delay_ms == 0 && !arguments.bytes_per_second;
  const std::string& direction = arguments.one_way_direction;
  LinkFault fault{.peer_name = "*",
                  .drop_outgoing = direction.empty() ? is_cut : direction == "outgoing",
                  .drop_incoming = direction.empty() ? is_cut : direction == "incoming",
                  .delay_ms = arguments.delay_ms,
                  .bytes_per_second = arguments.bytes_per_second.value_or(0)};
  std::vector<LinkFault> faults;
  for (const ClusterTarget& peer : HIVEFS_TRY(
           SelectClusterTargets(targets.front().cluster_directory, arguments.peer_patterns))) {
    fault.peer_name = peer.GetName();
    faults.push_back(fault);
  }
  if (faults.empty()) faults.push_back(fault);
  return UpdateFaultSettings(targets, [&](const ClusterTarget&, FaultSettings& settings) {
    for (const LinkFault& added : faults) {
      std::erase_if(settings.links,
                    [&](const LinkFault& link) { return link.peer_name == added.peer_name; });
      settings.links.insert(settings.links.begin(), added);
    }
  });
}

void AddPartitionCommand(CLI::App& cluster) {
  const auto arguments = std::make_shared<PartitionArguments>();
  CLI::App& command = AddTargetCommand(
      cluster, "partition", "Silently cut the targets off from all others, or slow their links",
      "host-0",
      [arguments](const ClusterTargets& targets) { return PartitionTargets(targets, *arguments); });
  command.add_option("--peer", arguments->peer_patterns, "Affect only the links to this target")
      ->type_name("TARGET")
      ->allow_extra_args(false);
  command
      .add_option("--one-way", arguments->one_way_direction,
                  "Cut only what the targets send, or only what they receive")
      ->check(CLI::IsMember({"outgoing", "incoming"}));
  command.add_option("--delay-ms", arguments->delay_ms, "Delay each direction instead of cutting");
  AddSizeOption(command, "--rate", arguments->bytes_per_second,
                "Limit each direction to this many bytes per second instead of cutting");
}

void AddDiskFaultCommand(CLI::App& cluster) {
  struct Arguments {
    DiskFaults faults;
    std::optional<uint64_t> capacity_bytes;
    std::optional<uint64_t> written_bytes_per_second;
    uint64_t seed = 0;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto update = [arguments](const ClusterTarget& target, FaultSettings& settings) {
    settings.disk = arguments->faults;
    settings.disk.capacity_bytes = arguments->capacity_bytes.value_or(0);
    settings.disk.written_bytes_per_second = arguments->written_bytes_per_second.value_or(0);
    settings.disk.data_directory = target.GetStateDirectory();
    settings.seed = DeriveSeed(arguments->seed, target);
  };
  CLI::App& command = AddTargetCommand(
      cluster, "disk-fault", "Replace the disk faults of the targets", "node-1 --bit-flip 0.01",
      [update](const ClusterTargets& targets) { return UpdateFaultSettings(targets, update); });
  const auto add_probability = [&](const char* name, double& probability, const char* event) {
    command.add_option(name, probability, fmt::format("Probability that {}", event))
        ->check(CLI::Range(0.0, 1.0));
  };
  DiskFaults& faults = arguments->faults;
  add_probability("--read-error", faults.read_error_probability, "a read fails with EIO");
  add_probability("--write-error", faults.write_error_probability, "a write fails with EIO");
  add_probability("--sync-error", faults.sync_error_probability, "a sync fails with EIO");
  add_probability("--no-space", faults.no_space_probability, "a write fails with ENOSPC");
  add_probability("--bit-flip", faults.bit_flip_probability, "a write stores one inverted bit");
  command.add_option("--path", faults.path_substring, "Affect only paths that contain this text");
  AddSizeOption(command, "--capacity", arguments->capacity_bytes, "The apparent size of the disk");
  AddSizeOption(command, "--write-rate", arguments->written_bytes_per_second,
                "The bytes that the disk writes in a second");
  command.add_option("--seed", arguments->seed, "Selects the affected operations");
}

Status HealTargets(const ClusterTargets& targets) {
  return UpdateFaultSettings(
      targets, [](const ClusterTarget&, FaultSettings& settings) { settings.links.clear(); });
}

}  // namespace

CLI::App& AddTargetCommand(CLI::App& cluster, const std::string& name,
                           const std::string& description, const std::string& example_arguments,
                           std::function<Status(const ClusterTargets&)> action) {
  struct Arguments {
    std::string directory;
    std::vector<std::string> patterns;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = AddCommand(cluster, name, description, "/tmp/hive " + example_arguments);
  command.add_option("DIRECTORY", arguments->directory, "The cluster's directory")->required();
  command.add_option("TARGET", arguments->patterns, "node-N, host-N or a pattern such as 'host-*'")
      ->required();
  SetAction(command, [arguments, action = std::move(action)] {
    return action(HIVEFS_TRY(SelectClusterTargets(arguments->directory, arguments->patterns)));
  });
  return command;
}

void AddClusterFaultCommands(CLI::App& cluster) {
  AddPowerCutCommand(cluster);
  AddPartitionCommand(cluster);
  AddTargetCommand(cluster, "heal", "Undo `partition` for the targets", "host-0", HealTargets);
  AddDiskFaultCommand(cluster);
}

}  // namespace hivefs
