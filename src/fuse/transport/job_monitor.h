#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>

#include "base/mutex.h"

namespace hivefs {

// Tells the jobs of a thread pool that wait for a kernel lock from those that wait for a processor.
// Thread-safe.
class JobMonitor {
 public:
  using JobId = uint64_t;

  JobId AddJob();
  JobId GetLastJob();
  // The job's own thread calls these.
  void StartJob(JobId job);
  void RemoveJob(JobId job);

  // False if each job up to `last_job` has ended or sleeps uninterruptibly.
  bool HasRunnableJob(JobId last_job);

 private:
  Mutex mutex_;
  JobId last_job_ ABSL_GUARDED_BY(mutex_) = 0;
  // Set once the job has started.
  std::map<JobId, std::optional<pid_t>> thread_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
