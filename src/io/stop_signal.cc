#include "io/stop_signal.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "io/descriptor_watcher.h"

namespace hivefs {
namespace {

// Carries signal numbers. It is never closed, because a handler may run on any thread at any time.
const std::array<int, 2>& GetSignalPipe() {
  static const std::array<int, 2> kPipe = [] {
    std::array<int, 2> descriptors{};
    HIVEFS_CHECK(pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) == 0);
    return descriptors;
  }();
  return kPipe;
}

void ForwardSignal(int number) {
  const int saved_errno = errno;
  std::ignore = write(GetSignalPipe()[1], &number, sizeof(number));
  errno = saved_errno;
}

void SetStopSignalAction(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGTERM, SIGINT}) sigaction(number, &action, nullptr);
}

}  // namespace

StopSignalHandler::StopSignalHandler() {
  tasks_.Spawn(DeliverSignals());  // Creates the pipe before a handler can need it.
  SetStopSignalAction(ForwardSignal);
}

StopSignalHandler::~StopSignalHandler() { SetStopSignalAction(SIG_DFL); }

Task<> StopSignalHandler::DeliverSignals() {
  const int descriptor = GetSignalPipe()[0];
  DescriptorWatcher watcher(descriptor);
  while (true) {
    co_await watcher.WaitUntilReadable();
    for (int number = 0; read(descriptor, &number, sizeof(number)) > 0;) {
      for (const Promise<int>& waiter : std::exchange(waiters_, {})) waiter.SetValue(number);
    }
  }
}

}  // namespace hivefs
