#pragma once

// The requests that concern only erasure-coded chunk shards.

#include <string>
#include <vector>

#include "protocol/chunk.h"
#include "protocol/shard_map.h"

namespace hivefs {

struct ChecksummedRecord {
  EncodedChunk chunk;
  uint32_t checksum = 0;  // The CRC32C of `chunk.bytes`.
};

struct PutRecordsReply {
  NodeId node;  // The one that answers.
};

// From the leader to a member, which syncs the records and stages them under `batch_id`. A request
// with no records tests whether the member can do that.
struct PutRecordsRequest {
  static constexpr Method kMethod{
      .name = "chunk.PutRecords", .channel = Channel::kBulk, .min_level = kLevel1};
  using Reply = PutRecordsReply;

  uint64_t batch_id = 0;
  std::vector<ChecksummedRecord> records;
};

inline constexpr size_t kMaxGatheredChunkCount = 32;

// Any replica answers with all of its intact records of the chunks, staged ones and orphans
// included, in any order. It bypasses the cache, and checks the hashes of whole copies.
struct GatherRecordsRequest {
  static constexpr Method kMethod{.name = "chunk.GatherRecords",
                                  .allowed_roles = kAllRoles,
                                  .channel = Channel::kBulk,
                                  .control_fallback_bytes = 4 * sizeof(ChunkHash),
                                  .min_level = kLevel1};
  using Reply = ReadChunksReply;

  std::vector<ChunkHash> hashes;  // At most kMaxGatheredChunkCount.
};

struct ConvertChunksReply {
  std::string error;  // Why chunks keep their whole copies, if some do.
};

// To the leader. It encodes the chunks that got whole copies while a member was unusable, and lets
// the members release their staged records.
struct ConvertChunksRequest {
  static constexpr Method kMethod{
      .name = "chunk.Convert", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ConvertChunksReply;
};

// To the control leader. It gives a replicated pool `code`, and each chunk shard its positions. The
// shards' leaders then convert the stored chunks. It has no effect if the pool has that code, and
// fails with kConflict while a node is silent or a chunk shard is moving.
struct SetErasureCodeRequest {
  static constexpr Method kMethod{
      .name = "control.SetErasureCode", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ShardMap;

  ErasureCode code;
};

}  // namespace hivefs
