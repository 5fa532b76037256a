#pragma once

#include <optional>
#include <vector>

#include "io/environment.h"
#include "protocol/chunk.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct CodedChunk {
  ChunkHash hash;
  ChunkEncoding encoding;
};

struct ParityProblem {
  ChunkHash hash;
  uint32_t wrong_count = 0;          // Of fragments. It is a lower bound if `copy` is absent.
  std::optional<EncodedChunk> copy;  // The verified chunk, unless too many fragments are wrong.
};

// Gathers the fragments of `chunks`, at most kMaxGatheredChunkCount of `shard`, and finds those
// that differ from their chunk although their checksums are valid. It ignores absent fragments.
Task<std::vector<ParityProblem>> FindParityProblems(Environment& environment, ShardRouter& router,
                                                    ShardId shard, std::vector<CodedChunk> chunks);

}  // namespace hivefs
