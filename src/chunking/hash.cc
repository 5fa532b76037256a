// Builds the BLAKE3 tree from the library's compression kernels. The library's own hasher splits an
// input into subtrees whose sizes are powers of two, which leaves most vector lanes empty for the
// odd sizes of content-defined chunks (journal/decisions/071-hashing.md).

#include "chunking/hash.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "chunking/hash_avx512.h"

extern "C" {
#include <blake3_impl.h>
}

namespace hivefs {
namespace {

static_assert(std::endian::native == std::endian::little);

// BLAKE3 calls a leaf a "chunk".
constexpr size_t kLeafSize = BLAKE3_CHUNK_LEN;
constexpr size_t kBlockSize = BLAKE3_BLOCK_LEN;
constexpr size_t kLaneCount = 16;
// The library's AVX2 kernel loads this many bytes past the end of an input.
constexpr size_t kOverreadSize = 16;

struct ChainingValue {
  ChainingValue() {}  // NOLINT: a vector of these must not be zeroed.
  std::array<uint32_t, 8> words;
};

using LaneInputs = std::array<const uint8_t*, kLaneCount>;

// Repeats the first input up to a count that the kernels process in one pass.
size_t PadLanes(LaneInputs& inputs, size_t count) {
  const size_t width = std::min(std::bit_ceil(count), blake3_simd_degree());
  const size_t padded_count = (count + width - 1) / width * width;
  std::fill(inputs.begin() + count, inputs.begin() + padded_count, inputs[0]);
  return padded_count;
}

// Reads consecutive leaves, and copies only those at the end of a segment.
class LeafReader {
 public:
  explicit LeafReader(const Buffer* segments) : next_segment_(segments) {}

  // The result is padded with zeros, and valid until the next call with the same `lane`.
  const uint8_t* ReadLeaf(size_t lane, size_t size) {
    const char* leaf = copies_[lane].data();
    if (size < kLeafSize) copies_[lane].fill(0);
    for (size_t offset = 0; offset < size;) {
      while (remaining_.empty()) remaining_ = (next_segment_++)->view();
      const size_t length = std::min(size - offset, remaining_.size());
      if (length == kLeafSize && remaining_.size() >= kLeafSize + kOverreadSize) {
        leaf = remaining_.data();
      } else {
        std::memcpy(&copies_[lane][offset], remaining_.data(), length);
      }
      remaining_.remove_prefix(length);
      offset += length;
    }
    return reinterpret_cast<const uint8_t*>(leaf);
  }

 private:
  const Buffer* next_segment_;
  std::string_view remaining_;
  std::array<std::array<char, kLeafSize + kOverreadSize>, kLaneCount> copies_;
};

ChainingValue HashSingleLeaf(const uint8_t* leaf, size_t size, size_t index, bool is_root) {
  ChainingValue value;
  std::ranges::copy(IV, value.words.begin());
  for (size_t offset = 0; offset == 0 || offset < size; offset += kBlockSize) {
    const size_t length = std::min(kBlockSize, size - offset);
    std::array<uint8_t, kBlockSize> block{};
    std::memcpy(block.data(), leaf + offset, length);
    uint8_t flags = offset == 0 ? CHUNK_START : 0;
    if (offset + length == size) flags |= CHUNK_END | (is_root ? ROOT : 0);
    blake3_compress_in_place(value.words.data(), block.data(), length, index, flags);
  }
  return value;
}

// Hashes the next `size` bytes, at most kLaneCount leaves. May write kLaneCount `values`.
void HashLeaves(LeafReader& reader, size_t size, size_t first_index, ChainingValue* values) {
  const size_t full_count = size / kLeafSize;
  LaneInputs inputs{};
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    const size_t offset = lane * kLeafSize;
    inputs[lane] =
        offset < size ? reader.ReadLeaf(lane, std::min(kLeafSize, size - offset)) : inputs[0];
  }
  auto* const output = reinterpret_cast<uint8_t*>(values);
  if (HashLeavesAvx512(inputs.data(), size, first_index, output)) return;
  if (full_count > 0) {
    LaneInputs padded = inputs;
    blake3_hash_many(padded.data(), PadLanes(padded, full_count), kLeafSize / kBlockSize, IV,
                     first_index, true, 0, CHUNK_START, CHUNK_END, output);
  }
  if (const size_t remainder = size % kLeafSize; remainder != 0) {
    values[full_count] =
        HashSingleLeaf(inputs[full_count], remainder, first_index + full_count, false);
  }
}

// Replaces the first `count` of `values` by the next level of the tree, and returns its size.
size_t HashParents(ChainingValue* values, size_t count) {
  for (size_t first = 0; first < count / 2; first += kLaneCount) {
    const size_t parent_count = std::min(kLaneCount, count / 2 - first);
    LaneInputs inputs{};
    for (size_t lane = 0; lane < parent_count; ++lane) {
      inputs[lane] = reinterpret_cast<const uint8_t*>(&values[2 * (first + lane)]);
    }
    std::array<ChainingValue, kLaneCount> parents;
    blake3_hash_many(inputs.data(), PadLanes(inputs, parent_count), 1, IV, 0, false,
                     PARENT | (count == 2 ? ROOT : 0), 0, 0,
                     reinterpret_cast<uint8_t*>(parents.data()));
    std::copy_n(parents.begin(), parent_count, &values[first]);
  }
  if (count % 2 != 0) values[count / 2] = values[count - 1];
  return (count + 1) / 2;
}

ChunkHash HashSegments(const Buffer* segments, size_t size) {
  LeafReader reader(segments);
  if (size <= kLeafSize) {
    return std::bit_cast<ChunkHash>(HashSingleLeaf(reader.ReadLeaf(0, size), size, 0, true));
  }
  size_t count = (size + kLeafSize - 1) / kLeafSize;
  absl::InlinedVector<ChainingValue, 256 + kLaneCount> values(count + kLaneCount);
  for (size_t first = 0; first < count; first += kLaneCount) {
    HashLeaves(reader, std::min(kLaneCount * kLeafSize, size - first * kLeafSize), first,
               &values[first]);
  }
  while (count > 1) count = HashParents(values.data(), count);
  return std::bit_cast<ChunkHash>(values[0]);
}

}  // namespace

ChunkHash ComputeChunkHash(std::string_view bytes) {
  const Buffer segment(nullptr, bytes);
  return HashSegments(&segment, bytes.size());
}

ChunkHash ComputeChunkHash(const BufferList& segments) {
  return HashSegments(segments.data(), GetTotalSize(segments));
}

}  // namespace hivefs
