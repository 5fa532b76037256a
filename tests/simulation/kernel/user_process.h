#pragma once

#include "simulation/kernel/attributes.h"
#include "simulation/kernel/file_calls.h"
#include "simulation/kernel/name_calls.h"

namespace hivefs::kernel_model {

struct UserProcessOptions {
  Credentials credentials;
  bool is_outside_pid_namespace = false;  // Its requests have the thread id 0.
  // For each system call. A signal that arrives after the call has returned has no effect.
  double kill_probability = 0;
  double signal_probability = 0;
  std::function<void(const std::string& call, Duration duration)> on_return;
};

// An application's view of a kernel. A descriptor is a File*, which is valid until its Close.
//
// A call during which the process is killed returns when the process has exited, as waitpid(2)
// would. That call and all later ones fail with kOutcomeUnknown.
class UserProcess {
 public:
  using Program = std::function<Task<Status>(UserProcess&)>;

  // Runs `program` and then exits. The result is ENOTCONN if the kernel is destroyed first.
  static Future<Status> Start(Kernel& kernel, UserProcessOptions options, Program program);

  // Runs `program` in a new thread, which gets no signal and keeps `file` open.
  Future<Status> StartThread(File& file, Program program);

  bool IsKilled() const { return process_.is_killed; }
  const Credentials& credentials() const { return process_.credentials; }
  void SendSignal(bool is_fatal);

  Task<Result<File*>> Open(std::string path, int flags);
  Task<Status> Close(File* file);
  // The mapping keeps `file` valid until Unmap.
  Status Map(File* file);
  Task<Status> Unmap(File* file);

  // Makes the system call `function(process, arguments...)`, from file_calls.h or name_calls.h.
  template <typename Function, typename... Arguments>
  auto Call(std::string description, Function function, Arguments&&... arguments) {
    return RunCall(std::move(description),
                   function(process_, std::forward<Arguments>(arguments)...));
  }

 private:
  using Files = std::vector<std::shared_ptr<File>>;

  UserProcess(Kernel& kernel, UserProcessOptions options);

  template <typename Outcome>
  Task<Outcome> RunCall(std::string description, Task<Outcome> call) {
    if (!IsKilled()) {
      TaskScope signals;
      const TimePoint start_time = BeginCall(description, signals);
      Outcome outcome = co_await call;
      EndCall(description, start_time, GetStatus(outcome));
      if (!IsKilled()) co_return outcome;
    }
    co_await Exit();
    co_return Status(ErrorCode::kOutcomeUnknown, "the process was killed");
  }
  TimePoint BeginCall(const std::string& description, TaskScope& signals);
  void EndCall(const std::string& description, TimePoint start_time, const Status& status);
  Task<Status> CloseDescriptor(File* file);
  Task<Status> RemoveMapping(File* file);
  Task<> Exit();

  const UserProcessOptions options_;
  const pid_t id_;
  Process process_;
  Files descriptors_;
  Files mappings_;
  bool has_exited_ = false;
};

}  // namespace hivefs::kernel_model
