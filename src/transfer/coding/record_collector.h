#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "transfer/coding/record_decoder.h"

namespace hivefs {

// For each of these hashes, a repair needs that fragment instead of the whole chunk.
using RequiredFragments = std::map<ChunkHash, FragmentId>;

// Returns the request for each node that a read of `hashes` asks first. It avoids up to
// `parity_count` members, those with the highest positive `get_penalty`.
std::map<NodeId, ReadChunksRequest> PlanRecordReads(ErasureCode code, const ShardInfo& shard,
                                                    const std::vector<ChunkHash>& hashes,
                                                    absl::FunctionRef<int(NodeId)> get_penalty);

// The chunks of one reply that have enough records. It owns them, so that a worker can decode them.
struct DecodingJob {
  struct Chunk {
    std::vector<EncodedChunk> records;
    Extension<FragmentId> required_fragment;
  };

  std::vector<Chunk> chunks;
  uint64_t byte_count = 0;  // Uncompressed.

  // Omits the chunks whose records do not have their hash. CPU-bound.
  std::vector<FetchedChunk> DecodeChunks(ErasureCode code) const;
};

// Accumulates the records of some chunks of an erasure-coded shard, over all replies to one read.
class RecordCollector {
 public:
  // `fragments` may be nullptr.
  explicit RecordCollector(const RequiredFragments* fragments) : fragments_(fragments) {}

  bool RequiresFragments() const { return fragments_ != nullptr && !fragments_->empty(); }
  // Ignores the records that it already has.
  DecodingJob AddRecords(NodeId source, std::vector<EncodedChunk> records);
  bool HasRecordFrom(const ChunkHash& hash, NodeId source) const;

 private:
  struct ChunkRecords {
    std::vector<EncodedChunk> records;
    absl::InlinedVector<NodeId, 8> sources;
  };

  const RequiredFragments* fragments_;
  absl::flat_hash_map<ChunkHash, ChunkRecords> chunks_;
};

}  // namespace hivefs
