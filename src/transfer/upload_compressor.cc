#include "transfer/upload_compressor.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr uint64_t kCompressionCostFactor = 16;
// About 2 ms of compression. Further uploads go to another worker.
constexpr uint64_t kMaxCompressionJobCost = kCompressionCostFactor * 512 * kKiB;

void CompressChunks(UploadRequest& request) {
  for (EncodedChunk& chunk : request.chunks) {
    CompressedBytes compressed = CompressChunk(std::move(chunk.bytes));
    chunk.compression = compressed.compression;
    chunk.bytes = std::move(compressed.bytes);
  }
}

}  // namespace

Future<UploadRequest> UploadCompressor::CompressUpload(UploadRequest request) {
  if (!open_job_ || open_job_->cost >= kMaxCompressionJobCost) {
    open_job_ = std::make_shared<Job>();
    scope_.Spawn(RunJob(open_job_));
  }
  for (const EncodedChunk& chunk : request.chunks)
    open_job_->cost += chunk.bytes.size() * (was_compressible_ ? kCompressionCostFactor : 1);
  open_job_->requests.push_back(std::move(request));
  return open_job_->promises.emplace_back().GetFuture();
}

Task<> UploadCompressor::RunJob(std::shared_ptr<Job> job) {
  co_await YieldToLoop();
  if (open_job_ == job) open_job_.reset();
  std::vector<UploadRequest> compressed = co_await environment_.RunOnWorkerIfLarge(
      job->cost, [requests = std::move(job->requests)]() mutable {
        std::ranges::for_each(requests, CompressChunks);
        return std::move(requests);
      });
  was_compressible_ = false;
  for (size_t index = 0; index < compressed.size(); ++index) {
    for (const EncodedChunk& chunk : compressed[index].chunks)
      was_compressible_ |= chunk.compression != Compression::kNone;
    job->promises[index].SetValue(std::move(compressed[index]));
  }
}

}  // namespace hivefs
