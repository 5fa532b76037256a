#include "audit/project_parents.h"

#include "protocol/project.h"

namespace hivefs::audit {

Task<Result<ProjectParents>> ProjectParents::Load(ShardRouter& router) {
  ProjectParents projects;
  if (!CheckProjectLevels(*router.GetShardMap()).ok()) co_return projects;
  const ListProjectsReply reply =
      HIVEFS_CO_TRY(co_await router.Call(kControlShard, ListProjectsRequest{}));
  for (const ProjectReport& project : reply.projects) {
    const ProjectInfo& info = project.info;
    projects.parents_[info.id] = info.name.empty() ? std::nullopt : std::optional(info.parent);
  }
  co_return projects;
}

std::optional<ProjectId> ProjectParents::FindParent(ProjectId project) const {
  const auto found = parents_.find(project);
  return found == parents_.end() ? std::nullopt : found->second;
}

std::optional<ProjectId> ProjectParents::FindDirectoryProject(const Inode& inode) const {
  return inode.IsProjectRoot() ? FindParent(inode.GetProject()) : inode.GetProject();
}

bool ProjectParents::IsMisplaced(const Inode& inode, const Inode& directory) const {
  const std::optional<ProjectId> expected_project = FindDirectoryProject(inode);
  return directory.id && expected_project && *expected_project != directory.GetProject();
}

}  // namespace hivefs::audit
