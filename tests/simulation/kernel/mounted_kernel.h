#pragma once

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

// Serves each mount of a host to a new kernel, through the production FuseSession. The end of the
// mount's process destroys that kernel and its processes, and precedes the end of this object.
class MountedKernel {
 public:
  MountedKernel(Simulator& simulator, SimulatedHost& host, const KernelOptions& options)
      : simulator_(simulator), host_(host), options_(options) {}

  // From the first call on, applications must not bypass the kernel.
  void Start();

  const SimulatedHost& host() const { return host_; }
  Kernel* kernel() const { return kernel_; }  // Null while the host is not mounted.

 private:
  Task<Status> ServeKernel(SimulatedMount& mount);

  Simulator& simulator_;
  SimulatedHost& host_;
  const KernelOptions options_;
  Kernel* kernel_ = nullptr;
  TaskScope tasks_;
};

}  // namespace hivefs::kernel_model
