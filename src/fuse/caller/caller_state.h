#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>

namespace hivefs {

// A hint about a thread that awaits a reply. The kernel's interrupt does not say whether its signal
// is fatal. A wrong hint costs an EINTR without effect, or a longer wait.
enum class CallerState : uint8_t {
  kUnknown,  // The thread has exited, or is outside the mount's PID namespace.
  kAlive,
  kUnmounting,  // The thread belongs to umount(8).
  kDying,       // A fatal signal is pending for the thread, or is ending it.
};

// Is called on a worker thread.
using CallerProbe = std::function<CallerState(pid_t thread_id)>;

// These functions read /proc, which can block.
CallerState ReadCallerState(pid_t thread_id);
// Returns the field "State" of proc_pid_status(5), or "" if the thread has exited.
std::string ReadSchedulerState(pid_t thread_id);
std::optional<pid_t> ReadProcessId(pid_t thread_id);
// Returns the supplementary groups of a thread that has the filesystem user `uid`.
std::optional<std::set<uint32_t>> ReadGroups(pid_t thread_id, uint32_t uid);

}  // namespace hivefs
