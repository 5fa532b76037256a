#pragma once

#include "simulation/kernel/mounted_kernel.h"
#include "simulation/kernel/user_process.h"
#include "simulation/workloads/workload.h"

namespace hivefs::kernel_model {

// What the kernel workloads of one seed share.
struct Scenario {
  WorkloadContext& context;
  const bool is_fault_free;
  std::deque<MountedKernel> mounts;
};

// A running program.
struct Job {
  UserProcess& process;
  const SimulatedHost& host;
};

// Runs `call`, which makes one ftruncate. At an old size and beside another writable handle, the
// mount cannot tell that from the rollback of a failed write, so the call is repeated after EINTR.
Task<Status> RepeatFtruncateAtOldSize(WorkloadContext& context, bool has_file_lock,
                                      std::function<Task<Status>()> call);

// Starts short-lived processes on random hosts, in bursts, so that their calls overlap. Some are
// killed, and some get a signal that they handle. Each has a group id of its own.
class ProcessWorkload : public Workload {
 public:
  ProcessWorkload(std::shared_ptr<Scenario> scenario, std::string directory)
      : Workload(scenario->context, std::move(directory)), scenario_(std::move(scenario)) {}

  void StartActors() final;
  Task<Status> Finish() final;

 protected:
  static constexpr uint32_t kRootUserId = 0;

  // For CreateFiles, which runs before the hosts have kernels.
  static Task<Status> SetInitialAttributes(SimulatedMount& mount, std::string path,
                                           AttributeChange change);
  static Task<Status> CreatePublicFile(SimulatedMount& mount, std::string path);

  // Selects a program for the host `host_index`, and calls RunProcess.
  virtual Task<> RunRandomProcess(size_t host_index) = 0;
  // Completes when the process has exited or its host has crashed.
  Task<> RunProcess(size_t host_index, std::string name, std::function<Task<Status>(Job)> program,
                    uint32_t user_id = 1000);
  // A pause of a process that others may be waiting for.
  Task<> SleepBriefly();
  bool IsFaultFree() const { return scenario_->is_fault_free; }

 private:
  // Makes one call from outside the mount's PID namespace, which must be refused. The checkers of
  // the workload would notice its effect.
  Task<> RunOutsideCaller(size_t host_index);
  void CheckLatency(const std::string& call, Duration duration);

  const std::shared_ptr<Scenario> scenario_;
  const double kill_probability_ = random_.PickValue({0.0, 0.02, 0.1});
  const double signal_probability_ = random_.PickValue({0.0, 0.0, 0.05});
  const double outside_caller_probability_ = random_.PickValue({0.0, 0.0, 0.0, 0.5});
  const double long_pause_probability_ = random_.PickValue({0.02, 0.02, 0.3});
  uint32_t last_group_id_ = 1000;
  TaskScope processes_;
};

std::unique_ptr<Workload> CreatePageWorkload(std::shared_ptr<Scenario> scenario,
                                             std::string directory);
std::unique_ptr<Workload> CreateAppendWorkload(std::shared_ptr<Scenario> scenario,
                                               std::string directory);
std::unique_ptr<Workload> CreateGrowthWorkload(std::shared_ptr<Scenario> scenario,
                                               std::string directory);
std::unique_ptr<Workload> CreateTransactionWorkload(std::shared_ptr<Scenario> scenario,
                                                    std::string directory);
std::unique_ptr<Workload> CreateEntryWorkload(std::shared_ptr<Scenario> scenario,
                                              std::string directory);
std::unique_ptr<Workload> CreatePermissionWorkload(std::shared_ptr<Scenario> scenario,
                                                   std::string directory);

// The description of the only call that may wait for other processes without limit.
inline constexpr const char* kWaitingLockCall = "wait for lock";

}  // namespace hivefs::kernel_model
