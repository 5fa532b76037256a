#include "fuse/thread_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <cstring>

#include "async/wait.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

std::string GetThreadPath(pid_t thread_id, std::string_view name) {
  return fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
}

// Returns "" for a thread that is not visible.
std::string ReadThreadFile(pid_t thread_id, std::string_view name) {
  auto contents = ReadFileContents(GetThreadPath(thread_id, name));
  return contents.ok() ? *std::move(contents) : "";
}

// Returns the line of proc_pid_syscall(5), or "" if it cannot be read. The files of recent callers
// stay open.
std::string ReadSystemCall(pid_t thread_id) {
  thread_local std::array<std::pair<pid_t, FileDescriptor>, 31> open_files;
  auto& [cached_id, file] = open_files[thread_id % open_files.size()];
  if (cached_id != thread_id) {
    auto opened = OpenDescriptor(GetThreadPath(thread_id, "syscall"), O_RDONLY);
    if (!opened.ok()) return "";
    file = *std::move(opened);
  }
  std::array<char, 256> line{};
  const ssize_t size = pread(file.get(), line.data(), line.size(), 0);
  cached_id = size > 0 ? thread_id : 0;
  return {line.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

constexpr std::array kAttributeSystemCalls{SYS_fstat,   SYS_newfstatat, SYS_statx,
                                           SYS_lseek,   SYS_read,       SYS_readv,
                                           SYS_pread64, SYS_preadv,     SYS_preadv2};

constexpr std::array kRenameAtSystemCalls{
    SYS_renameat2,
#ifdef SYS_renameat
    SYS_renameat,
#endif
};

constexpr std::array kPathSystemCalls{
    SYS_openat,   SYS_openat2,   SYS_mkdirat,    SYS_mknodat,   SYS_unlinkat,   SYS_renameat2,
    SYS_linkat,   SYS_symlinkat, SYS_readlinkat, SYS_faccessat, SYS_faccessat2, SYS_chdir,
#ifdef SYS_renameat
    SYS_renameat,
#endif
#ifdef SYS_open
    SYS_open,     SYS_creat,     SYS_mkdir,      SYS_unlink,    SYS_rmdir,      SYS_rename,
    SYS_link,     SYS_symlink,   SYS_readlink,   SYS_access,
#endif
};

struct SystemCall {
  int number = -1;
  std::array<uint64_t, 6> arguments{};
};

// The number is -1 if the call is unknown.
Task<SystemCall> GetSystemCall(pid_t thread_id) {
  std::string line = ReadSystemCall(thread_id);
  // The request can arrive before its thread sleeps, and this process may have preempted it.
  for (Duration delay = 20us; line.starts_with("running") && delay < 50ms; delay *= 4) {
    co_await SleepFor(delay);
    line = ReadSystemCall(thread_id);
  }
  constexpr size_t kStackPointerIndex = 7;
  const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ');
  SystemCall call;
  uint64_t stack_pointer = 0;
  // A 32-bit program has other numbers, and a kernel or io_uring thread has no user stack.
  bool is_valid = fields.size() > kStackPointerIndex && absl::SimpleAtoi(fields[0], &call.number) &&
                  absl::SimpleHexAtoi(fields[kStackPointerIndex], &stack_pointer) &&
                  stack_pointer > UINT32_MAX;
  for (size_t index = 0; is_valid && index < call.arguments.size(); ++index) {
    is_valid = absl::SimpleHexAtoi(fields[index + 1], &call.arguments[index]);
  }
  co_return is_valid ? call : SystemCall{};
}

}  // namespace

Task<bool> IsReadingAttributes(pid_t thread_id) {
  const SystemCall call = co_await GetSystemCall(thread_id);
  co_return std::ranges::count(kAttributeSystemCalls, call.number) > 0;
}

Task<bool> IsInStatfs(pid_t thread_id) {
  const SystemCall call = co_await GetSystemCall(thread_id);
  co_return call.number == SYS_statfs || call.number == SYS_fstatfs;
}

int ProcessorProbe::GetProcessor(pid_t thread_id) {
  constexpr int kProcessorIndex = 37;  // Field 39 of proc_pid_stat(5), counted from field 2.
  std::array<char, 1024> text{};
  if (std::exchange(thread_id_, thread_id) != thread_id) {
    fmt::format_to(text.data(), "/proc/{0}/task/{0}/stat", thread_id);
    file_ = FileDescriptor(open(text.data(), O_RDONLY | O_CLOEXEC));
  }
  if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return -1;
  const char* field = std::strrchr(text.data(), ')');
  for (int index = 0; field != nullptr && index < kProcessorIndex; ++index)
    field = std::strchr(field + 1, ' ');
  return field != nullptr ? static_cast<int>(std::strtol(field, nullptr, 10)) : -1;
}

std::string PathArgument::ReadPath() const {
  const auto memory = OpenDescriptor(GetThreadPath(thread_id, "mem"), O_RDONLY);
  std::array<char, PATH_MAX + 1> path{};
  if (!memory.ok() ||
      pread(memory->get(), path.data(), PATH_MAX, static_cast<off_t>(address)) <= 0) {
    return "";
  }
  std::string start =
      directory_descriptor == AT_FDCWD ? "cwd" : fmt::format("fd/{}", directory_descriptor);
  if (path.front() == '/') start = "root";
  return fmt::format("{}/{}", GetThreadPath(thread_id, start), path.data());
}

Task<std::optional<PathArgument>> GetRenameTarget(pid_t thread_id) {
  const SystemCall call = co_await GetSystemCall(thread_id);
#ifdef SYS_rename
  if (call.number == SYS_rename) co_return PathArgument{thread_id, AT_FDCWD, call.arguments[1]};
#endif
  if (std::ranges::count(kRenameAtSystemCalls, call.number) == 0) co_return std::nullopt;
  co_return PathArgument{thread_id, static_cast<int>(call.arguments[2]), call.arguments[3]};
}

Task<bool> IsInDescriptorStat(pid_t thread_id) {
  const SystemCall call = co_await GetSystemCall(thread_id);
  co_return call.number == SYS_fstat ||
      (call.number == SYS_newfstatat && (call.arguments[3] & AT_EMPTY_PATH) != 0) ||
      (call.number == SYS_statx && (call.arguments[2] & AT_EMPTY_PATH) != 0);
}

Task<bool> IsCheckingPermissions(pid_t thread_id) {
  const SystemCall call = co_await GetSystemCall(thread_id);
  co_return std::ranges::count(kPathSystemCalls, call.number) > 0;
}

ThreadProgress GetThreadProgress(pid_t thread_id) {
  constexpr std::string_view kStateField = "\nState:\t";
  const std::string status = ReadThreadFile(thread_id, "status");
  const size_t offset = status.find(kStateField);
  if (offset == std::string::npos) return {.is_idle = kill(thread_id, 0) != 0 && errno == ESRCH};
  const char state = status[offset + kStateField.size()];
  if (state != 'R' && state != 'D') return {.is_idle = true};
  const std::string times = ReadThreadFile(thread_id, "schedstat");
  return {.is_runnable = state == 'R',
          .cpu_time = std::chrono::nanoseconds(std::strtoll(times.c_str(), nullptr, 10))};
}

}  // namespace hivefs
