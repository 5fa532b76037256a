#include "transfer/work_batcher.h"

#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

struct LoopProbeJob {
  void Run() { has_run_on_loop = loop->IsCurrent(); }

  EventLoop* loop = &EventLoop::GetCurrent();
  size_t index = 0;
  std::optional<bool> has_run_on_loop;
};

class WorkBatcherTest : public SimulationTest {
 protected:
  // Starts `job_count` jobs of 64 KiB in one turn of the loop.
  size_t CountJobsOnLoop(size_t job_count) {
    std::vector<Future<LoopProbeJob>> futures;
    futures.reserve(job_count);
    for (size_t index = 0; index < job_count; ++index)
      futures.push_back(batcher_.RunJob({.index = index}, 64 * kKiB));
    size_t loop_job_count = 0;
    for (size_t index = 0; index < job_count; ++index) {
      const LoopProbeJob job = Await(std::move(futures[index]));
      EXPECT_EQ(job.index, index);
      EXPECT_TRUE(job.has_run_on_loop.has_value());
      loop_job_count += job.has_run_on_loop == true ? 1 : 0;
    }
    return loop_job_count;
  }

  WorkBatcher<LoopProbeJob> batcher_{environment_, 512 * kKiB};
};

TEST_F(WorkBatcherTest, OnlySmallBatchesRunOnTheLoop) {
  EXPECT_EQ(CountJobsOnLoop(1), 1);
  EXPECT_EQ(CountJobsOnLoop(8), 0);
  EXPECT_EQ(CountJobsOnLoop(17), 1);
}

}  // namespace
}  // namespace hivefs
