#include "fuse/caller/reader_threads.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>

#include "fuse/caller/caller_hints.h"

namespace hivefs {
namespace {

// A process that has exited has no entries.
std::optional<std::vector<pid_t>> ListIds(const std::string& directory) {
  std::vector<pid_t> ids;
  std::error_code error;
  std::filesystem::directory_iterator entry(directory, error);
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    pid_t id = 0;
    if (absl::SimpleAtoi(entry->path().filename().native(), &id)) ids.push_back(id);
  }
  if (error && error.value() != ENOENT && error.value() != ESRCH) return std::nullopt;
  return ids;
}

// The kernel may skip a thread if one that it has listed exits during the listing.
std::optional<std::vector<pid_t>> ListThreads(pid_t process_id) {
  while (true) {
    auto ids = ListIds(fmt::format("/proc/{}/task", process_id));
    if (!ids || std::ranges::none_of(*ids, HasThreadExited)) return ids;
  }
}

// True if `stack` reaches its entry into the kernel, and has none of `names`. The stack of a thread
// that has a processor is empty or broken.
bool LacksFunctions(const std::string& stack, std::initializer_list<const char*> names) {
  const auto has_name = [&stack](const char* name) { return absl::StrContains(stack, name); };
  constexpr std::array kEntryNames{" entry_SYSCALL", " asm_", " ret_from_fork", " el0t_"};
  return std::ranges::any_of(kEntryNames, has_name) && std::ranges::none_of(names, has_name);
}

}  // namespace

// A thread of low priority can stay runnable for seconds, so only its stack ends the wait early.
std::optional<ReaderState> ReadReaderState(pid_t thread_id) {
  const std::string state = ThreadStatus(thread_id).GetField("State");
  if (state.empty() && !HasThreadExited(thread_id)) return std::nullopt;
  if (!state.starts_with('R') ||
      LacksFunctions(ReadThreadFile(thread_id, "stack"), {"_read", "splice"})) {
    return ReaderState{.may_be_reading = false};
  }
  const std::string statistics = ReadThreadFile(thread_id, "schedstat");
  if (statistics.empty()) return std::nullopt;
  return ReaderState{.cpu_time = std::strtoll(statistics.c_str(), nullptr, 10) * 1ns};
}

// The wait for a page is killable, which /proc shows as the state D.
std::optional<uint64_t> ReadPageWait(pid_t thread_id, InodeId inode) {
  const ThreadStatus status(thread_id);
  const std::string state = status.GetField("State");
  if (state.empty() ? HasThreadExited(thread_id) : !state.starts_with('D')) return std::nullopt;
  if (LacksFunctions(ReadThreadFile(thread_id, "stack"),
                     {" filemap_get_pages", " filemap_read", " filemap_splice_read"}) ||
      IsReadingOtherFile(thread_id, inode)) {
    return std::nullopt;
  }
  return state.empty() ? 0 : status.GetNumber("voluntary_ctxt_switches");
}

// Newer kernels return the pages that are up to date first (filemap_get_pages). Linux 6.12 does
// not, and 7.3 is the oldest one on which we have seen that.
bool DoesKernelSleepWithPages() {
  utsname system{};
  uname(&system);
  return strverscmp(system.release, "7.3") < 0;
}

std::optional<std::vector<pid_t>> ScanRunnableThreads() {
  const std::optional<std::vector<pid_t>> process_ids = ListIds("/proc");
  if (!process_ids || process_ids->empty()) return std::nullopt;
  std::vector<pid_t> runnable_ids;
  for (const pid_t process_id : *process_ids) {
    if (process_id == getpid()) continue;
    const std::optional<std::vector<pid_t>> thread_ids = ListThreads(process_id);
    if (!thread_ids) return std::nullopt;
    for (const pid_t thread_id : *thread_ids) {
      const std::string state = ThreadStatus(thread_id).GetField("State");
      if (state.empty() || state.starts_with('R') || state.starts_with('D'))
        runnable_ids.push_back(thread_id);
    }
  }
  return runnable_ids;
}

}  // namespace hivefs
