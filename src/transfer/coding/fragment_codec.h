#pragma once

// The Reed-Solomon code of docs/development/formats/fragments.md. Thread-safe and CPU-bound.

#include <span>
#include <vector>

#include "protocol/chunk.h"
#include "protocol/shard_map.h"

namespace hivefs {

// `copy` is a whole chunk.
ChunkEncoding ComputeEncoding(const EncodedChunk& copy);

// Returns all fragments of `copy`, which has `encoding`, by index. Data fragments without padding
// share its bytes.
std::vector<EncodedChunk> EncodeFragments(ErasureCode code, const EncodedChunk& copy,
                                          const ChunkEncoding& encoding);

// Fails with kCorruption unless the last `data_count` of `fragments`, a result of EncodeFragments,
// decode to the others. That detects a memory or processor fault before the parity is relied on.
Status CheckParity(std::span<const EncodedChunk> fragments);

// True if `record` is a fragment whose size agrees with its id, within the limits of the format.
bool IsWellFormedFragment(const EncodedChunk& record);

// Returns the whole chunk, which is not verified. `fragments` are `data_count` well-formed ones of
// one encoding, with distinct indexes.
EncodedChunk JoinFragments(std::span<const EncodedChunk* const> fragments);

}  // namespace hivefs
