#include "fuse/exit_watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "fuse/orphaned_connection.h"

namespace hivefs {
namespace {

constexpr int kExitTimeoutMs = 500;

void WatchParent(pid_t parent_id, const std::string& mount_point) {
  prctl(PR_SET_NAME, "fuse-watchdog");
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  closefrom(0);
  setsid();  // A signal to the parent's process group must not end this process too.
  // The signal comes when the main thread ends, and the descriptor is readable when all have ended.
  pollfd parent{.fd = static_cast<int>(syscall(SYS_pidfd_open, parent_id, 0)), .events = POLLIN};
  prctl(PR_SET_PDEATHSIG, SIGRTMIN);
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  if (parent.fd < 0 || getppid() != parent_id) return;
  TEMP_FAILURE_RETRY(sigwaitinfo(&signals, nullptr));
  if (poll(&parent, 1, kExitTimeoutMs) == 0)
    AbortConnection(FileDescriptor(open(mount_point.c_str(), O_PATH)));
}

}  // namespace

ExitWatchdog::ExitWatchdog(const std::string& mount_point) {
  const pid_t parent_id = getpid();
  child_id_ = fork();
  if (child_id_ != 0) return;
  WatchParent(parent_id, mount_point);
  _exit(0);
}

ExitWatchdog::~ExitWatchdog() {
  if (child_id_ > 0 && kill(child_id_, SIGKILL) == 0) waitpid(child_id_, nullptr, 0);
}

}  // namespace hivefs
