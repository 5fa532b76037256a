#pragma once

#include "admin/formatting.h"
#include "admin/projects.h"

namespace hivefs {

struct PoolWarning;

JsonValue ConvertProjectToJson(const ProjectInfo& project);
JsonValue ConvertProjectsToJson(const ProjectList& list);
std::string FormatProjectTable(const ProjectList& list);
// Appends the warnings about the projects that have reached a limit.
void CheckProjects(const std::vector<ProjectReport>& projects, std::vector<PoolWarning>& warnings);

}  // namespace hivefs
