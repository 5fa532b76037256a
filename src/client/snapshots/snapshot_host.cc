#include "client/snapshots/snapshot_host.h"

#include <cerrno>
#include <filesystem>

#include "async/wait.h"
#include "client/recovery/pool_growth.h"
#include "protocol/snapshot_reads.h"
#include "transfer/inode_paths.h"

namespace hivefs {

Task<Result<std::unique_ptr<SnapshotHost>>> SnapshotHost::Start(Environment& environment,
                                                                FilesystemOptions options,
                                                                std::string name,
                                                                std::string subdirectory) {
  HIVEFS_CO_TRY(ValidateSnapshotName(name));
  std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::Create(environment);
  std::unique_ptr<ShardRouter> router = HIVEFS_CO_TRY(co_await ShardRouter::Connect(
      *endpoint, options.node_addresses, GetTime() + options.connect_timeout));
  HIVEFS_CO_TRY(
      co_await WaitForLastNodeId(*router, options.last_node_ids[router->GetShardMap()->pool],
                                 options.node_addresses, GetTime() + options.connect_timeout));
  HIVEFS_CO_TRY(CheckSnapshotLevels(*router->GetShardMap()));
  auto host =
      std::make_unique<SnapshotHost>(environment, options, std::move(endpoint), std::move(router));
  const std::optional<Status> status =
      co_await AwaitFor(options.connect_timeout, host->SelectRoot(name, std::move(subdirectory)));
  if (!status) {
    co_return MakeError(ErrorCode::kTimeout,
                        "the pool did not return snapshot {} within --connect-timeout; see "
                        "`hivefs status`",
                        name);
  }
  HIVEFS_CO_TRY(*status);
  co_return host;
}

SnapshotHost::SnapshotHost(Environment& environment, const FilesystemOptions& options,
                           std::unique_ptr<RpcEndpoint> endpoint,
                           std::unique_ptr<ShardRouter> router)
    : endpoint_(std::move(endpoint)),
      router_(std::move(router)),
      chunks_(environment, *router_, options.memory_bytes / 3, options.disk_cache),
      reader_(*router_, chunks_, registry_, options.memory_bytes / 2) {}

Task<Status> SnapshotHost::SelectRoot(std::string name, std::string subdirectory) {
  const std::filesystem::path path = (std::filesystem::path("/") / subdirectory).lexically_normal();
  // A snapshot of one project is found through the live path of the project's root. It omits nested
  // projects, so the innermost project that has `name` is selected.
  std::filesystem::path root_path;
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    if (component.empty()) continue;
    prefix /= component;
    ProjectId project;
    if (prefix != "/") {
      const Result<Inode> live = co_await LookupPath(*router_, prefix, kNoDeadline);
      if (live.status().ToErrno() == ENOENT || live.status().ToErrno() == ENOTDIR) break;
      HIVEFS_CO_TRY(live.status().WithContext(prefix.native()));
      if (!live->IsProjectRoot()) continue;
      project = live->GetProject();
    }
    const auto names = HIVEFS_CO_TRY(co_await reader_.ListSnapshots(project));
    const auto found = std::ranges::find(names.snapshots, name, &NamedSnapshot::name);
    if (found == names.snapshots.end()) continue;
    snapshot_ = found->id;
    root_ = GetProjectRoot(project);
    root_path = prefix;
    if (project == kRootProject) break;
  }
  if (!snapshot_.number) {
    co_return MakeError(ErrorCode::kNotFound,
                        "snapshot {:?} does not exist; `hivefs snapshot list` shows the names, and "
                        "that of a project needs a --subdirectory in the project",
                        name);
  }
  for (const std::filesystem::path& component : path.lexically_relative(root_path)) {
    if (component.empty() || component == ".") continue;
    const auto child = HIVEFS_CO_TRY(co_await reader_.Lookup(snapshot_, root_, component));
    if (!child || !child->IsDirectory()) {
      co_return MakeError(ErrorCode::kNotFound, "snapshot {} has no directory {:?}: {:?} is {}",
                          name, path.native(), component.native(),
                          child ? "a file or a symlink" : "absent");
    }
    if (IsOmittedProjectRoot(*child)) {
      co_return MakeError(ErrorCode::kNotFound,
                          "snapshot {} omits {:?}, because {:?} is the root of a {} project; mount "
                          "one of that project's own snapshots",
                          name, path.native(), component.native(),
                          snapshot_.project == kRootProject ? "scratch" : "nested");
    }
    root_ = child->id;
  }
  co_return (co_await reader_.GetInode(snapshot_, root_)).status();
}

HostStatus SnapshotHost::GetHostStatus() const {
  return {.read_bytes = registry_.read_bytes,
          .downloaded_bytes = chunks_.GetDownloadedBytes(),
          .operation_count = operation_count,
          .is_read_only = true,
          .pool = router_->GetShardMap()->pool,
          .is_snapshot_mount = true};
}

}  // namespace hivefs
