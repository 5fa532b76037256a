#pragma once

#include <functional>
#include <string>

#include "cli/command.h"
#include "cluster/target.h"

namespace hivefs {

// Adds the subcommand `name DIRECTORY TARGET...` to `cluster`.
CLI::App& AddTargetCommand(CLI::App& cluster, const std::string& name,
                           const std::string& description, const std::string& example_arguments,
                           std::function<Status(const ClusterTargets&)> action);

// Adds power-cut, partition, disk-fault and heal.
void AddClusterFaultCommands(CLI::App& cluster);

}  // namespace hivefs
