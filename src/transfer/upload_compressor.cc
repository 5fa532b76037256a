#include "transfer/upload_compressor.h"

namespace hivefs {
namespace {

constexpr uint64_t kCompressionCostFactor = 16;
// About 2 ms of compression.
constexpr uint64_t kMaxCompressionBatchCost = kCompressionCostFactor * 512 * kKiB;
// After this many consecutive incompressible chunks, the next one is expected to be incompressible.
constexpr uint64_t kMinIncompressibleChunkCount = 16;

}  // namespace

UploadCompressor::UploadCompressor(Environment& environment)
    : batcher_(environment, kMaxCompressionBatchCost) {}

void UploadCompressor::CompressionJob::Run() {
  for (EncodedChunk& chunk : request.chunks) {
    CompressedBytes compressed = CompressChunk(std::move(chunk.bytes));
    chunk.compression = compressed.compression;
    chunk.bytes = std::move(compressed.bytes);
  }
}

Task<UploadRequest> UploadCompressor::CompressUpload(UploadRequest request) {
  uint64_t cost = 0;
  for (const EncodedChunk& chunk : request.chunks) cost += chunk.bytes.size();
  if (incompressible_chunk_count_ < kMinIncompressibleChunkCount) cost *= kCompressionCostFactor;
  CompressionJob job = co_await batcher_.RunJob({std::move(request)}, cost);
  for (const EncodedChunk& chunk : job.request.chunks) {
    incompressible_chunk_count_ =
        chunk.compression == Compression::kNone ? incompressible_chunk_count_ + 1 : 0;
  }
  co_return std::move(job.request);
}

}  // namespace hivefs
