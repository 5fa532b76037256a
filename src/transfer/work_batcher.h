#pragma once

#include <memory>
#include <vector>

#include "async/wait.h"
#include "io/environment.h"

namespace hivefs {

// Runs CPU-bound jobs in batches. With many shards a request has one or two chunks, which do not
// justify a thread switch, but all requests together would saturate the loop. So the jobs of one
// turn of the loop share a worker, and complete together. A small batch runs on the loop.
//
// A Job has a method Run(), which uses only the job's own members. It belongs to one loop.
template <typename Job>
class WorkBatcher {
 public:
  // Costs are in bytes that could be hashed in the same time. A batch ends at `max_batch_cost`, and
  // further jobs go to another worker.
  WorkBatcher(Environment& environment, uint64_t max_batch_cost)
      : environment_(environment), max_batch_cost_(max_batch_cost) {}

  // Returns `job` after its Run().
  Future<Job> RunJob(Job job, uint64_t cost) {
    if (!open_batch_ || open_batch_->cost >= max_batch_cost_) {
      open_batch_ = std::make_shared<Batch>();
      scope_.Spawn(RunBatch(open_batch_));
    }
    open_batch_->cost += cost;
    open_batch_->jobs.push_back(std::move(job));
    return open_batch_->promises.emplace_back().GetFuture();
  }

 private:
  struct Batch {
    std::vector<Job> jobs;
    std::vector<Promise<Job>> promises;
    uint64_t cost = 0;
  };

  Task<> RunBatch(std::shared_ptr<Batch> batch) {
    co_await YieldToLoop();
    if (open_batch_ == batch) open_batch_.reset();
    auto run_jobs = [jobs = std::move(batch->jobs)]() mutable {
      for (Job& job : jobs) job.Run();
      return std::move(jobs);
    };
    std::vector<Job> jobs =
        co_await environment_.RunOnWorkerIfLarge(batch->cost, std::move(run_jobs));
    for (size_t index = 0; index < jobs.size(); ++index)
      batch->promises[index].SetValue(std::move(jobs[index]));
  }

  Environment& environment_;
  const uint64_t max_batch_cost_;
  std::shared_ptr<Batch> open_batch_;
  TaskScope scope_;
};

}  // namespace hivefs
