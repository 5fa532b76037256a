#include "fuse/own_calls/page_probe.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

namespace hivefs {
namespace {

using enum NodeAccess::PageState;

// No failure of the program has these exit codes.
constexpr int kUpToDateExitCode = 40;
constexpr int kNotUpToDateExitCode = 41;

}  // namespace

NodeAccess::PageState ProbePageByReading(int descriptor, off_t offset) {
  if (posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM) != 0) return kUnknown;
  char byte = 0;
  const ssize_t count = pread(descriptor, &byte, 1, offset);
  if (count == 1) return kUpToDate;
  return count < 0 && errno == EBADF ? kNotUpToDate : kUnknown;
}

NodeAccess::PageState ProbePageByMapping(int descriptor, off_t offset) {
  std::array<std::string, 3> words{"/proc/self/exe", kPageProbeCommand, std::to_string(offset)};
  const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data()};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  pid_t child_id = 0;
  int status = 0;
  if (posix_spawn_file_actions_adddup2(&actions, descriptor, STDIN_FILENO) == 0 &&
      posix_spawn(&child_id, arguments[0], &actions, nullptr, arguments.data(), environ) == 0) {
    TEMP_FAILURE_RETRY(waitpid(child_id, &status, 0));
  }
  posix_spawn_file_actions_destroy(&actions);
  if (status == W_EXITCODE(kUpToDateExitCode, 0)) return kUpToDate;
  return status == W_EXITCODE(kNotUpToDateExitCode, 0) ? kNotUpToDate : kUnknown;
}

void RunPageProbe(off_t offset) {
  void* address = mmap(nullptr, kKernelPageSize, PROT_NONE, MAP_PRIVATE, STDIN_FILENO, offset);
  unsigned char residency = 0;
  if (address == MAP_FAILED || mincore(address, kKernelPageSize, &residency) != 0) _exit(1);
  _exit((residency & 1) != 0 ? kUpToDateExitCode : kNotUpToDateExitCode);
}

}  // namespace hivefs
