#include "chunk_store/copy_auditor.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "transfer/chunk_verification.h"

namespace hivefs {
namespace {

constexpr size_t kConcurrentReadCount = 8;
constexpr size_t kMaxWindowCount = 4;
constexpr uint64_t kMaxPartitionCount = 16;  // Bounds the disk space of a window.
constexpr uint64_t kMaxDeepWindowBytes = kGiB;
constexpr uint32_t kMaxReadBytes = kMiB;
constexpr uint32_t kMaxGapBytes = 16 * kKiB;

// The bytes [first, second) of the container that a verification reads.
std::pair<uint32_t, uint32_t> GetVerifiedRange(const ChunkLocation& location, bool is_deep) {
  if (is_deep) return {location.offset, location.offset + location.stored_size};
  const uint32_t header_offset = location.offset - location.header_distance;
  return {header_offset, header_offset + kRecordHeaderSize};
}

}  // namespace

Task<Result<ListReplicaRecordsReply>> CopyAuditor::HandleListRecords(
    ListReplicaRecordsRequest request) {
  request.max_count = std::clamp<uint32_t>(request.max_count, 1, kMaxListedChunkCount);
  ListReplicaRecordsReply reply{.node = shard_.node.options.node};
  while (reply.records.empty() && !reply.is_end) {
    const std::shared_ptr<const Window> window = co_await GetWindow(request);
    auto copies = co_await shard_.copies.ListLocations(request.after_hash, request.max_count);
    if (window->last_hash) {
      std::erase_if(copies, [&](const Copy& copy) { return copy.first > window->last_hash; });
    }
    request.after_hash =
        copies.size() < request.max_count ? window->last_hash : copies.back().first;
    reply.is_end = !request.after_hash;
    for (const auto& [hash, location] : copies) {
      Status status;
      if (window->suspects.contains(hash) || shard_.copies.NeedsRepair(hash)) {
        // Reads do not use the record header, so the bytes decide.
        status = (co_await reader_.ReadSingleCopy({hash, location}, true)).status();
      }
      if (!IsAbsenceError(status)) reply.records.push_back({hash, !status.ok(), location.fragment});
    }
  }
  if (reply.is_end) windows_.erase(request.listing_id);
  co_return reply;
}

Task<std::shared_ptr<const CopyAuditor::Window>> CopyAuditor::GetWindow(
    const ListReplicaRecordsRequest& request) {
  const auto previous = windows_.find(request.listing_id);
  if (previous != windows_.end() && previous->second->after_hash <= request.after_hash &&
      (!previous->second->last_hash || request.after_hash < previous->second->last_hash)) {
    co_return previous->second;
  }
  // A caller may need only the first page.
  const uint64_t max_copy_count =
      previous == windows_.end() ? 1 : kMaxPartitionCount * GetPartitionCopyCount();
  auto window = co_await VerifyWindow(request, max_copy_count);
  if (!window.ok()) {
    spdlog::warn("fsck continues with a smaller window: {}", window.status().message());
    window = co_await VerifyWindow(request, GetPartitionCopyCount());
  }
  if (windows_.size() > kMaxWindowCount) windows_.clear();  // Listings have been abandoned.
  co_return windows_[request.listing_id] = *window;
}

uint64_t CopyAuditor::GetPartitionCopyCount() const {
  return shard_.node.options.memory_bytes / 32 / sizeof(Copy);
}

Task<Result<std::shared_ptr<CopyAuditor::Window>>> CopyAuditor::VerifyWindow(
    const ListReplicaRecordsRequest& request, uint64_t max_copy_count) {
  const uint64_t mean_size = shard_.copies.GetStoredBytes() / (shard_.copies.GetCopyCount() + 1);
  // Spilling saves reads only if it brings the records of a window close to each other.
  if (mean_size > kMaxGapBytes) max_copy_count = std::min(max_copy_count, GetPartitionCopyCount());
  const uint64_t expected_count =
      std::clamp<uint64_t>(shard_.copies.GetCopyCount(), 1, max_copy_count);
  CopyPartitions partitions(shard_.node.temporary_space, shard_.node.options.spill_directory,
                            ((expected_count - 1) / GetPartitionCopyCount()) + 1);
  const auto window = std::make_shared<Window>(request.after_hash, request.after_hash);
  uint64_t copy_count = 0;
  uint64_t deep_bytes = 0;
  do {
    const auto page = co_await shard_.copies.ListLocations(window->last_hash, request.max_count);
    window->last_hash.reset();
    if (page.size() == request.max_count) window->last_hash = page.back().first;
    for (const Copy& copy : page) deep_bytes += request.is_deep ? copy.second.stored_size : 0;
    copy_count += page.size();
    HIVEFS_CO_TRY(co_await partitions.AddCopies(page));
    co_await YieldToLoop();
  } while (window->last_hash && copy_count < max_copy_count && deep_bytes < kMaxDeepWindowBytes);
  while (!partitions.IsEmpty()) {
    std::vector<Copy> copies = HIVEFS_CO_TRY(co_await partitions.TakePartition());
    co_await VerifyPartition(std::move(copies), request.is_deep, *window);
  }
  co_return window;
}

Task<> CopyAuditor::VerifyPartition(std::vector<Copy> copies, bool is_deep, Window& window) {
  shard_.node.containers.CloseFiles();
  auto sort_copies = [copies = std::move(copies)]() mutable {
    std::ranges::sort(copies, {}, [](const Copy& copy) {
      return std::pair(copy.second.container, copy.second.offset);
    });
    return std::move(copies);
  };
  const std::vector<Copy> sorted =
      co_await shard_.node.environment.RunOnWorker(std::move(sort_copies));
  auto next = sorted.begin();
  const auto take_nearby_copies = [&] {
    const auto first = next;
    auto [begin, end] = GetVerifiedRange(first->second, is_deep);
    while (++next != sorted.end()) {
      if (next->second.container != first->second.container) break;
      const auto [next_begin, next_end] = GetVerifiedRange(next->second, is_deep);
      if (next_begin < end || next_begin - end > kMaxGapBytes || next_end - begin > kMaxReadBytes)
        break;
      end = next_end;
    }
    return std::vector(first, next);
  };
  const auto run_reader = [&]() -> Task<> {
    while (next != sorted.end()) {
      const std::vector<Copy> nearby = take_nearby_copies();
      const Result<std::vector<ChunkHash>> suspects = co_await VerifyCopies(nearby, is_deep);
      if (suspects.ok()) {
        window.suspects.insert(suspects->begin(), suspects->end());
      } else {
        for (const Copy& copy : nearby) window.suspects.insert(copy.first);
      }
    }
  };
  std::vector<Task<>> readers;
  while (readers.size() < kConcurrentReadCount) readers.push_back(run_reader());
  co_await AwaitAll(std::move(readers));
}

Task<Result<std::vector<ChunkHash>>> CopyAuditor::VerifyCopies(std::vector<Copy> copies,
                                                               bool is_deep) {
  const uint32_t begin = GetVerifiedRange(copies.front().second, is_deep).first;
  const uint32_t end = GetVerifiedRange(copies.back().second, is_deep).second;
  const std::shared_ptr<File> file =
      HIVEFS_CO_TRY(co_await shard_.node.containers.OpenContainer(copies.front().second.container));
  const Buffer buffer = HIVEFS_CO_TRY(co_await file->Read(begin, end - begin));
  const uint64_t file_size = HIVEFS_CO_TRY(co_await file->GetSize());
  const auto is_intact = [=](const ChunkHash& hash, const ChunkLocation& location) {
    const auto [first, last] = GetVerifiedRange(location, is_deep);
    if (last > begin + buffer.size() || location.offset + location.stored_size > file_size) {
      return false;
    }
    const Buffer bytes = buffer.Slice(first - begin, last - first);
    if (!is_deep) return MatchesRecordHeader(bytes.view(), hash, location);
    return ComputeCrc32c(bytes.view()) == location.checksum &&
           (location.fragment ||
            VerifyChunk({{hash, location.size}, location.compression, bytes}).ok());
  };
  auto find_suspects = [is_intact, copies = std::move(copies)] {
    std::vector<ChunkHash> suspects;
    for (const auto& [hash, location] : copies) {
      if (!is_intact(hash, location)) suspects.push_back(hash);
    }
    return suspects;
  };
  if (!is_deep) co_return find_suspects();
  co_return co_await shard_.node.environment.RunOnWorker(std::move(find_suspects));
}

}  // namespace hivefs
