#pragma once

#include <functional>
#include <memory>
#include <string>

#include "async/task.h"
#include "io/environment.h"

namespace hivefs {

class FaultInjector;

struct LinuxEnvironmentOptions {
  // The main loop runs on the creating thread; each other loop has a thread.
  size_t loop_count = 1;
  // Further loops, which serve only connections. With any, all loops share their threads
  // (io/loop_scheduler.h).
  size_t network_loop_count = 0;
  // The limit of threads for PostWork. They start on demand and end when idle.
  size_t worker_count = 2;
  // A credential file (io/credentials.h), reloaded when it changes. If empty, the network refuses
  // to listen and connect.
  std::string credential_path;
  // From CreateFaultInjector, or null for no fault injection.
  std::shared_ptr<FaultInjector> fault_injector;
};

// The environment of a real process:
//
//   auto environment = HIVEFS_TRY(LinuxEnvironment::Create({.credential_path = path}));
//   return environment->Run(RunNode(*environment, config));
//
// From Create until destruction, the main loop is the creating thread's current loop. Call fork
// before Create. Create raises the descriptor limit and ignores SIGPIPE.
class LinuxEnvironment : public Environment {
 public:
  static Result<std::unique_ptr<LinuxEnvironment>> Create(const LinuxEnvironmentOptions& options);

  // Runs the main loop until `task` finishes. The creating thread may call it repeatedly.
  virtual Status Run(Task<Status> task) = 0;

  // Completes at the next SIGTERM or SIGINT, with its number. From the first call on, these signals
  // no longer end the process. Call on the main loop.
  virtual Future<int> WaitForStopSignal() = 0;

  // `handler` runs in ExitWithError, before the process ends. Set it before other loops have work.
  virtual void SetExitHandler(std::function<void(const Status& error)> handler) = 0;
};

}  // namespace hivefs
