#include "chunk_store/node_read_service.h"

#include "chunk_store/chunk_shard.h"

namespace hivefs {
namespace {

// No memory limit counts the records that wait for those of other shards, so this bounds them.
constexpr Duration kMaxNodeReadTime = 50ms;

struct ShardRead {
  ShardId shard;
  absl::InlinedVector<uint32_t, 4> indexes;  // Into the hashes of the request.
};

}  // namespace

Task<Result<ReadNodeChunksReply>> ReadNodeChunks(ChunkNodeContext& node,
                                                 ChunkShardRegistry& registry,
                                                 const Identity& caller,
                                                 ReadNodeChunksRequest request) {
  if (request.hashes.size() > kMaxNodeReadChunkCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the request has {} chunks; the limit is {}",
                        request.hashes.size(), kMaxNodeReadChunkCount);
  }
  const std::shared_ptr<const ShardMap> map = node.router.GetShardMap();
  std::vector<ShardRead> reads;
  reads.reserve(request.hashes.size());
  for (uint32_t index = 0; index < request.hashes.size(); ++index) {
    const ShardId shard = map->GetChunkShard(request.hashes[index]).id;
    const auto read = std::ranges::find(reads, shard, &ShardRead::shard);
    (read != reads.end() ? *read : reads.emplace_back(shard)).indexes.push_back(index);
  }
  // The shards continue after a timeout.
  const auto shared_caller = std::make_shared<const Identity>(caller);
  std::vector<Future<std::optional<Result<ReadChunksReply>>>> shard_replies;
  shard_replies.reserve(reads.size());
  for (const ShardRead& read : reads) {
    ReadChunksRequest shard_request;
    shard_request.hashes.reserve(read.indexes.size());
    for (const uint32_t index : read.indexes) shard_request.hashes.push_back(request.hashes[index]);
    if (map->erasure_code) shard_request.avoided_positions = 0;
    shard_replies.push_back(registry.RunOnShard(
        read.shard,
        [shared_caller, shard_request = std::move(shard_request)](ChunkShard& shard) mutable {
          return shard.GetReader().HandleRead(*shared_caller, std::move(shard_request));
        }));
  }
  ReadNodeChunksReply reply{.chunks = std::vector<EncodedChunk>(request.hashes.size())};
  const auto collect_records = [&]() -> Task<> {
    for (auto future = shard_replies.begin(); const ShardRead& read : reads) {
      std::optional<Result<ReadChunksReply>> shard_reply = co_await *future++;
      if (!shard_reply || !shard_reply->ok()) continue;
      for (auto index = read.indexes.begin(); EncodedChunk & chunk : (*shard_reply)->chunks)
        reply.chunks[*index++] = std::move(chunk);
    }
  };
  reply.has_timed_out = !co_await AwaitFor(kMaxNodeReadTime, collect_records());
  co_return reply;
}

}  // namespace hivefs
