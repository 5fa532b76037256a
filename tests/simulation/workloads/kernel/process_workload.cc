#include "simulation/workloads/kernel/process_workload.h"

#include <fcntl.h>

#include <cerrno>

namespace hivefs::kernel_model {
namespace {

constexpr size_t kMaxProcessCount = 12;
constexpr Duration kMaxFaultFreeLatency = 800ms;  // A lease lasts 1 s, and is renewed early.

}  // namespace

Task<Status> RepeatFtruncateAtOldSize(WorkloadContext& context, bool has_file_lock,
                                      std::function<Task<Status>()> call) {
  // Each attempt awaits the new size for 100 ms, and a preemption can delay that for 2.5 s.
  // A caller may be refused only twice (docs/reference/semantics.md).
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 1;; ++attempt) {
    const Status status = co_await call();
    const bool may_be_refused = IsErrorOfRequest(status, FUSE_SETATTR) && !has_file_lock;
    if (status.ToErrno() != EINTR || !may_be_refused || attempt == kMaxAttemptCount) {
      co_return status;
    }
    context.CountEvent("error.possible_rollback");
  }
}

void ProcessWorkload::StartActors() {
  for (MountedKernel& mount : scenario_->mounts) mount.Start();
  context_.StartActor([this]() -> Task<> {
    const auto max_interval = random_.PickValue<Duration>({50us, 2ms, 20ms});
    for (uint64_t count = random_.GenerateBetween(1, 8);
         count > 0 && processes_.size() < kMaxProcessCount; --count) {
      processes_.Spawn(RunRandomProcess(random_.GenerateBelow(scenario_->mounts.size())));
      co_await SleepFor(random_.GenerateDuration(0s, max_interval));
    }
  });
}

Task<Status> ProcessWorkload::Finish() {
  while (processes_.size() > 0) co_await SleepFor(20ms);
  co_return Status();
}

Task<Status> ProcessWorkload::SetInitialAttributes(SimulatedMount& mount, std::string path,
                                                   AttributeChange change) {
  const AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
  co_return (co_await mount.filesystem().SetAttributes({}, target.inode, change)).status();
}

Task<Status> ProcessWorkload::CreatePublicFile(SimulatedMount& mount, std::string path) {
  HIVEFS_CO_TRY(co_await mount.WriteFile(path, ""));
  co_return co_await SetInitialAttributes(mount, path, {.permissions = 0666});
}

Task<> ProcessWorkload::RunProcess(size_t host_index, std::string name,
                                   std::function<Task<Status>(Job)> program, uint32_t user_id) {
  const MountedKernel& mount = scenario_->mounts[host_index];
  if (mount.kernel() == nullptr) co_return;
  if (random_.GenerateBool(outside_caller_probability_)) {
    processes_.Spawn(RunOutsideCaller(host_index));
  }
  const Status status = co_await UserProcess::Start(
      *mount.kernel(),
      {.credentials = {user_id, ++last_group_id_},
       .kill_probability = kill_probability_,
       .signal_probability = signal_probability_,
       .on_return = std::bind_front(&ProcessWorkload::CheckLatency, this)},
      [&](UserProcess& process) { return program({process, mount.host()}); });
  if (status.code() == ErrorCode::kOutcomeUnknown) {
    context_.CountEvent("fault.killed_caller");
    // A successor conflicts with what remains of the killed process's calls.
    if (processes_.size() <= kMaxProcessCount && random_.GenerateBool(0.7)) {
      processes_.Spawn(RunRandomProcess(
          random_.GenerateBool() ? host_index : random_.GenerateBelow(scenario_->mounts.size())));
    }
  } else if (status.ToErrno() == EINTR && signal_probability_ > 0) {
    context_.CountEvent("error.interrupted");
  } else {
    context_.CheckError(status, name);
  }
}

Task<> ProcessWorkload::RunOutsideCaller(size_t host_index) {
  const std::string new_path = directory_ + "/outside";
  const auto make_call = [&](UserProcess& process) -> Task<Status> {
    switch (random_.GenerateBelow(5)) {
      case 0:
        co_return co_await process.Call("mkdir", MakeDirectory, new_path);
      case 1:
        co_return (co_await process.Open(new_path, O_WRONLY | O_CREAT)).status();
      case 2:
        co_return co_await process.Call("rename", RenamePath, directory_, directory_ + "-moved");
      case 3:
        co_return co_await process.Call("chmod", SetPathAttributes, directory_,
                                        fuse_setattr_in{.valid = FATTR_MODE, .mode = S_IFDIR});
      default:
        co_return (co_await process.Call("list", ListDirectory, directory_)).status();
    }
  };
  const Status status = co_await UserProcess::Start(
      *scenario_->mounts[host_index].kernel(),
      {.credentials = {kRootUserId, 0}, .is_outside_pid_namespace = true}, make_call);
  if (status.ok()) {
    context_.ReportViolation("outside callers", "a call with thread id 0 has succeeded");
  } else if (status.ToErrno() == EACCES ||
             (status.ToErrno() == EINTR && IsErrorOfRequest(status, FUSE_LOOKUP))) {
    context_.CountEvent("error.outside_caller");
  } else {
    context_.CheckError(status, "outside caller");
  }
}

Task<> ProcessWorkload::SleepBriefly() {
  const bool is_long = !scenario_->is_fault_free && random_.GenerateBool(long_pause_probability_);
  co_await SleepFor(
      random_.GenerateDuration(0s, is_long ? random_.PickValue<Duration>({500ms, 3s})
                                           : random_.PickValue<Duration>({10us, 10us, 2ms})));
}

void ProcessWorkload::CheckLatency(const std::string& call, Duration duration) {
  context_.CountEvent("workload.system_call");
  if (scenario_->is_fault_free && duration > kMaxFaultFreeLatency && call != kWaitingLockCall) {
    context_.ReportViolation("no stall", fmt::format("{} took {} ms", call, duration / 1ms));
  }
}

}  // namespace hivefs::kernel_model
