#include "cluster/target.h"

#include <absl/strings/numbers.h>
#include <fnmatch.h>

#include <filesystem>
#include <set>

#include "admin/pool_directory.h"
#include "config/paths.h"

namespace hivefs {

std::string ClusterTarget::GetName() const {
  return fmt::format("{}-{}", IsHost() ? "host" : "node", index);
}

std::string ClusterTarget::GetConfigPath() const {
  return fmt::format("{}/config/{}/{}.toml", cluster_directory, GetName(),
                     IsHost() ? "host" : "node");
}

Result<ClusterTargets> ListClusterTargets(const std::string& directory) {
  if (!PathExists(GetAdminConfigPath(directory))) {
    return MakeError(ErrorCode::kNotFound,
                     "{0} holds no cluster; create one with `hivefs cluster up {0}`", directory);
  }
  std::error_code error;
  const std::string canonical_directory = std::filesystem::canonical(directory, error);
  std::set<ClusterTarget> targets;
  for (const auto& entry : std::filesystem::directory_iterator(directory + "/config", error)) {
    const std::string name = entry.path().filename();
    ClusterTarget target{canonical_directory,
                         name.starts_with("host-") ? TargetKind::kHost : TargetKind::kNode};
    if (absl::SimpleAtoi(name.substr(name.find('-') + 1), &target.index) &&
        target.GetName() == name && PathExists(target.GetConfigPath())) {
      targets.insert(target);
    }
  }
  if (error) return Status::FromErrno(error.value(), "cannot list " + directory + "/config");
  return ClusterTargets(targets.begin(), targets.end());
}

Result<ClusterTargets> SelectClusterTargets(const std::string& directory,
                                            const std::vector<std::string>& patterns) {
  const ClusterTargets targets = HIVEFS_TRY(ListClusterTargets(directory));
  std::set<ClusterTarget> selected;
  for (const std::string& pattern : patterns) {
    bool has_match = false;
    for (const ClusterTarget& target : targets) {
      if (fnmatch(pattern.c_str(), target.GetName().c_str(), 0) != 0) continue;
      selected.insert(target);
      has_match = true;
    }
    if (!has_match) {
      return MakeError(
          ErrorCode::kNotFound,
          "no target matches {:?}; `hivefs cluster list {}` shows each node-N and host-N", pattern,
          directory);
    }
  }
  return ClusterTargets(selected.begin(), selected.end());
}

ClusterTargets FilterTargets(ClusterTargets targets, TargetKind kind) {
  std::erase_if(targets, [&](const ClusterTarget& target) { return target.kind != kind; });
  return targets;
}

}  // namespace hivefs
