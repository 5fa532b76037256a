#include "fuse/caller/reader_threads.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <unistd.h>

#include <array>
#include <filesystem>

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

// True if `stack` reaches its entry into the kernel, and has no function of a read or a splice. The
// stack of a thread that has a processor is empty or broken.
bool IsInOtherCall(const std::string& stack) {
  const auto has_name = [&stack](const char* name) { return absl::StrContains(stack, name); };
  constexpr std::array kEntryNames{" entry_SYSCALL", " asm_", " ret_from_fork", " el0t_"};
  return std::ranges::any_of(kEntryNames, has_name) && !has_name("_read") && !has_name("splice");
}

}  // namespace

// A thread of low priority can stay runnable for seconds, so only its stack ends the wait early.
std::optional<ReaderState> ReadReaderState(pid_t thread_id) {
  const std::string state = ThreadStatus(thread_id).GetField("State");
  if (state.empty() && !HasThreadExited(thread_id)) return std::nullopt;
  if (!state.starts_with('R') || IsInOtherCall(ReadThreadFile(thread_id, "stack"))) {
    return ReaderState{.may_be_reading = false};
  }
  const std::string statistics = ReadThreadFile(thread_id, "schedstat");
  if (statistics.empty()) return std::nullopt;
  return ReaderState{.cpu_time = std::strtoll(statistics.c_str(), nullptr, 10) * 1ns};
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
      if (state.empty() || state.starts_with('R')) runnable_ids.push_back(thread_id);
    }
  }
  return runnable_ids;
}

}  // namespace hivefs
