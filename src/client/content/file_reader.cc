#include "client/content/file_reader.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "async/wait.h"
#include "base/buffer_slices.h"
#include "transfer/snapshot_calls.h"

namespace hivefs {
namespace {

using Kind = FilePart::Kind;

constexpr uint32_t kPageExtentCount = 2048;
// A small read of a file whose map exceeds the cache would use one extent of each page.
constexpr uint32_t kSmallPageExtentCount = 16;
constexpr uint64_t kMaxSmallReadBytes = 128 * kKiB;
// A chunk is lost if it is absent although this many fresh file maps in a row name it.
constexpr int kMaxMissingCount = 3;

constexpr size_t kMaxStreamCount = 8;
// The kernel's concurrent reads of one stream arrive out of order.
constexpr uint64_t kStreamToleranceBytes = 16 * kMiB;
// The window is this multiple of the bytes that the stream has read.
constexpr uint64_t kReadaheadGrowth = 4;
constexpr uint64_t kMinReadaheadBytes = 256 * kKiB;
constexpr uint64_t kMaxReadaheadBytes = 48 * kMiB;
// Other reads queue behind a window, so it is at most this plus two seconds of recent downloads.
constexpr uint64_t kBaseReadaheadBytes = 4 * kMiB;
constexpr uint64_t kRequestsPerWindow = 6;
constexpr Duration kReadaheadIdleTimeout = 500ms;
constexpr Duration kReadStallTimeout = 1s;

std::vector<Extent> ListExtents(const std::vector<FilePart>& parts, bool includes_uncommitted) {
  std::vector<Extent> extents;
  for (const FilePart& part : parts) {
    if (part.kind == Kind::kChunk && (includes_uncommitted || !part.pending)) {
      extents.push_back(part.extent);
    }
  }
  return extents;
}

// A read that waits for an unreachable shard must not block the reads of other shards.
Task<> HoldReadPermit([[maybe_unused]] Semaphore::Permit permit) {
  co_await SleepFor(kReadStallTimeout);
}

}  // namespace

Task<Result<BufferList>> FileReader::Read(uint64_t offset, size_t length) {
  if (offset >= kMaxFileSize) co_return BufferList();
  TaskScope permit_scope;
  if (length > kMaxSmallReadBytes) {
    const bool needs_download =
        NeedsDownload(HIVEFS_CO_TRY(co_await ResolveParts(offset, offset + length)));
    Semaphore& budget = needs_download ? registry_.read_budget : registry_.local_read_budget;
    Semaphore::Permit permit = co_await budget.Acquire(length);
    permit_scope.Spawn(HoldReadPermit(std::move(permit)));
  }
  ChunkHash missing_hash;
  for (int missing_count = 0;;) {
    auto parts = HIVEFS_CO_TRY(co_await ResolveParts(offset, offset + length));
    parts = view_.InsertTailBytes(std::move(parts));
    StartReadahead(offset, length);
    const ChunkHash previous_hash = missing_hash;
    Result<BufferList> data = co_await ReadParts(std::move(parts), missing_hash);
    if (data.ok()) {
      registry_.read_bytes += GetTotalSize(*data);
      co_return data;
    }
    if (data.status().code() == ErrorCode::kTimeout) continue;
    missing_count = missing_hash == previous_hash ? missing_count + 1 : 0;
    if (data.status().code() != ErrorCode::kNotFound || missing_count == kMaxMissingCount) {
      spdlog::error("read of inode {} at offset {} failed: {}", view_.GetInode(), offset,
                    data.status().message());
      co_return Status::FromErrno(EIO, data.status().message());
    }
    view_.DropCommittedMap();
  }
}

Task<Result<uint64_t>> FileReader::Seek(uint64_t offset, int whence) {
  constexpr size_t kPartCount = 64;
  if (offset >= view_.GetSize()) co_return Status::FromErrno(ENXIO);
  if (view_.IsKnownDense()) co_return whence == SEEK_HOLE ? view_.GetSize() : offset;
  while (offset < view_.GetSize()) {
    const auto parts = HIVEFS_CO_TRY(co_await ResolveParts(offset, kMaxFileSize, kPartCount));
    for (const FilePart& part : parts) {
      if ((part.kind == Kind::kHole) == (whence == SEEK_HOLE)) co_return part.begin;
      offset = part.end;
    }
  }
  if (whence != SEEK_HOLE) co_return Status::FromErrno(ENXIO);
  co_return view_.GetSize();
}

Task<Result<std::vector<FilePart>>> FileReader::ResolveParts(uint64_t begin, uint64_t end,
                                                             size_t max_count) {
  // Concurrent calls that each need several pages would otherwise evict each other's first.
  const auto retention = view_.RetainRange(begin, max_count == SIZE_MAX ? end : begin);
  for (bool has_fetched = false;; has_fetched = true) {
    std::vector<FilePart> parts;
    view_.VisitParts(begin, std::min(end, view_.GetSize()), [&](FilePart part) {
      return parts.emplace_back(std::move(part)).kind != Kind::kUnknown && parts.size() < max_count;
    });
    if (parts.empty() || parts.back().kind != Kind::kUnknown) co_return parts;
    // A second page could evict the first.
    if (has_fetched && max_count != SIZE_MAX && parts.size() > 1) {
      parts.pop_back();
      co_return parts;
    }
    const bool is_small = view_.ExceedsMapBudget() && end - begin <= kMaxSmallReadBytes;
    HIVEFS_CO_TRY(co_await FetchPage(parts.back().begin,
                                     is_small ? kSmallPageExtentCount : kPageExtentCount));
  }
}

bool FileReader::NeedsDownload(const std::vector<FilePart>& parts) const {
  return std::ranges::any_of(parts, [this](const FilePart& part) {
    if (part.pending && (!part.pending->data.empty() || part.pending->location)) return false;
    return part.kind == Kind::kChunk && !chunk_cache_.HasChunk(part.extent.hash);
  });
}

Task<Status> FileReader::FetchPage(uint64_t offset, uint32_t extent_count) {
  if (FileView::PageFetch* other_fetch = view_.FindFetch(offset)) {
    co_await other_fetch->finished.Wait();
    co_return Status();
  }
  const auto fetch = view_.StartFetch(offset);
  const absl::Cleanup finish_fetch = [&] { view_.FinishFetch(fetch); };
  const ShardId shard = router_.GetShardMap()->GetMetadataShard(view_.GetInode()).id;
  const GetExtentsRequest request{view_.GetInode(), offset, extent_count};
  Task<Result<GetExtentsReply>> call =
      snapshot_.number
          ? ReadFromSnapshot(router_, request.inode, GetSnapshotExtentsRequest{snapshot_, request})
          : router_.Call(shard, request);
  const GetExtentsReply page = HIVEFS_CO_TRY(co_await call);
  // After an eviction that this host has not noticed, the page may be of another host's version.
  // It would mix with the cached pages, and changes that rest on it would be exported without it.
  const uint64_t generation = view_.GetOwnedGeneration();
  if (!fetch->is_obsolete && generation != 0 && page.owner_generation > generation) {
    co_return Status::FromErrno(
        EIO, fmt::format("the ownership of inode {} is lost: its generation is {}, not {}",
                         view_.GetInode(), page.owner_generation, generation));
  }
  view_.InstallPage(fetch, page);
  co_return Status();
}

Task<Result<BufferList>> FileReader::ReadParts(std::vector<FilePart> parts,
                                               ChunkHash& missing_hash) {
  std::vector<Task<>> journal_reads;
  for (FilePart& part : parts) {
    if (!part.pending) continue;
    if (!part.pending->data.empty()) {
      BufferList slices;
      AppendSlices(part.pending->data, part.extent.chunk_offset, part.extent.length, slices);
      part = {part.begin, part.end, Kind::kBytes, JoinBuffers(slices)};
    } else if (const auto location = part.pending->location) {
      journal_reads.push_back(ReadJournaledPart(part, *location));
    }
  }
  if (!journal_reads.empty()) co_await AwaitAll(std::move(journal_reads));

  const auto entries =
      chunk_cache_.RequestChunks(ListExtents(parts, /*includes_uncommitted=*/true));
  BufferList data;
  size_t entry_index = 0;
  for (FilePart& part : parts) {
    if (part.kind == Kind::kHole) AppendZeroSlices(part.end - part.begin, data);
    if (part.kind == Kind::kBytes) data.push_back(std::move(part.bytes));
    if (part.kind != Kind::kChunk) continue;
    HostChunkCache::Entry& entry = *entries[entry_index++];
    while (!entry.bytes) co_await entry.loaded.Wait();
    if (entry.bytes->status().code() == ErrorCode::kNotFound) missing_hash = part.extent.hash;
    const Buffer chunk = HIVEFS_CO_TRY(*entry.bytes);
    if (chunk.size() != part.extent.chunk_size) {
      co_return MakeError(ErrorCode::kCorruption, "chunk {} has {} bytes; its extent expects {}",
                          part.extent.hash.ToHex(), chunk.size(), part.extent.chunk_size);
    }
    data.push_back(chunk.Slice(part.extent.chunk_offset, part.extent.length));
  }
  co_return data;
}

// After an error, as when the record has committed meanwhile, the part is read from the hive.
Task<> FileReader::ReadJournaledPart(FilePart& part, JournalChunkLocation location) {
  const Result<Buffer> chunk = co_await journal_->ReadChunk(location);
  if (!chunk.ok()) co_return;
  part = {part.begin, part.end, Kind::kBytes,
          chunk->Slice(part.extent.chunk_offset, part.extent.length)};
}

FileReader::ReadStream& FileReader::FindStream(uint64_t offset) {
  const auto found = std::ranges::find_if(streams_, [&](const ReadStream& stream) {
    const uint64_t distance = std::max(offset, stream.offset) - std::min(offset, stream.offset);
    return distance <= std::min(kStreamToleranceBytes, kReadaheadGrowth * stream.byte_count);
  });
  if (found != streams_.end()) {
    std::rotate(found, found + 1, streams_.end());
    return streams_.back();
  }
  if (streams_.size() == kMaxStreamCount) streams_.erase(streams_.begin());
  return streams_.emplace_back();
}

void FileReader::StartReadahead(uint64_t offset, uint64_t length) {
  const bool reaches_end = offset + length >= view_.GetSize();
  if (offset == 0 && reaches_end) return;
  ReadStream& stream = FindStream(offset);
  stream.offset = std::max(stream.offset, offset + length);
  stream.readahead_end = std::max(stream.readahead_end, stream.offset);
  stream.byte_count += length;
  if (offset == 0) stream.expected_bytes = std::exchange(registry_.finished_stream_bytes, 0);
  if (reaches_end) registry_.finished_stream_bytes = stream.byte_count;

  auto& readahead_times = registry_.readahead_times;
  const uint64_t fair_share =
      chunk_cache_.GetCapacityBytes() / 2 / std::max<size_t>(readahead_times.size(), 1);
  const uint64_t window =
      std::min({kReadaheadGrowth * std::max(stream.byte_count, stream.expected_bytes),
                std::clamp(fair_share, kMinReadaheadBytes, kMaxReadaheadBytes),
                kBaseReadaheadBytes + (2 * chunk_cache_.GetRecentDownloadBytes())});
  if (window < kMinReadaheadBytes) return;
  const uint64_t request_bytes = std::max(std::min(window, view_.GetSize()) / kRequestsPerWindow,
                                          std::min(window / 2, 2 * kMiB));
  for (; stream.readahead_end + request_bytes <= stream.offset + window &&
         stream.readahead_end < view_.GetSize();
       stream.readahead_end += request_bytes) {
    const TimePoint now = GetTime();
    std::erase_if(readahead_times,
                  [&](const auto& entry) { return now - entry.second > kReadaheadIdleTimeout; });
    if (stream.id == 0) stream.id = ++registry_.last_read_stream_id;
    readahead_times[stream.id] = now;
    scope_.Spawn(PrefetchRange(stream.readahead_end, stream.readahead_end + request_bytes));
  }
  if (stream.readahead_end >= view_.GetSize()) readahead_times.erase(stream.id);
}

Task<> FileReader::PrefetchRange(uint64_t begin, uint64_t end) {
  // The read that caused the readahead requests its chunks first.
  co_await YieldToLoop();
  const auto parts = co_await ResolveParts(begin, end, kPageExtentCount);
  if (!parts.ok()) co_return;
  chunk_cache_.PrefetchChunks(ListExtents(*parts, /*includes_uncommitted=*/false));
}

}  // namespace hivefs
