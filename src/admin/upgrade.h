#pragma once

// The administrator's side of a rolling upgrade (docs/administration/upgrades.md).

#include <optional>
#include <string>
#include <vector>

#include "admin/hosts.h"
#include "admin/maintenance.h"

namespace hivefs {

struct NodeUpgradeStatus {
  std::string name;
  std::string program_version;
  std::optional<FeatureLevel> supported_level;  // Absent if the node has not answered.
  FeatureLevel stamped_level = kLevel0;
  std::string error;
};

struct HostUpgradeStatus {
  HostSummary summary;
  std::optional<FeatureLevel> supported_level;  // Absent if no upgraded node has its connection.

  // True for an older mount, and for a journal of an unknown release that other hosts may wait for.
  bool BlocksNewestLevel() const;
};

struct UpgradeStatus {
  FeatureLevels levels;
  std::vector<NodeUpgradeStatus> nodes;
  Result<std::vector<HostUpgradeStatus>> hosts = std::vector<HostUpgradeStatus>();
};

// Lists the nodes also while the pool is unavailable.
Task<UpgradeStatus> CollectUpgradeStatus(ShardRouter& router);

// These return the name of each node or host that holds the newest level back, with the reason.
std::vector<std::string> DescribeBlockingNodes(const std::vector<NodeUpgradeStatus>& nodes);
std::vector<std::string> DescribeBlockingHosts(const std::vector<HostUpgradeStatus>& hosts);

// CheckNodeLevel for a command. Its error also names the nodes that hold the level back.
Task<Status> RequireNodeLevel(ShardRouter& router, FeatureLevel level, std::string feature);

struct FinishUpgradeOptions {
  bool raises_host_level = false;
  bool ignores_blocking_hosts = false;
};

// Raises the levels to the newest, and returns once all nodes enforce them and no restart applies
// an earlier log entry again. A refusal changes nothing. Any other failure is safe to repeat.
Task<Status> FinishUpgrade(ShardRouter& router, FinishUpgradeOptions options,
                           StepCallback report_step);

}  // namespace hivefs
