#include "fuse/caller/mount_requirements.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <vector>

#include "io/posix_file.h"

namespace hivefs {
namespace {

// The capabilities of any other user namespace do not permit open_by_handle_at.
Status CheckUserNamespace() {
  constexpr ino_t kInitialUserNamespaceInode = 0xEFFFFFFD;  // PROC_USER_INIT_INO.
  struct stat status{};
  // A kernel without user namespaces has no such file.
  if (stat("/proc/self/ns/user", &status) != 0 || status.st_ino == kInitialUserNamespaceInode) {
    return {};
  }
  return MakeError(ErrorCode::kPermissionDenied,
                   "a mount must run in the initial user namespace; mount as root on the machine "
                   "and bind the mount into the container, or start the container with "
                   "--userns=host");
}

Status CheckCapabilities() {
  constexpr auto kCapabilities = std::to_array<std::pair<int, std::string_view>>({
      {CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},
      {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},
      {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},
  });
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return Status::FromErrno(errno, "capget");
  std::vector<std::string_view> missing_names;
  for (const auto& [capability, name] : kCapabilities) {
    if ((sets[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) == 0) {
      missing_names.push_back(name);
    }
  }
  if (missing_names.empty()) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "a mount needs {}, which this process lacks; run it as root, and in a container "
                   "add each capability with --cap-add",
                   fmt::join(missing_names, ", "));
}

// In the /proc of another PID namespace, a request's thread id names another thread. NStgid has one
// number for each namespace from that of /proc down to that of the process.
Status CheckProcNamespace() {
  const Result<std::string> status = ReadFileContents("/proc/self/status");
  const std::string expected_line = fmt::format("\nNStgid:\t{}\n", getpid());
  if (status.ok() && status->find(expected_line) != std::string::npos) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "/proc is missing or belongs to another PID namespace than this process; run "
                   "`mount -t proc proc /proc` in its namespace, or use `unshare --mount-proc`");
}

// A process can always inspect itself, so only a child shows what a security module permits.
Status CheckProcFiles() {
  const pid_t child_id = fork();
  if (child_id < 0) return Status::FromErrno(errno, "fork");
  if (child_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (true) pause();
  }
  Status status;
  for (const char* name : {"syscall", "schedstat"}) {
    if (status.ok()) status = ReadFileContents(fmt::format("/proc/{}/{}", child_id, name)).status();
  }
  kill(child_id, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(child_id, nullptr, 0));
  if (status.ok()) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "a mount must inspect its callers, but cannot read {}; it needs "
                   "kernel.yama.ptrace_scope below 3, a security policy that permits ptrace, and a "
                   "kernel with CONFIG_SCHED_INFO",
                   status.message());
}

// Both calls have invalid arguments, so they fail with EFAULT unless they are forbidden or missing.
Status CheckSystemCalls() {
  const auto check_result = [](int64_t result, std::string_view name) -> Status {
    if (result >= 0 || errno == EFAULT) return {};
    return MakeError(ErrorCode::kPermissionDenied,
                     "a mount needs the system call {}; permit it in the seccomp filter of the "
                     "container or service",
                     Status::FromErrno(errno, std::string(name)).message());
  };
  HIVEFS_TRY(check_result(syscall(SYS_fsopen, nullptr, 0), "fsopen"));
  return check_result(syscall(SYS_open_by_handle_at, AT_FDCWD, nullptr, O_PATH),
                      "open_by_handle_at");
}

}  // namespace

Status CheckMountRequirements() {
  HIVEFS_TRY(CheckUserNamespace());
  HIVEFS_TRY(CheckCapabilities());
  HIVEFS_TRY(CheckProcNamespace());
  HIVEFS_TRY(CheckProcFiles());
  return CheckSystemCalls();
}

}  // namespace hivefs
