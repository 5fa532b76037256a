#include "admin/projects.h"

#include <absl/strings/numbers.h>

#include <cerrno>
#include <filesystem>

#include "admin/formatting.h"
#include "admin/upgrade.h"
#include "protocol/metadata_admin.h"
#include "protocol/snapshot_catalog.h"
#include "transfer/inode_paths.h"

namespace hivefs {
namespace {

// An interrupted creation, or a loss of the control group's entries, leaves a root without a name.
constexpr std::string_view kUnnamedPrefix = "unnamed-";

ShardId GetInodeShard(ShardRouter& router, InodeId inode) {
  return router.GetShardMap()->GetMetadataShard(inode).id;
}

// Returns nullopt if the root is removed.
Task<Result<std::optional<Inode>>> FindProjectRoot(ShardRouter& router, ProjectId project,
                                                   TimePoint deadline) {
  const InodeId root = GetProjectRoot(project);
  const InspectInodesRequest request{{root}};
  const InspectInodesReply reply =
      HIVEFS_CO_TRY(co_await router.Call(GetInodeShard(router, root), request, deadline));
  if (reply.inodes.empty() || !reply.inodes.front().IsProjectRoot() ||
      reply.inodes.front().attributes.link_count == 0) {
    co_return std::nullopt;
  }
  co_return reply.inodes.front();
}

// Sets the parent of `addition`, and checks that the control leader would accept it.
Task<Status> CheckAdditionIn(ShardRouter& router, InodeId directory, AddProjectRequest& addition,
                             TimePoint deadline) {
  const InspectInodesRequest request{{directory}};
  const InspectInodesReply reply =
      HIVEFS_CO_TRY(co_await router.Call(GetInodeShard(router, directory), request, deadline));
  if (reply.inodes.empty()) co_return Status::FromErrno(ENOENT);
  addition.parent = reply.inodes.front().GetProject();
  AddProjectRequest check = addition;
  check.is_check_only = true;
  co_return (co_await router.Call(kControlShard, check, deadline)).status();
}

Task<Result<ProjectId>> CreateProjectRoot(ShardRouter& router, std::string path,
                                          AddProjectRequest& addition, TimePoint deadline) {
  std::vector<std::string> names;
  for (const auto& name : std::filesystem::path("/" + path).lexically_normal().relative_path()) {
    if (!name.empty()) names.push_back(name);
  }
  if (names.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the pool's root cannot be a project; choose a directory below it");
  }
  for (const std::string& name : names) {
    if (name.size() > kMaxNameLength) co_return Status::FromErrno(ENAMETOOLONG);
    if (name == ".snapshots")
      co_return MakeError(ErrorCode::kInvalidArgument, "the name .snapshots is reserved");
  }
  InodeId directory = kRootInode;
  for (const std::string& name : names) {
    const CreateProjectDirectoryRequest request{directory, name, &name == &names.back()};
    if (request.is_project_root)
      HIVEFS_CO_TRY(co_await CheckAdditionIn(router, directory, addition, deadline));
    const Result<InodeId> created =
        co_await router.Call(GetInodeShard(router, directory), request, deadline);
    if (created.status().ToErrno() == ENOTEMPTY) {
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "the directory is not empty, and existing files cannot change their "
                          "project. Rename the directory, create the project, and `mv` the files "
                          "into it, which copies no file data");
    }
    directory = HIVEFS_CO_TRY(created);
  }
  co_return ProjectId{directory.value};
}

}  // namespace

Task<Status> RequireProjectLevels(ShardRouter& router, std::string feature) {
  HIVEFS_CO_TRY(co_await RequireNodeLevel(router, kLevel1, feature));
  if (CheckProjectLevels(*router.GetShardMap(), feature).ok()) co_return Status();
  const UpgradeStatus upgrade = co_await CollectUpgradeStatus(router);
  Status status = CheckProjectLevels(*router.GetShardMap(), feature);
  if (status.ok() || !upgrade.hosts.ok()) co_return status;
  const std::vector<std::string> hosts = DescribeBlockingHosts(*upgrade.hosts);
  if (hosts.empty()) co_return status;
  co_return MakeError(status.code(), "{}. These hosts hold the level back:\n  {}", status.message(),
                      fmt::join(hosts, "\n  "));
}

Task<Result<ProjectInfo>> CreateProject(ShardRouter& router, std::string name, std::string path,
                                        ProjectChange settings, TimePoint deadline) {
  HIVEFS_CO_TRY(ValidateObjectName("project", name));
  if (name.starts_with(kUnnamedPrefix)) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "project names that begin with {} are reserved", kUnnamedPrefix);
  }
  const FindProjectReply known =
      HIVEFS_CO_TRY(co_await router.Call(kControlShard, FindProjectRequest{name}, deadline));
  if (known.project)
    co_return MakeError(ErrorCode::kAlreadyExists, "project {} already exists", name);
  HIVEFS_CO_TRY(CheckProjectCount(known.project_count));
  AddProjectRequest request{.name = std::move(name), .settings = settings};
  const Result<ProjectId> project = co_await CreateProjectRoot(router, path, request, deadline);
  HIVEFS_CO_TRY(project.status().WithContext(EscapeName(path)));
  request.project = *project;
  Result<ProjectInfo> added = co_await router.Call(kControlShard, request, deadline);
  HIVEFS_CO_TRY(added.status().WithContext(EscapeName(path)));
  co_return added;
}

Task<Result<ProjectInfo>> GetProjectByName(ShardRouter& router, std::string name,
                                           TimePoint deadline) {
  const FindProjectReply known =
      HIVEFS_CO_TRY(co_await router.Call(kControlShard, FindProjectRequest{name}, deadline));
  if (known.project) co_return *known.project;
  ProjectId id;
  if (name.starts_with(kUnnamedPrefix) &&
      absl::SimpleAtoi(name.substr(kUnnamedPrefix.size()), &id.value)) {
    const auto root = HIVEFS_CO_TRY(co_await FindProjectRoot(router, id, deadline));
    if (root) co_return ProjectInfo{id, name};
  }
  co_return MakeError(ErrorCode::kNotFound,
                      "project {:?} does not exist; `hivefs project list` shows the names", name);
}

Task<Status> RemoveProject(ShardRouter& router, ProjectInfo project, TimePoint deadline) {
  const ListSnapshotsReply listed = HIVEFS_CO_TRY(
      co_await router.Call(kControlShard, ListSnapshotsRequest{project.id}, deadline));
  for (const SnapshotInfo& snapshot : listed.snapshots) {
    if (snapshot.state == SnapshotState::kDeleting) continue;
    co_return MakeError(
        ErrorCode::kFailedPrecondition,
        "project {0} has snapshots; first run `hivefs snapshot remove {1} --project {0}`",
        project.name, snapshot.name);
  }
  while (true) {
    const auto root = HIVEFS_CO_TRY(co_await FindProjectRoot(router, project.id, deadline));
    if (!root) break;
    const RemoveProjectRootRequest request{root->parent, root->name, project.id};
    const Status status =
        (co_await router.Call(GetInodeShard(router, root->parent), request, deadline)).status();
    if (status.ToErrno() == ENOTEMPTY) {
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "project {} is not empty; first remove its files and nested projects, or "
                          "move the files elsewhere",
                          project.name);
    }
    // The root has been renamed meanwhile, or an unanswered attempt has removed it.
    if ((status.ToErrno() != ESTALE && status.ToErrno() != ENOENT) || GetTime() >= deadline)
      HIVEFS_CO_TRY(status);
  }
  co_return (co_await router.Call(kControlShard, EraseProjectRequest{project.id}, deadline))
      .status();
}

Task<Result<ProjectList>> ListProjects(ShardRouter& router, TimePoint deadline) {
  if (!CheckProjectLevels(*router.GetShardMap()).ok()) co_return ProjectList{{}, true};
  ListProjectsReply reply =
      HIVEFS_CO_TRY(co_await router.Call(kControlShard, ListProjectsRequest{}, deadline));
  std::vector<InodeId> roots;
  roots.reserve(reply.projects.size());
  for (const ProjectReport& project : reply.projects)
    roots.push_back(GetProjectRoot(project.info.id));
  std::map<InodeId, InodePath> paths = co_await FindInodePaths(router, roots, deadline);
  ProjectList list{.is_usage_current = reply.is_usage_current};
  for (ProjectReport& project : reply.projects) {
    const InodePath& path = paths[GetProjectRoot(project.info.id)];
    const bool has_root =
        !path.is_orphan && !path.text.ends_with(fmt::format("<inode {}>", project.info.id));
    if (project.info.name.empty()) {
      if (!has_root) continue;  // A host still has a file of a removed project open.
      project.info.name = fmt::format("{}{}", kUnnamedPrefix, project.info.id);
    }
    list.projects.push_back({std::move(project), has_root ? path.text : ""});
  }
  std::ranges::sort(list.projects, {},
                    [](const ListedProject& project) { return project.report.info.name; });
  co_return list;
}

}  // namespace hivefs
