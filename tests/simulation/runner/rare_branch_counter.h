#pragma once

#include <spdlog/logger.h>

#include <memory>

#include "simulation/workloads/workload.h"

namespace hivefs {

// While it exists, counts the log messages that show that a rare branch of the production code ran.
class RareBranchCounter {
 public:
  explicit RareBranchCounter(EventCounts& event_counts);
  RareBranchCounter(const RareBranchCounter&) = delete;
  RareBranchCounter& operator=(const RareBranchCounter&) = delete;
  ~RareBranchCounter();

 private:
  std::shared_ptr<spdlog::logger> output_logger_;
};

}  // namespace hivefs
