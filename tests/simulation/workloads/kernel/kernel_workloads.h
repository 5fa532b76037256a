#pragma once

#include "simulation/workloads/workload.h"

namespace hivefs {

// Gives each host a model of the kernel, and selects workloads whose processes make system calls
// through it. With `is_fault_free`, no thread is starved, and no call may take as long as a lease.
std::vector<std::unique_ptr<Workload>> CreateKernelWorkloads(WorkloadContext& context,
                                                             bool is_fault_free);

}  // namespace hivefs
