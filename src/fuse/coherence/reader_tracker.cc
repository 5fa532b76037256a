#include "fuse/coherence/reader_tracker.h"

#include <thread>

#include "fuse/thread_state.h"

namespace hivefs {
namespace {

constexpr Duration kMaxReadDuration = 5s;
constexpr Duration kWaitTimeout = 1s;
// A smaller advance could be an interrupt.
constexpr Duration kMinCpuTime = 100us;

}  // namespace

void ReaderTracker::AddReader(pid_t thread_id, InodeId inode) {
  const Clock::time_point now = Clock::now();
  const std::lock_guard lock(mutex_);
  reads_[thread_id] = {inode, now};
  if (now < pruning_time_ + kMaxReadDuration) return;
  absl::erase_if(reads_, [&](const auto& item) { return item.second.start_time < pruning_time_; });
  pruning_time_ = now;
}

void ReaderTracker::RemoveReader(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  reads_.erase(thread_id);
}

bool ReaderTracker::IsReading(pid_t thread_id, const Read& read) {
  const std::lock_guard lock(mutex_);
  const auto found = reads_.find(thread_id);
  return found != reads_.end() && found->second == read;
}

void ReaderTracker::WaitForReaders(InodeId inode) {
  std::vector<std::pair<pid_t, Read>> reads;
  {
    const std::lock_guard lock(mutex_);
    std::ranges::copy_if(reads_, std::back_inserter(reads),
                         [&](const auto& item) { return item.second.inode == inode; });
  }
  const Clock::time_point deadline = Clock::now() + kWaitTimeout;
  for (const auto& [thread_id, read] : reads) {
    std::optional<Duration> first_cpu_time;
    while (IsReading(thread_id, read) && Clock::now() < deadline) {
      const ThreadProgress progress = GetThreadProgress(thread_id);
      first_cpu_time = first_cpu_time.value_or(progress.cpu_time);
      if (!progress.is_runnable || progress.cpu_time >= *first_cpu_time + kMinCpuTime) break;
      std::this_thread::sleep_for(50us);
    }
  }
}

}  // namespace hivefs
