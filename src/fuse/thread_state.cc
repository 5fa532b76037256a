#include "fuse/thread_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <csignal>
#include <cstdlib>

#include "io/posix_file.h"

namespace hivefs {
namespace {

// Returns "" for a thread that is not visible.
std::string ReadThreadFile(pid_t thread_id, std::string_view name) {
  auto contents = ReadFileContents(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name));
  return contents.ok() ? *std::move(contents) : "";
}

}  // namespace

// The kernel turns every fatal signal into a pending SIGKILL for each thread. Once the thread is
// exiting, the signal is in its exit code instead.
bool IsThreadKilled(pid_t thread_id) {
  constexpr std::string_view kPendingField = "\nSigPnd:";
  const std::string status = ReadThreadFile(thread_id, "status");
  const size_t offset = status.find(kPendingField);
  if (offset == std::string::npos) return false;
  const uint64_t signals = std::strtoull(&status[offset + kPendingField.size()], nullptr, 16);
  if ((signals & (1U << (SIGKILL - 1))) != 0) return true;

  // Only an exiting thread has no memory. For any other, reading "stat" could deadlock: it needs a
  // lock that execve holds while it closes descriptors.
  if (status.find("\nVmSize:") != std::string::npos) return false;
  constexpr size_t kExitCodeIndex = 50;  // Field 52 of proc_pid_stat(5), counted from field 2.
  const std::string line = ReadThreadFile(thread_id, "stat");
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  int exit_code = 0;
  return fields.size() > kExitCodeIndex && absl::SimpleAtoi(fields[kExitCodeIndex], &exit_code) &&
         WIFSIGNALED(exit_code);
}

bool IsUnmountProgram(pid_t thread_id) { return ReadThreadFile(thread_id, "comm") == "umount\n"; }

ThreadProgress GetThreadProgress(pid_t thread_id) {
  constexpr std::string_view kStateField = "\nState:\t";
  const std::string status = ReadThreadFile(thread_id, "status");
  const size_t offset = status.find(kStateField);
  if (offset == std::string::npos) return {.is_idle = kill(thread_id, 0) != 0 && errno == ESRCH};
  const char state = status[offset + kStateField.size()];
  if (state != 'R' && state != 'D') return {.is_idle = true};
  const std::string times = ReadThreadFile(thread_id, "schedstat");
  return {.cpu_time = std::chrono::nanoseconds(std::strtoll(times.c_str(), nullptr, 10))};
}

}  // namespace hivefs
