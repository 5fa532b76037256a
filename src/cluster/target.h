#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace hivefs {

enum class TargetKind : uint8_t { kNode, kHost };

// One process of a local cluster, and the paths of its files.
struct ClusterTarget {
  std::string cluster_directory;  // Canonical.
  TargetKind kind = TargetKind::kNode;
  uint32_t index = 0;

  bool IsHost() const { return kind == TargetKind::kHost; }
  std::string GetName() const;
  std::string GetConfigPath() const;
  std::string GetStateDirectory() const { return cluster_directory + "/" + GetName(); }
  std::string GetFaultDirectory() const { return cluster_directory + "/faults/" + GetName(); }
  std::string GetLogPath() const { return cluster_directory + "/logs/" + GetName() + ".log"; }
  std::string GetPidPath() const { return cluster_directory + "/run/" + GetName() + ".pid"; }
  std::string GetMountPath() const { return cluster_directory + "/mnt/" + std::to_string(index); }

  auto operator<=>(const ClusterTarget&) const = default;
};

using ClusterTargets = std::vector<ClusterTarget>;

// Returns the configured nodes, then the hosts. Fails if `directory` holds no cluster.
Result<ClusterTargets> ListClusterTargets(const std::string& directory);
// Returns the targets that match any of the shell `patterns`. Fails if a pattern matches none.
Result<ClusterTargets> SelectClusterTargets(const std::string& directory,
                                            const std::vector<std::string>& patterns);
ClusterTargets FilterTargets(ClusterTargets targets, TargetKind kind);

}  // namespace hivefs
