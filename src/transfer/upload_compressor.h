#pragma once

#include "protocol/chunk.h"
#include "transfer/work_batcher.h"

namespace hivefs {

// Compresses the chunks of uploads on worker threads. Uploads that start in one turn of the loop
// share a worker, and then leave as one request group. It belongs to one loop.
class UploadCompressor {
 public:
  explicit UploadCompressor(Environment& environment);

  Task<UploadRequest> CompressUpload(UploadRequest request);

 private:
  struct CompressionJob {
    void Run();

    UploadRequest request;
  };

  // The chunks since the last compressible one. They predict the next chunk's cost, because
  // sampling would stall the loop.
  uint64_t incompressible_chunk_count_ = 0;
  WorkBatcher<CompressionJob> batcher_;
};

}  // namespace hivefs
