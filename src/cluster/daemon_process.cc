#include "cluster/daemon_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "config/quantity.h"

namespace hivefs {
namespace {

// Indexes into the fields that follow the command name in /proc/PID/stat.
constexpr size_t kStateFieldIndex = 0;
constexpr size_t kStartTimeFieldIndex = 19;

// Returns "" if the process does not exist.
std::string ReadStatField(pid_t pid, size_t field_index) {
  const Result<std::string> text = ReadFileContents(fmt::format("/proc/{}/stat", pid));
  if (!text.ok() || text->empty()) return {};
  const std::vector<std::string> fields = absl::StrSplit(text->substr(text->rfind(')') + 2), ' ');
  return fields.at(field_index);
}

// The pid, the start time and the boot id, which together no other process ever has.
std::string FormatPidFile(pid_t pid) {
  const Result<std::string> boot_id = ReadFileContents("/proc/sys/kernel/random/boot_id");
  return fmt::format("{} {} {}", pid, ReadStatField(pid, kStartTimeFieldIndex),
                     boot_id.ok() ? *boot_id : "");
}

std::vector<char*> ToPointerArray(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Binds `socket` to an unused abstract address, and returns that in the syntax of $NOTIFY_SOCKET.
Result<std::string> BindNotifySocket(const FileDescriptor& socket) {
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof(address);
  if (bind(socket.get(), generic_address, sizeof(sa_family_t)) != 0 ||
      getsockname(socket.get(), generic_address, &length) != 0) {
    return Status::FromErrno(errno, "cannot bind the readiness socket");
  }
  return fmt::format("@{}", &address.sun_path[1]);
}

Result<pid_t> SpawnDetached(std::vector<std::string> arguments, const std::string& log_path,
                            const std::string& notify_address) {
  std::error_code error;
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe", error));
  std::vector<std::string> variables{"NOTIFY_SOCKET=" + notify_address};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("NOTIFY_SOCKET="))
      variables.emplace_back(*variable);
  }

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_arguments = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, arguments.front().c_str(), &actions, &attributes,
                  ToPointerArray(arguments).data(), ToPointerArray(variables).data());
  if (error_number != 0) return Status::FromErrno(error_number, "cannot run " + arguments.front());
  return pid;
}

std::string ReadLastLine(const std::string& path) {
  const Result<std::string> text = ReadFileContents(path);
  if (!text.ok()) return text.status().message();
  const std::vector<std::string> lines = absl::StrSplit(*text, '\n', absl::SkipEmpty());
  return lines.empty() ? "no output" : lines.back();
}

}  // namespace

DaemonProcess::DaemonProcess(pid_t pid)
    : pid_(pid), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

Status DaemonProcess::Start(const std::vector<std::string>& arguments, const std::string& pid_path,
                            const std::string& log_path, Duration timeout) {
  const FileDescriptor notify_socket(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const std::string notify_address = HIVEFS_TRY(BindNotifySocket(notify_socket));
  const DaemonProcess process(HIVEFS_TRY(SpawnDetached(arguments, log_path, notify_address)));
  if (Status saved = ReplaceFileContents(pid_path, FormatPidFile(process.pid_)); !saved.ok()) {
    process.SendSignal(SIGKILL);
    return saved;
  }

  std::array<pollfd, 2> events{
      {{notify_socket.get(), POLLIN}, {process.descriptor_.get(), POLLIN}}};
  poll(events.data(), events.size(), static_cast<int>(timeout / 1ms));
  if (events[0].revents != 0) return {};
  if (events[1].revents == 0) {
    return MakeError(ErrorCode::kTimeout, "not ready after {}; see {}", FormatDuration(timeout),
                     log_path);
  }
  return MakeError(ErrorCode::kUnavailable, "exited during startup; {} ends with: {}", log_path,
                   ReadLastLine(log_path));
}

std::optional<DaemonProcess> DaemonProcess::Find(const std::string& pid_path) {
  const Result<std::string> text = ReadFileContents(pid_path);
  if (!text.ok()) return std::nullopt;
  // The pidfd is opened first: if the start time matches afterwards, it names that process.
  DaemonProcess process(static_cast<pid_t>(std::strtol(text->c_str(), nullptr, 10)));
  if (!process.descriptor_.IsOpen() || FormatPidFile(process.pid_) != *text ||
      process.WaitForExit(0s)) {
    return std::nullopt;
  }
  return process;
}

void DaemonProcess::SendSignal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0);
}

bool DaemonProcess::WaitForExit(Duration timeout) const {
  pollfd event{descriptor_.get(), POLLIN};
  return poll(&event, 1, static_cast<int>(std::max<int64_t>(timeout / 1ms, 0))) == 1;
}

bool DaemonProcess::IsPaused() const { return ReadStatField(pid_, kStateFieldIndex) == "T"; }

Status RunProgram(const std::vector<std::string>& arguments) {
  std::vector<std::string> strings = arguments;
  pid_t pid = 0;
  const int error_number = posix_spawnp(&pid, strings.front().c_str(), nullptr, nullptr,
                                        ToPointerArray(strings).data(), environ);
  if (error_number != 0) return Status::FromErrno(error_number, "cannot run " + strings.front());
  int wait_status = 0;
  waitpid(pid, &wait_status, 0);
  if (wait_status == 0) return {};
  return MakeError(ErrorCode::kInternal, "`{}` failed", fmt::join(arguments, " "));
}

}  // namespace hivefs
