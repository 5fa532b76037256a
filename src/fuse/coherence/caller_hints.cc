#include "fuse/coherence/caller_hints.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <sstream>
#include <thread>

#include "io/posix_file.h"

namespace hivefs {
namespace {

// In the /proc of another PID namespace, a request's thread id names another thread.
bool IsProcOfOwnNamespace() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

}  // namespace

AppendFlag ReadAppendFlag(pid_t thread_id) {
  constexpr int kMaxAttemptCount = 1000;
  constexpr uint64_t kNoAppendBit = 0x20;  // RWF_NOAPPEND of Linux 6.9.
  std::string line;
  // The thread has sent its request, but may not be asleep yet.
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const Result<std::string> contents =
        ReadFileContents(fmt::format("/proc/{}/syscall", thread_id));
    line = contents.ok() ? *contents : "";
    if (!line.starts_with("running")) break;
    std::this_thread::sleep_for(100us);
  }
  std::istringstream fields(line);
  int64_t number = -1;
  std::array<uint64_t, 6> arguments{};
  fields >> number >> std::hex;
  for (uint64_t& argument : arguments) fields >> argument;
  if (!fields || !IsProcOfOwnNamespace()) return AppendFlag::kMayAppend;
  if (number == SYS_pwritev2) {
    if ((arguments[5] & kNoAppendBit) != 0) return AppendFlag::kNoAppend;
    return (arguments[5] & RWF_APPEND) != 0 ? AppendFlag::kMayAppend : AppendFlag::kNone;
  }
  constexpr std::array kCallsWithoutFlags{SYS_write,   SYS_writev,   SYS_pwrite64,
                                          SYS_pwritev, SYS_sendfile, SYS_splice};
  return std::ranges::count(kCallsWithoutFlags, number) > 0 ? AppendFlag::kNone
                                                            : AppendFlag::kMayAppend;
}

bool MayHoldLease(pid_t thread_id) {
  std::error_code error;
  std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", thread_id), error);
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const Result<std::string> contents = ReadFileContents(entry->path());
    const bool is_closed = contents.status().ToErrno() == ENOENT;
    if (contents.ok() ? contents->find(" LEASE ") != std::string::npos : !is_closed) return true;
  }
  return error || !IsProcOfOwnNamespace();
}

}  // namespace hivefs
