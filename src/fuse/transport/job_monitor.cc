#include "fuse/transport/job_monitor.h"

#include <unistd.h>

#include <algorithm>

#include "fuse/caller/caller_state.h"

namespace hivefs {

JobMonitor::JobId JobMonitor::AddJob() {
  const MutexLock lock(mutex_);
  thread_ids_.emplace(++last_job_, std::nullopt);
  return last_job_;
}

JobMonitor::JobId JobMonitor::GetLastJob() {
  const MutexLock lock(mutex_);
  return last_job_;
}

void JobMonitor::StartJob(JobId job) {
  const MutexLock lock(mutex_);
  thread_ids_[job] = gettid();
}

void JobMonitor::RemoveJob(JobId job) {
  const MutexLock lock(mutex_);
  thread_ids_.erase(job);
}

bool JobMonitor::HasRunnableJob(JobId last_job) {
  MutexLock lock(mutex_);
  const std::map jobs(thread_ids_.begin(), thread_ids_.upper_bound(last_job));
  lock.Unlock();
  return std::ranges::any_of(jobs, [](const auto& job) {
    const std::optional<pid_t>& thread_id = job.second;
    return !thread_id || !ThreadStatus(*thread_id).GetField("State").starts_with('D');
  });
}

}  // namespace hivefs
