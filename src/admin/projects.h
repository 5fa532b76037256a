#pragma once

// The administrator's operations on projects (docs/administration/projects.md).

#include "protocol/project.h"
#include "rpc/shard_router.h"

namespace hivefs {

// CheckProjectLevels for a command. Its error also names the nodes or hosts that hold a level back.
Task<Status> RequireProjectLevels(ShardRouter& router, std::string feature = "a project");

// Makes the pool path `path` the root of a new project, with any missing ancestors. A repetition
// completes an interrupted call.
Task<Result<ProjectInfo>> CreateProject(ShardRouter& router, std::string name, std::string path,
                                        ProjectChange settings, TimePoint deadline);
// kNotFound for an unknown name. It also accepts the made-up name of an unnamed project.
Task<Result<ProjectInfo>> GetProjectByName(ShardRouter& router, std::string name,
                                           TimePoint deadline);
// Removes the project and its root, which must be empty and have no snapshot of its own. A
// repetition completes an interrupted call.
Task<Status> RemoveProject(ShardRouter& router, ProjectInfo project, TimePoint deadline);

struct ListedProject {
  ProjectReport report;
  std::string path;  // Empty if the root is removed.
};

struct ProjectList {
  std::vector<ListedProject> projects;  // Sorted by name.
  bool is_usage_current = false;
};

Task<Result<ProjectList>> ListProjects(ShardRouter& router, TimePoint deadline);

}  // namespace hivefs
