#include "chunk_store/coding/coded_shard.h"

#include "chunk_store/coding/orphan_records.h"
#include "chunk_store/node_tick.h"

namespace hivefs {

CodedShard::CodedShard(ChunkShardContext& shard, StagedCopyMap& staged, CopyReader& reader)
    : shard_(shard), reader_(reader), stage_(shard, staged) {
  RpcEndpoint& endpoint = shard_.node.router.GetEndpoint();
  handlers_.push_back(endpoint.Serve<PutRecordsRequest>(
      shard_.id, [this](const Identity& /*caller*/, PutRecordsRequest request) {
        return stage_.HandlePutRecords(std::move(request));
      }));
  handlers_.push_back(endpoint.Serve<GatherRecordsRequest>(
      shard_.id, std::bind_front(&CodedShard::HandleGather, this)));
  handlers_.push_back(endpoint.Serve<ConvertChunksRequest>(
      shard_.id,
      [this](const Identity& /*caller*/, ConvertChunksRequest) { return HandleConvert(); }));
}

void CodedShard::StartLeaderLoop() {
  if (scope_.size() == 0) scope_.Spawn(RunLeaderLoop());
}

Task<Result<ReadChunksReply>> CodedShard::HandleRead(const Identity& caller,
                                                     ReadChunksRequest request) {
  const bool is_passed_through =
      request.avoided_positions || caller.role == Role::kNode || !shard_.index.GetSummary().coding;
  return is_passed_through ? reader_.HandleRead(caller, std::move(request))
                           : ReadWholeChunks(caller, std::move(request));
}

Task<Result<ReadChunksReply>> CodedShard::ReadWholeChunks(const Identity& caller,
                                                          ReadChunksRequest request) {
  constexpr Duration kDecodingReadTimeout = 10s;
  ReadChunksReply reply = HIVEFS_CO_TRY(co_await reader_.HandleRead(caller, std::move(request)));
  std::vector<ChunkHash> hashes;
  uint64_t byte_count = 0;
  size_t chunk_count = 0;
  for (; chunk_count < reply.chunks.size() && byte_count + kMaxChunkSize <= kMaxRequestChunkBytes;
       ++chunk_count) {
    const EncodedChunk& record = reply.chunks[chunk_count];
    byte_count += record.descriptor.size;
    if (record.fragment) hashes.push_back(record.descriptor.hash);
  }
  reply.chunks.resize(chunk_count);
  std::vector<Result<EncodedChunk>> chunks =
      co_await fetcher_.ReadEncodedChunks(std::move(hashes), GetTime() + kDecodingReadTimeout);
  for (auto chunk = chunks.begin(); EncodedChunk & record : reply.chunks) {
    if (!record.fragment) continue;
    // An empty chunk would count towards EIO, although a silent member may have a fragment.
    if (!chunk->ok() && chunk->status().code() != ErrorCode::kCorruption)
      co_return Status(ErrorCode::kUnavailable, chunk->status().message());
    record = chunk->ok() ? *std::move(*chunk) : EncodedChunk();
    ++chunk;
  }
  co_return reply;
}

Task<Result<ReadChunksReply>> CodedShard::HandleGather(const Identity& caller,
                                                       GatherRecordsRequest request) {
  HIVEFS_CO_TRY(shard_.CheckHashes(request.hashes));
  if (request.hashes.size() > kMaxGatheredChunkCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the request has {} chunks; the limit is {}",
                        request.hashes.size(), kMaxGatheredChunkCount);
  }
  ChunkNodeContext& node = shard_.node;
  if (shard_.table.ExceedsMemory()) co_await shard_.copies.PrefetchLocations(request.hashes);
  // `staged` pins its containers, and a read of an installed record follows a compaction.
  const std::vector<StagedCopy> staged = stage_.ListStagedRecords(request.hashes);
  std::vector<RequestedCopy> reads = ListOrphanRecords(shard_, request.hashes);
  for (const ChunkHash& hash : request.hashes) {
    node.cache.EraseChunk(hash);  // A fragment of an earlier encoding may have caused this request.
    if (const auto location = shard_.copies.FindLocation(hash)) reads.push_back({hash, location});
  }
  for (const StagedCopy& record : staged) reads.push_back({record.hash, record.location});
  uint64_t byte_count = 0;
  for (const RequestedCopy& read : reads)
    byte_count += read.location.value_or(ChunkLocation()).stored_size;
  const TransferCredit credit = HIVEFS_CO_TRY(co_await node.read_credits.Acquire(
      caller.name, byte_count, (2 * kKiB) + (2 * sizeof(EncodedChunk) * reads.size())));
  ReadChunksReply reply{.map_version = node.router.GetShardMap()->version,
                        .node = node.options.node};
  for (Result<LocatedChunk>& record :
       co_await reader_.ReadRequestedCopies(std::move(reads), /*verifies_hashes=*/true)) {
    if (record.ok()) reply.chunks.push_back(std::move(record->chunk));
    reply.has_io_errors |=
        record.status().code() == ErrorCode::kErrno && !IsAbsenceError(record.status());
  }
  node.AddToCounter(&ChunkStoreCounters::read_bytes, byte_count);
  co_return reply;
}

Task<Result<ConvertChunksReply>> CodedShard::HandleConvert() {
  HIVEFS_CO_TRY(co_await shard_.replica.AwaitReadBarrier());
  shard_.RefreshPlacement();
  if (!shard_.is_coded)
    co_return MakeError(ErrorCode::kUnavailable, "shard {} has no erasure code so far", shard_.id);
  const Status status = co_await converter_.ConvertUrgently();
  HIVEFS_CO_TRY(co_await writer_.AdvanceFence(/*covers_all_batches=*/true));
  HIVEFS_CO_TRY(shard_.replica.CheckLeader());
  co_return ConvertChunksReply{.error = std::string(status.message())};
}

Task<> CodedShard::RunLeaderLoop() {
  constexpr Duration kLeaderLoopInterval = 1s;
  while (true) {
    co_await SleepUntil(GetNextNodeTick(shard_.node.options.node, kLeaderLoopInterval));
    if (!shard_.replica.IsLeader() || !shard_.is_coded) continue;
    std::ignore = co_await writer_.AdvanceFence(/*covers_all_batches=*/false);
    co_await converter_.ConvertInBackground();
  }
}

}  // namespace hivefs
