#include "fuse/caller/caller_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <iterator>
#include <sstream>

#include "io/posix_file.h"

namespace hivefs {
namespace {

constexpr uint64_t GetSignalBit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

// The default action of every other signal ends the process.
constexpr uint64_t kNonFatalSignals =
    GetSignalBit(SIGCHLD) | GetSignalBit(SIGCONT) | GetSignalBit(SIGURG) | GetSignalBit(SIGWINCH) |
    GetSignalBit(SIGSTOP) | GetSignalBit(SIGTSTP) | GetSignalBit(SIGTTIN) | GetSignalBit(SIGTTOU);

bool HasFatalSignal(const ThreadStatus& status) {
  const auto get_mask = [&](const char* name) { return status.GetNumber(name, 16); };
  return ((get_mask("SigPnd") | get_mask("ShdPnd")) &
          ~(get_mask("SigBlk") | get_mask("SigIgn") | get_mask("SigCgt") | kNonFatalSignals)) != 0;
}

// An exiting thread has taken its signal from the pending set, and has it in its exit code.
bool HasSignalExitCode(pid_t thread_id) {
  constexpr size_t kExitCodeIndex = 50;  // Field 52 of proc_pid_stat(5), counted from field 2.
  const std::string line = ReadThreadFile(thread_id, "stat");
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  int exit_code = 0;
  return fields.size() > kExitCodeIndex && absl::SimpleAtoi(fields[kExitCodeIndex], &exit_code) &&
         WIFSIGNALED(exit_code);
}

}  // namespace

bool HasThreadExited(pid_t thread_id) { return kill(thread_id, 0) != 0 && errno == ESRCH; }

std::string ReadThreadFile(pid_t thread_id, const char* name) {
  Result<std::string> text =
      ReadFileContents(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name));
  return text.ok() ? *std::move(text) : "";
}

// The kernel escapes a newline in the thread's name.
std::string ThreadStatus::GetField(const char* name) const {
  const std::string label = fmt::format("\n{}:\t", name);
  const size_t index = text_.find(label);
  if (index == std::string::npos) return "";
  const size_t begin = index + label.size();
  return text_.substr(begin, text_.find('\n', begin) - begin);
}

pid_t ReadProcessId(pid_t thread_id) {
  const auto process_id = static_cast<pid_t>(ThreadStatus(thread_id).GetNumber("Tgid"));
  return process_id != 0 ? process_id : thread_id;
}

std::optional<std::set<uint32_t>> ReadGroups(pid_t thread_id, uint32_t uid) {
  const ThreadStatus status(thread_id);
  if (!status.GetField("Uid").ends_with(fmt::format("\t{}", uid))) return std::nullopt;
  std::istringstream groups(status.GetField("Groups"));
  return std::set<uint32_t>(std::istream_iterator<uint32_t>(groups),
                            std::istream_iterator<uint32_t>());
}

CallerState ReadCallerState(pid_t thread_id) {
  const ThreadStatus status(thread_id);
  if (status.GetField("SigPnd").empty()) return CallerState::kUnknown;
  // Only an exiting thread has no memory. For any other, reading "stat" could wait for a lock that
  // execve holds while it closes descriptors.
  if (HasFatalSignal(status) ||
      (status.GetField("VmSize").empty() && HasSignalExitCode(thread_id))) {
    return CallerState::kDying;
  }
  return status.GetField("Name") == "umount" ? CallerState::kUnmounting : CallerState::kAlive;
}

}  // namespace hivefs
