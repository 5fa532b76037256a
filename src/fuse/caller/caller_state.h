#pragma once

#include <sys/types.h>

#include <cstdint>
#include <cstdlib>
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

bool HasThreadExited(pid_t thread_id);

// The rest of this file reads /proc, which can block.

// Returns the file `name` of the thread's directory, or "" after an error.
std::string ReadThreadFile(pid_t thread_id, const char* name);

// The fields of proc_pid_status(5). A thread that has exited has none.
class ThreadStatus {
 public:
  explicit ThreadStatus(pid_t thread_id) : text_('\n' + ReadThreadFile(thread_id, "status")) {}

  // These return "" and 0 for an absent field.
  std::string GetField(const char* name) const;
  uint64_t GetNumber(const char* name, int base = 10) const {
    return std::strtoull(GetField(name).c_str(), nullptr, base);
  }

 private:
  std::string text_;
};

CallerState ReadCallerState(pid_t thread_id);
// The result is `thread_id` itself if that thread has exited.
pid_t ReadProcessId(pid_t thread_id);
// Returns the supplementary groups of a thread that has the filesystem user `uid`.
std::optional<std::set<uint32_t>> ReadGroups(pid_t thread_id, uint32_t uid);

}  // namespace hivefs
