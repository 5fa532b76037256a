#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "async/task.h"
#include "base/buffer.h"
#include "io/environment.h"

namespace hivefs {

// Moves the data of waiting WRITE requests to unnamed files, whose pages the kernel can reclaim. So
// the mount can read the requests behind them.
class WriteSpill {
 public:
  // Nothing is moved if `directory` is empty.
  WriteSpill(Environment& environment, std::string directory)
      : environment_(environment), directory_(std::move(directory)) {}

  // False at the limit of the files' total size, and for a while after a failure.
  bool IsAvailable() const;
  // Replaces `data` with a mapping of such a file. Returns false after a failure.
  Task<bool> MoveToFile(Buffer& data);

 private:
  Environment& environment_;
  const std::string directory_;
  // A mapping can outlive this object, and end on any thread.
  std::shared_ptr<std::atomic<uint64_t>> used_bytes_ = std::make_shared<std::atomic<uint64_t>>(0);
  TimePoint retry_time_;
};

}  // namespace hivefs
