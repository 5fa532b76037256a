#include "chunk_store/copy_reader.h"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "chunk_store/stored_rows.h"
#include "transfer/chunk_verification.h"

namespace hivefs {
namespace {

constexpr size_t kVerificationBatchCount = 64;

LocatedChunk MakeLocatedChunk(const ChunkHash& hash, const ChunkLocation& location, Buffer bytes) {
  return {.chunk = {.descriptor = {.hash = hash, .size = location.size},
                    .compression = location.compression,
                    .bytes = std::move(bytes),
                    .fragment = location.fragment},
          .location = location};
}

}  // namespace

bool IsAbsenceError(const Status& status) {
  return status.code() == ErrorCode::kNotFound ||
         (status.code() == ErrorCode::kErrno && status.detail() == ENOENT);
}

CopyReader::CopyReader(ChunkShardContext& shard, const ChunkAttachmentStore& attachments)
    : shard_(shard), attachments_(attachments) {}

Task<std::vector<Result<LocatedChunk>>> CopyReader::ReadCopies(const std::vector<ChunkHash>& hashes,
                                                               bool verifies_hashes) {
  std::vector<RequestedCopy> copies;
  copies.reserve(hashes.size());
  for (const ChunkHash& hash : hashes) copies.push_back({hash, shard_.copies.FindLocation(hash)});
  return ReadRequestedCopies(std::move(copies), verifies_hashes);
}

Task<std::vector<Result<LocatedChunk>>> CopyReader::ReadRequestedCopies(
    std::vector<RequestedCopy> copies, bool verifies_hashes) {
  std::vector<ChunkLocation> locations;
  for (const RequestedCopy& copy : copies) {
    if (copy.location) locations.push_back(*copy.location);
  }
  std::vector<Result<Buffer>> buffers =
      co_await shard_.node.containers.ReadCopies(std::move(locations));
  std::vector<Result<LocatedChunk>> chunks;
  chunks.reserve(copies.size());
  std::vector<size_t> checked_indexes;
  std::vector<Task<Result<LocatedChunk>>> checks;
  for (auto buffer = buffers.begin(); const RequestedCopy& copy : copies) {
    Result<Buffer> bytes = copy.location ? std::move(*buffer++) : Buffer();
    if (copy.location && bytes.ok() && !verifies_hashes) {  // The usual case needs no task.
      chunks.emplace_back(MakeLocatedChunk(copy.hash, *copy.location, *std::move(bytes)));
      continue;
    }
    checked_indexes.push_back(chunks.size());
    chunks.emplace_back(LocatedChunk());
    checks.push_back(CompleteMergedRead(copy, std::move(bytes), verifies_hashes));
  }
  if (checks.empty()) co_return chunks;
  for (auto index = checked_indexes.begin(); auto& chunk : co_await AwaitAll(std::move(checks)))
    chunks[*index++] = std::move(chunk);
  co_return chunks;
}

Task<Result<LocatedChunk>> CopyReader::CompleteMergedRead(RequestedCopy copy, Result<Buffer> bytes,
                                                          bool verifies_hash) {
  if (copy.location) {
    Result<LocatedChunk> chunk =
        co_await CheckCopy(copy.hash, *copy.location, std::move(bytes), verifies_hash);
    if (chunk.ok()) co_return chunk;
  }
  co_return co_await ReadSingleCopy(copy, verifies_hash);
}

Task<Result<LocatedChunk>> CopyReader::ReadSingleCopy(RequestedCopy copy, bool verifies_hash) {
  while (copy.location) {
    const ChunkLocation attempted = *copy.location;
    Result<Buffer> bytes = co_await shard_.node.containers.ReadCopy(attempted);
    Result<LocatedChunk> chunk =
        co_await CheckCopy(copy.hash, attempted, std::move(bytes), verifies_hash);
    if (chunk.ok()) co_return chunk;
    copy.location = shard_.copies.FindLocation(copy.hash);
    if (copy.location == attempted) {
      ReportDamage(copy.hash, chunk.status());
      co_return chunk;
    }
    if (!copy.location && chunk.status().code() == ErrorCode::kErrno) co_return chunk;
  }
  co_return Status(ErrorCode::kNotFound, "no copy");
}

Task<Result<LocatedChunk>> CopyReader::CheckCopy(ChunkHash hash, ChunkLocation location,
                                                 Result<Buffer> bytes, bool verifies_hash) {
  if (!bytes.ok()) co_return bytes.status();
  LocatedChunk copy = MakeLocatedChunk(hash, location, *std::move(bytes));
  if (verifies_hash && !location.fragment) {
    HIVEFS_CO_TRY(co_await shard_.node.environment.RunOnWorker(
        [chunk = copy.chunk] { return Status(VerifyChunk(chunk).status()); }));
  }
  co_return copy;
}

Task<Status> CopyReader::VerifyCopies(std::string caller_name, std::vector<ChunkHash> hashes) {
  co_await shard_.copies.PrefetchLocations(hashes);
  for (const auto& batch : SplitHashes(hashes, kVerificationBatchCount)) {
    uint64_t byte_count = 0;
    for (const ChunkHash& hash : batch)
      byte_count += shard_.copies.FindLocation(hash).value_or(ChunkLocation()).stored_size;
    const TransferCredit credit = HIVEFS_CO_TRY(co_await shard_.node.read_credits.Acquire(
        caller_name, byte_count, (2 * kKiB) + (sizeof(ChunkHash) * hashes.size())));
    co_await ReadCopies(batch, /*verifies_hashes=*/false);
  }
  co_return Status();
}

Task<Result<ReadChunksReply>> CopyReader::HandleRead(const Identity& caller,
                                                     ReadChunksRequest request) {
  HIVEFS_CO_TRY(shard_.CheckHashes(request.hashes));
  ChunkNodeContext& node = shard_.node;
  if (shard_.table.ExceedsMemory()) co_await PrefetchUncachedLocations(request.hashes);
  // Hosts that read one file together share each disk read, through the cache.
  for (const ChunkHash& hash : request.hashes) {
    while (loading_hashes_.contains(hash)) co_await loaded_.Wait();
  }
  ReadChunksReply reply{.map_version = node.router.GetShardMap()->version,
                        .node = node.options.node};
  std::optional<std::map<ChunkHash, ChunkLocation>> staged;
  std::vector<RequestedCopy> reads;
  uint64_t cached_bytes = 0;
  uint64_t disk_bytes = 0;
  const auto is_redundant = [&](const ChunkHash& hash) {
    return request.avoided_positions && IsCopySentByOtherMember(hash, *request.avoided_positions);
  };
  for (const ChunkHash& hash : request.hashes) {
    if (cached_bytes + disk_bytes + kMaxChunkSize > kMaxRequestChunkBytes) break;
    EncodedChunk& chunk = reply.chunks.emplace_back();
    if (!request.verifies_hashes) chunk = node.cache.FindChunk(hash).value_or(EncodedChunk());
    if (!chunk.bytes.empty() && !chunk.fragment && is_redundant(hash)) chunk = {};
    cached_bytes += chunk.bytes.size();
    if (!chunk.bytes.empty()) continue;
    std::optional<ChunkLocation> location = shard_.copies.FindLocation(hash);
    if (!location) {  // After a restart, a committed entry may not be applied for some time.
      if (!staged) staged = attachments_.FindStagedCopies(request.hashes);
      if (staged->contains(hash)) location = staged->at(hash);
    }
    if (location && !location->fragment && is_redundant(hash)) location.reset();
    if (location) disk_bytes += location->stored_size;
    reads.push_back({hash, location});
  }
  if (caller.role != Role::kNode) node.foreground_request_time = GetTime();
  TransferCredit credit;
  if (disk_bytes > 0) {
    const uint64_t memory_bytes = (2 * kKiB) + (2 * sizeof(EncodedChunk) * request.hashes.size());
    credit =
        HIVEFS_CO_TRY(co_await node.read_credits.Acquire(caller.name, disk_bytes, memory_bytes));
  }
  for (const RequestedCopy& read : reads) loading_hashes_.insert(read.hash);
  const absl::Cleanup end_loading = [&] {
    for (const RequestedCopy& read : reads) loading_hashes_.erase(read.hash);
    if (!reads.empty()) loaded_.NotifyAll();
  };
  std::vector<Result<LocatedChunk>> copies =
      co_await ReadRequestedCopies(reads, request.verifies_hashes);
  auto copy = copies.begin();
  for (EncodedChunk& chunk : reply.chunks) {
    if (!chunk.bytes.empty()) continue;
    if (copy->ok()) {
      chunk = std::move((*copy)->chunk);
      node.cache.RecordRead(chunk);
    }
    reply.has_io_errors |=
        copy->status().code() == ErrorCode::kErrno && !IsAbsenceError(copy->status());
    ++copy;
  }
  node.AddToCounter(&ChunkStoreCounters::read_bytes, cached_bytes + disk_bytes);
  node.AddToCounter(&ChunkStoreCounters::cache_hit_bytes, cached_bytes);
  co_return reply;
}

bool CopyReader::IsCopySentByOtherMember(const ChunkHash& hash, uint32_t avoided_positions) {
  const Extension<ChunkLayout> layout = shard_.FindLayout(hash);
  const auto position = FindPosition(shard_.GetShardInfo(), shard_.node.options.node);
  return layout && position &&
         HasEarlierCopy(GetErasureCode(*shard_.node.router.GetShardMap()), hash, *layout,
                        avoided_positions, *position);
}

Task<> CopyReader::PrefetchUncachedLocations(std::vector<ChunkHash> hashes) {
  std::erase_if(hashes, [this](const ChunkHash& hash) {
    return shard_.node.cache.FindChunk(hash).has_value();
  });
  return shard_.copies.PrefetchLocations(std::move(hashes));
}

Task<Result<LocateChunksReply>> CopyReader::HandleLocate(LocateChunksRequest request) {
  HIVEFS_CO_TRY(shard_.CheckHashes(request.hashes));
  LocateChunksReply reply{.node = shard_.node.options.node};
  for (const ChunkHash& hash : request.hashes) {
    std::optional<ChunkCopy>& copy = reply.copies.emplace_back();
    const std::optional<ChunkLocation> location = shard_.copies.FindLocation(hash);
    if (!location || !shard_.copies.HoldsIndexedChunk(hash)) continue;
    copy = ChunkCopy{.path = shard_.node.containers.GetPath(location->container),
                     .offset = location->offset,
                     .stored_size = location->stored_size,
                     .fragment = location->fragment};
  }
  co_return reply;
}

void CopyReader::ReportDamage(const ChunkHash& hash, const Status& error) {
  if (shard_.copies.NeedsRepair(hash)) return;
  shard_.copies.EnqueueRepair(hash);
  shard_.node.AddToCounter(&ChunkStoreCounters::damaged_count, 1);
  if (GetTime() < next_warning_time_) return;
  next_warning_time_ = GetTime() + 1s;
  spdlog::warn("chunk {} is queued for repair: {}", hash.ToHex(), error.message());
}

}  // namespace hivefs
