#include "client/content/disk_chunk_cache.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// After this time without a finished job, the nodes are asked instead.
constexpr Duration kCacheDiskTimeout = 1s;
constexpr size_t kMaxCacheJobChunkCount = 8;

}  // namespace

Result<std::shared_ptr<DiskChunkCache>> DiskChunkCache::Open(const std::string& directory,
                                                             uint64_t size,
                                                             uint64_t max_backlog_bytes) {
  Result<ChunkCacheFile> file = ChunkCacheFile::Open(directory, size);
  if (file.status().code() == ErrorCode::kInvalidArgument)
    return file.status().WithContext("--cache-directory");
  if (!file.ok()) {
    spdlog::warn("continuing without --cache-directory: {}", file.status().message());
    return std::shared_ptr<DiskChunkCache>();
  }
  if (file->GetSize() != size) {
    spdlog::warn("another mount uses the cache in {}, so it keeps its size of {} bytes", directory,
                 file->GetSize());
  }
  return std::make_shared<DiskChunkCache>(*std::move(file), max_backlog_bytes);
}

DiskChunkCache::~DiskChunkCache() {
  readers_.Stop();
  writer_.Stop();
  LogWriteError();
}

// The main loop does not exist yet at Open.
void DiskChunkCache::AttachThreads() {
  if (std::exchange(is_attached_, true)) return;
  writer_.Attach(file_.descriptor());
  readers_.Attach(file_.descriptor());
}

void DiskChunkCache::LogWriteError() {
  if (write_error_number_ == 0 || std::exchange(has_logged_error_, true)) return;
  spdlog::warn("cannot store chunks in --cache-directory: {}",
               Status::FromErrno(write_error_number_, "the cache's disk").message());
}

Task<BufferList> DiskChunkCache::ReadChunks(std::vector<ChunkDescriptor> chunks) {
  AttachThreads();
  is_stalled_ = is_stalled_ && readers_.GetWorkCount() > 0;
  std::vector<Future<BufferList>> jobs;
  for (std::span rest(chunks); !rest.empty() && !is_stalled_;) {
    const auto part = rest.first(std::min(rest.size(), kMaxCacheJobChunkCount));
    jobs.push_back(readers_.Submit([this, owned = std::vector(part.begin(), part.end())] {
      return ReadChunksBlocking(owned);
    }));
    rest = rest.subspan(part.size());
  }
  BufferList results;
  for (Future<BufferList>& job : jobs) {
    std::optional<BufferList> part = co_await AwaitFor(kCacheDiskTimeout, std::move(job));
    if (!part) {
      is_stalled_ = true;
      break;
    }
    std::ranges::move(*part, std::back_inserter(results));
  }
  results.resize(chunks.size());
  co_return results;
}

BufferList DiskChunkCache::ReadChunksBlocking(const std::vector<ChunkDescriptor>& chunks) {
  BufferList results;
  for (const ChunkDescriptor& chunk : chunks) {
    const ChunkCacheFile::Hit hit = file_.ReadChunk(chunk).value_or(ChunkCacheFile::Hit{});
    if (hit.is_expiring) PostWrite(chunk.hash, hit.bytes);
    results.push_back(hit.bytes);
  }
  return results;
}

void DiskChunkCache::StoreChunk(const ChunkHash& hash, Buffer bytes) {
  AttachThreads();
  LogWriteError();
  PostWrite(hash, std::move(bytes));
}

void DiskChunkCache::PostWrite(const ChunkHash& hash, Buffer bytes) {
  constexpr uint64_t kJobBytes = 256;
  if (backlog_bytes_ > max_backlog_bytes_) return;
  backlog_bytes_ += bytes.size() + kJobBytes;
  writer_.Post([this, hash, bytes = std::move(bytes)] {
    const Status status = file_.StoreChunk(hash, bytes.view());
    backlog_bytes_ -= bytes.size() + kJobBytes;
    if (!status.ok()) write_error_number_ = status.ToErrno();
  });
}

}  // namespace hivefs
