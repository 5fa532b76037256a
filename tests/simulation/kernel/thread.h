#pragma once

#include <sys/types.h>

#include <functional>

#include "async/notifier.h"
#include "async/wait.h"
#include "simulation/environment/random.h"

namespace hivefs::kernel_model {

struct Credentials {
  uint32_t uid = 0;
  uint32_t gid = 0;
};

// What the FUSE connection knows of the thread that makes a system call.
struct Thread {
  pid_t id = 0;  // 0 outside the mount's PID namespace.
  Credentials credentials;
  bool has_signal = false;
  bool is_killed = false;
};

// Suspends the threads of one kernel. They are coroutines, so the code between two co_await
// expressions is atomic.
class ThreadScheduler {
 public:
  ThreadScheduler(SeededRandom& random, double preemption_probability, LatencyModel preemption_time)
      : random_(random),
        preemption_probability_(preemption_probability),
        preemption_time_(preemption_time) {}

  // A point at which the thread may lose its processor.
  Task<> AllowPreemption() {
    if (random_.GenerateBool(preemption_probability_))
      co_await SleepFor(preemption_time_.Sample(random_));
  }
  // Whoever makes `condition` true calls WakeThreads.
  Task<> WaitUntil(std::function<bool()> condition) {
    while (!condition()) co_await state_changed_.Wait();
  }
  void WakeThreads() { state_changed_.NotifyAll(); }

 private:
  SeededRandom& random_;
  const double preemption_probability_;
  const LatencyModel preemption_time_;
  Notifier state_changed_;
};

}  // namespace hivefs::kernel_model
