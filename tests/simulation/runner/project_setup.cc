#include "simulation/runner/project_setup.h"

#include "admin/projects.h"

namespace hivefs {

Task<Status> CreateWorkloadProjects(WorkloadContext& context,
                                    const std::vector<std::unique_ptr<Workload>>& workloads) {
  for (const auto& workload : workloads) {
    if (!workload->needs_project && context.random().GenerateBool(0.2)) continue;
    const std::string& path = workload->directory();
    // With a limit that is never reached, hosts and the control leader still do their part.
    const ProjectChange settings{.max_bytes = uint64_t{1} << 50,
                                 .is_scratch = path != "/snapshot" && !workload->needs_project &&
                                               context.random().GenerateBool(0.3)};
    const ProjectInfo project = HIVEFS_CO_TRY(co_await CreateProject(
        context.cluster().router(), path.substr(1), path, settings, kNoDeadline));
    workload->set_project(project.id);
    context.CountEvent("workload.project");
  }
  co_return Status();
}

Task<Status> RemoveAllProjects(SimulatedCluster& cluster) {
  ProjectList list = HIVEFS_CO_TRY(co_await ListProjects(cluster.router(), kNoDeadline));
  // A nested project precedes its parent.
  std::ranges::sort(list.projects, std::greater(), &ListedProject::path);
  for (const ListedProject& project : list.projects) {
    if (!project.path.empty()) {
      HIVEFS_CO_TRY(co_await cluster.hosts().back().RunApplication(
          [&](SimulatedMount& mount) { return mount.RemoveChildren(project.path); }));
    }
    HIVEFS_CO_TRY(co_await RemoveProject(cluster.router(), project.report.info, kNoDeadline));
  }
  co_return Status();
}

}  // namespace hivefs
