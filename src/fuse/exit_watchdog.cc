#include "fuse/exit_watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/check.h"

namespace hivefs {
namespace {

constexpr int kExitTimeoutMs = 500;

// Sends no request to the filesystem.
bool IsOnHivefs(int descriptor) {
  struct statx attributes{};
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &attributes) != 0)
    return false;
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (line.starts_with(fmt::format("{} ", attributes.stx_mnt_id))) {
      return line.find(" - fuse.hivefs ") != std::string::npos;
    }
  }
  return false;
}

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
  if (poll(&parent, 1, kExitTimeoutMs) != 0) return;

  // The descriptor keeps the mount busy, so it stays and gives ENOTCONN like any other dead mount.
  const int root = open(mount_point.c_str(), O_PATH);
  if (IsOnHivefs(root)) umount2(fmt::format("/proc/self/fd/{}", root).c_str(), MNT_FORCE);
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
