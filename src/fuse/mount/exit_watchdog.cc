#include "fuse/mount/exit_watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

namespace hivefs {
namespace {

constexpr int kExitTimeoutMs = 500;

// Calls sendmsg or recvmsg with one descriptor. Returns that, or -1 after a failure.
int TransferDescriptor(auto system_call, int socket, int descriptor) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  auto* header = reinterpret_cast<cmsghdr*>(control.data());
  header->cmsg_len = CMSG_LEN(sizeof(int));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof(int));
  if (system_call(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return -1;
  std::memcpy(&descriptor, CMSG_DATA(header), sizeof(int));
  return descriptor;
}

// Unlike a path or a device number, the open file never refers to a later connection. The mount of
// the control filesystem is detached, so it keeps no mount point busy.
FileDescriptor OpenAbortFile(dev_t device) {
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (!context.IsOpen() || fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return {};
  const FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  const std::string path = fmt::format("{}/abort", minor(device));
  return FileDescriptor(openat(root.get(), path.c_str(), O_WRONLY | O_CLOEXEC));
}

void WatchParent(pid_t parent_id, int socket) {
  prctl(PR_SET_NAME, "fuse-watchdog");
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  dup2(socket, STDIN_FILENO);
  closefrom(STDIN_FILENO + 1);
  setsid();  // A signal to the parent's process group must not end this process too.
  // The signal comes when the main thread ends, and the descriptor is readable when all have ended.
  pollfd parent{.fd = static_cast<int>(syscall(SYS_pidfd_open, parent_id, 0)), .events = POLLIN};
  prctl(PR_SET_PDEATHSIG, SIGRTMIN);
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  if (parent.fd < 0 || getppid() != parent_id) return;
  TEMP_FAILURE_RETRY(sigwaitinfo(&signals, nullptr));
  if (poll(&parent, 1, kExitTimeoutMs) == 0)
    std::ignore = write(TransferDescriptor(recvmsg, STDIN_FILENO, -1), "1", 1);
}

}  // namespace

ExitWatchdog::ExitWatchdog() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) return;
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t parent_id = getpid();
  child_id_ = fork();
  if (child_id_ != 0) return;
  WatchParent(parent_id, child_socket.get());
  _exit(0);
}

ExitWatchdog::~ExitWatchdog() {
  if (child_id_ > 0 && kill(child_id_, SIGKILL) == 0) waitpid(child_id_, nullptr, 0);
}

void ExitWatchdog::SetConnection(dev_t device) const {
  const FileDescriptor file = OpenAbortFile(device);
  if (!file.IsOpen() || TransferDescriptor(sendmsg, socket_.get(), file.get()) < 0) {
    spdlog::info("{}", Status::FromErrno(errno, "the watchdog cannot abort this mount").message());
  }
}

}  // namespace hivefs
