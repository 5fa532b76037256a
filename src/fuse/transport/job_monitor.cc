#include "fuse/transport/job_monitor.h"

#include <algorithm>
#include <filesystem>

#include "io/posix_file.h"

namespace hivefs {

JobMonitor::JobId JobMonitor::AddJob() {
  const std::lock_guard lock(mutex_);
  thread_directories_.emplace(++last_job_, std::nullopt);
  return last_job_;
}

JobMonitor::JobId JobMonitor::GetLastJob() {
  const std::lock_guard lock(mutex_);
  return last_job_;
}

void JobMonitor::StartJob(JobId job) {
  // Unlike the thread's id, this link is also valid in the /proc of an outer PID namespace.
  std::error_code error;
  thread_local const std::string directory =
      std::filesystem::read_symlink("/proc/thread-self", error);
  const std::lock_guard lock(mutex_);
  thread_directories_[job] = directory;
}

void JobMonitor::RemoveJob(JobId job) {
  const std::lock_guard lock(mutex_);
  thread_directories_.erase(job);
}

bool JobMonitor::HasRunnableJob(JobId last_job) {
  std::unique_lock lock(mutex_);
  const std::map jobs(thread_directories_.begin(), thread_directories_.upper_bound(last_job));
  lock.unlock();
  return std::ranges::any_of(jobs, [](const auto& job) {
    const std::optional<std::string>& directory = job.second;
    if (!directory) return true;
    if (directory->empty()) return false;
    const Result<std::string> status = ReadFileContents("/proc/" + *directory + "/status");
    return !status.ok() || status->find("\nState:\tD") == std::string::npos;
  });
}

}  // namespace hivefs
