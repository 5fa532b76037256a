#pragma once

#include "simulation/workloads/workload.h"

namespace hivefs {

// Makes the directories of most `workloads` the roots of projects, some of them scratch projects.
Task<Status> CreateWorkloadProjects(WorkloadContext& context,
                                    const std::vector<std::unique_ptr<Workload>>& workloads);
// Removes all projects with their files. They must have no snapshots.
Task<Status> RemoveAllProjects(SimulatedCluster& cluster);

}  // namespace hivefs
