#pragma once

// Turns the records that members have sent into verified chunks. They may be of several encodings,
// repeated or wrong. The functions are thread-safe.

#include <optional>
#include <span>

#include "protocol/chunk.h"
#include "protocol/shard_map.h"

namespace hivefs {

struct FetchedChunk {
  EncodedChunk encoded;
  Buffer bytes;  // Uncompressed. Empty if `encoded` is a fragment.
};

// True if DecodeRecords has a candidate to verify. It reads no chunk bytes.
bool HasEnoughRecords(std::span<const EncodedChunk> records,
                      const Extension<FragmentId>& required_fragment = {});

// Returns the chunk of `records`, which share one hash, from a whole copy or from any subset of the
// fragments that has this hash. CPU-bound.
std::optional<FetchedChunk> DecodeRecords(std::span<const EncodedChunk> records,
                                          const std::optional<ChunkEncoding>& encoding = {});

// Derives `fragment` from the verified chunk of `records`. If they do not decode, it returns the
// one of them with that id.
std::optional<FetchedChunk> RebuildFragment(ErasureCode code, std::span<const EncodedChunk> records,
                                            const FragmentId& fragment);

}  // namespace hivefs
