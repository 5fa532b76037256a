#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <chrono>
#include <mutex>

#include "base/ids.h"

namespace hivefs {

// A cached read takes its pages first, and the file's size afterwards. If it is preempted between
// the two while the last page is dropped and the size is raised, it returns that page's padding.
// This class knows the threads that may be reading up to the end of a file. Thread-safe.
class ReaderTracker {
 public:
  // For a READ request of the last page, and for the GETATTR that precedes a read beyond the size.
  void AddReader(pid_t thread_id, InodeId inode);
  void RemoveReader(pid_t thread_id);
  // Blocks until each reader of `inode` has run or slept since the call, for at most a second.
  void WaitForReaders(InodeId inode);

 private:
  using Clock = std::chrono::steady_clock;

  struct Read {
    InodeId inode;
    Clock::time_point start_time;

    bool operator==(const Read&) const = default;
  };

  bool IsReading(pid_t thread_id, const Read& read);

  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Read> reads_;
  Clock::time_point pruning_time_;
};

}  // namespace hivefs
