#include "fuse/transport/job_monitor.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(JobMonitorTest, QueuedAndRunningJobsAreRunnable) {
  JobMonitor monitor;
  const JobMonitor::JobId job = monitor.AddJob();
  EXPECT_FALSE(monitor.HasRunnableJob(job - 1));
  EXPECT_TRUE(monitor.HasRunnableJob(job));
  monitor.StartJob(job);
  EXPECT_TRUE(monitor.HasRunnableJob(job));
  monitor.RemoveJob(job);
  EXPECT_FALSE(monitor.HasRunnableJob(job));
}

}  // namespace
}  // namespace hivefs
