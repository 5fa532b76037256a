#include "fuse/caller/caller_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <iterator>
#include <map>
#include <sstream>

#include "io/posix_file.h"

namespace hivefs {
namespace {

using StatusFields = std::map<std::string, std::string>;

constexpr uint64_t GetSignalBit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

// The default action of every other signal ends the process.
constexpr uint64_t kNonFatalSignals =
    GetSignalBit(SIGCHLD) | GetSignalBit(SIGCONT) | GetSignalBit(SIGURG) | GetSignalBit(SIGWINCH) |
    GetSignalBit(SIGSTOP) | GetSignalBit(SIGTSTP) | GetSignalBit(SIGTTIN) | GetSignalBit(SIGTTOU);

// Returns the fields of proc_pid_status(5), or none if `directory` is not visible.
StatusFields ReadStatusFields(const std::string& directory) {
  StatusFields fields;
  const Result<std::string> text = ReadFileContents(directory + "/status");
  if (!text.ok()) return fields;
  for (const absl::string_view line : absl::StrSplit(*text, '\n')) {
    const std::pair<std::string, std::string> field =
        absl::StrSplit(line, absl::MaxSplits(":\t", 1));
    fields.insert(field);
  }
  return fields;
}

bool HasFatalSignal(StatusFields& fields) {
  const auto get_mask = [&](const char* name) {
    return std::strtoull(fields[name].c_str(), nullptr, 16);
  };
  return ((get_mask("SigPnd") | get_mask("ShdPnd")) &
          ~(get_mask("SigBlk") | get_mask("SigIgn") | get_mask("SigCgt") | kNonFatalSignals)) != 0;
}

// An exiting thread has taken its signal from the pending set, and has it in its exit code.
bool HasSignalExitCode(const std::string& directory) {
  constexpr size_t kExitCodeIndex = 50;  // Field 52 of proc_pid_stat(5), counted from field 2.
  const Result<std::string> line = ReadFileContents(directory + "/stat");
  if (!line.ok()) return false;
  const std::vector<std::string> fields = absl::StrSplit(line->substr(line->rfind(')') + 1), ' ');
  int exit_code = 0;
  return fields.size() > kExitCodeIndex && absl::SimpleAtoi(fields[kExitCodeIndex], &exit_code) &&
         WIFSIGNALED(exit_code);
}

std::string ReadThreadField(pid_t thread_id, const char* name) {
  return ReadStatusFields(fmt::format("/proc/{0}/task/{0}", thread_id))[name];
}

}  // namespace

std::string ReadSchedulerState(pid_t thread_id) { return ReadThreadField(thread_id, "State"); }

std::optional<pid_t> ReadProcessId(pid_t thread_id) {
  pid_t process_id = 0;
  if (!absl::SimpleAtoi(ReadThreadField(thread_id, "Tgid"), &process_id)) return std::nullopt;
  return process_id;
}

std::optional<std::set<uint32_t>> ReadGroups(pid_t thread_id, uint32_t uid) {
  StatusFields fields = ReadStatusFields(fmt::format("/proc/{0}/task/{0}", thread_id));
  if (!fields["Uid"].ends_with(fmt::format("\t{}", uid))) {
    return std::nullopt;
  }
  std::istringstream groups(fields["Groups"]);
  return std::set<uint32_t>(std::istream_iterator<uint32_t>(groups),
                            std::istream_iterator<uint32_t>());
}

CallerState ReadCallerState(pid_t thread_id) {
  const std::string directory = fmt::format("/proc/{0}/task/{0}", thread_id);
  StatusFields fields = ReadStatusFields(directory);
  if (!fields.contains("SigPnd")) return CallerState::kUnknown;
  // Only an exiting thread has no memory. For any other, reading "stat" could wait for a lock that
  // execve holds while it closes descriptors.
  if (HasFatalSignal(fields) || (!fields.contains("VmSize") && HasSignalExitCode(directory))) {
    return CallerState::kDying;
  }
  return fields["Name"] == "umount" ? CallerState::kUnmounting : CallerState::kAlive;
}

}  // namespace hivefs
