#pragma once

#include <memory>
#include <vector>

#include "async/task_scope.h"
#include "io/environment.h"
#include "protocol/chunk.h"

namespace hivefs {

// Compresses the chunks of uploads on worker threads. With many shards an upload has one or two
// chunks. So uploads that start in one turn of the loop share a job, and then leave as one request
// group. It belongs to one loop.
class UploadCompressor {
 public:
  explicit UploadCompressor(Environment& environment) : environment_(environment) {}

  Future<UploadRequest> CompressUpload(UploadRequest request);

 private:
  struct Job {
    std::vector<UploadRequest> requests;
    std::vector<Promise<UploadRequest>> promises;
    uint64_t cost = 0;  // In bytes that could be hashed in the same time.
  };

  Task<> RunJob(std::shared_ptr<Job> job);

  Environment& environment_;
  std::shared_ptr<Job> open_job_;
  // Of the last job. It predicts the next one's cost, because sampling would stall the loop.
  bool was_compressible_ = true;
  TaskScope scope_;
};

}  // namespace hivefs
