#include "simulation/kernel/user_process.h"

#include <spdlog/spdlog.h>

#include <cerrno>

namespace hivefs::kernel_model {

UserProcess::UserProcess(Kernel& kernel, UserProcessOptions options)
    : options_(std::move(options)),
      id_(++kernel.last_thread_id),
      process_{{options_.is_outside_pid_namespace ? 0 : id_, options_.credentials},
               kernel,
               kernel.AllocateLockOwner()} {
  kernel.threads[id_] = &process_;
}

Future<Status> UserProcess::Start(Kernel& kernel, UserProcessOptions options, Program program) {
  const Promise<Status> result;
  kernel.tasks.Spawn([&kernel, options, program, result]() -> Task<> {
    const absl::Cleanup report_crash = [&] { result.SetValue(Status::FromErrno(ENOTCONN)); };
    UserProcess process(kernel, options);
    const Status status = co_await program(process);
    co_await process.Exit();
    result.SetValue(status);
  });
  return result.GetFuture();
}

Future<Status> UserProcess::StartThread(File& file, Program program) {
  return Start(process_.kernel, {.credentials = options_.credentials},
               [reference = file.shared_from_this(),
                program = std::move(program)](UserProcess& thread) { return program(thread); });
}

void UserProcess::SendSignal(bool is_fatal) {
  spdlog::debug("{} {}: {}", process_.kernel.host_name, id_, is_fatal ? "SIGKILL" : "SIGUSR1");
  process_.has_signal = true;
  process_.is_killed |= is_fatal;
  process_.kernel.scheduler.WakeThreads();
}

Task<Result<File*>> UserProcess::Open(std::string path, int flags) {
  const auto open_path = [&]() -> Task<Result<File*>> {
    const auto file = HIVEFS_CO_TRY(co_await OpenPath(process_, path, flags));
    co_return descriptors_.emplace_back(file).get();
  };
  co_return co_await RunCall(fmt::format("open {} {:#o}", path, flags), open_path());
}

Task<Status> UserProcess::Close(File* file) { return RunCall("close", CloseDescriptor(file)); }

Status UserProcess::Map(File* file) {
  HIVEFS_TRY(MapFile(*file));
  mappings_.push_back(file->shared_from_this());
  return {};
}

Task<Status> UserProcess::Unmap(File* file) { return RunCall("munmap", RemoveMapping(file)); }

// A short delay ends at a random step of a healthy call, and a long one in a call that waits.
TimePoint UserProcess::BeginCall(const std::string& description, TaskScope& signals) {
  constexpr double kWaitingCallFactor = 10;
  spdlog::debug("{} {}: {}", process_.kernel.host_name, id_, description);
  SeededRandom& random = process_.kernel.random;
  const auto schedule_signal = [&](bool is_fatal, double probability, Duration max_delay) {
    if (!random.GenerateBool(probability)) return;
    signals.Spawn([this, is_fatal, delay = random.GenerateDuration(0s, max_delay)]() -> Task<> {
      co_await SleepFor(delay);
      if (!IsKilled()) SendSignal(is_fatal);
    });
  };
  for (const bool is_fatal : {false, true}) {
    const double probability = is_fatal ? options_.kill_probability : options_.signal_probability;
    schedule_signal(is_fatal, probability, random.PickValue<Duration>({100us, 1ms, 10ms}));
    schedule_signal(is_fatal, kWaitingCallFactor * probability, 1s);
  }
  return GetTime();
}

void UserProcess::EndCall(const std::string& description, TimePoint start_time,
                          const Status& status) {
  spdlog::debug("{} {}: {} returns {}", process_.kernel.host_name, id_, description,
                status.ok() ? "success" : status.message());
  process_.has_signal = false;
  if (options_.on_return) options_.on_return(description, GetTime() - start_time);
}

Task<Status> UserProcess::CloseDescriptor(File* file) {
  const Status status = co_await FlushFile(process_, *file);
  co_await process_.kernel.scheduler.AllowPreemption();
  std::erase(descriptors_, file->shared_from_this());
  co_return status;
}

Task<Status> UserProcess::RemoveMapping(File* file) {
  co_await UnmapFile(*file);
  std::erase(mappings_, file->shared_from_this());
  co_return Status();
}

// The fatal signal is no longer pending, so these requests get no INTERRUPT.
Task<> UserProcess::Exit() {
  if (std::exchange(has_exited_, true)) co_return;
  process_.has_signal = false;
  while (!mappings_.empty()) std::ignore = co_await RemoveMapping(mappings_.front().get());
  while (!descriptors_.empty()) std::ignore = co_await CloseDescriptor(descriptors_.front().get());
  spdlog::debug("{} {}: has exited", process_.kernel.host_name, id_);
  process_.kernel.free_lock_owners.push_back(process_.lock_owner);
  process_.kernel.threads.erase(id_);
}

}  // namespace hivefs::kernel_model
