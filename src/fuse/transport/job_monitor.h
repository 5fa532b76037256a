#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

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

  // False if each job up to `last_job` has ended or sleeps uninterruptibly. A started job also
  // counts as sleeping if /proc does not show this process.
  bool HasRunnableJob(JobId last_job);

 private:
  std::mutex mutex_;
  JobId last_job_ = 0;
  std::map<JobId, std::optional<std::string>> thread_directories_;  // Below /proc, once started.
};

}  // namespace hivefs
