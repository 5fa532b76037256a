#include "mounts/content.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <random>

namespace hivefs {
namespace {

// A block is a random table, small enough for the L1 cache, with a random key added to each word.
using BlockTable = std::array<uint64_t, 2048>;
constexpr size_t kBlockSize = sizeof(BlockTable);

const BlockTable& GetBlockTable() {
  static const BlockTable kTable = [] {
    BlockTable table;
    std::seed_seq seed{1};
    std::ranges::generate(table, std::mt19937_64(seed));
    return table;
  }();
  return kTable;
}

void GenerateBlock(uint64_t segment_id, uint64_t block_index, char* __restrict output) {
  uint64_t key = segment_id + block_index;
  for (int round = 0; round < 3; ++round) key = (key ^ (key >> 31)) * 0x9e3779b97f4a7c15;
  for (const uint64_t entry : GetBlockTable()) {
    const uint64_t word = entry + key;
    std::memcpy(output, &word, sizeof(word));
    output += sizeof(word);
  }
}

}  // namespace

SeededFile CreateFileContent(uint64_t size, uint64_t segment_size, std::mt19937_64& random) {
  SeededFile content{.size = size, .segment_size = segment_size};
  content.segment_ids.resize((size + segment_size - 1) / segment_size);
  std::ranges::generate(content.segment_ids, std::ref(random));
  return content;
}

Buffer SeededFile::GetBytes(uint64_t offset, size_t length, const MutableBuffer& scratch) const {
  if (stored_segments && (offset % segment_size) + length <= segment_size) {
    return stored_segments->at(segment_ids.at(offset / segment_size))
        .Slice(offset % segment_size, length);
  }
  GenerateBytes(offset, {scratch.data(), length});
  return scratch.Share(0, length);
}

void SeededFile::GenerateBytes(uint64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const uint64_t segment_id = segment_ids.at(offset / segment_size);
    const uint64_t segment_offset = offset % segment_size;
    const size_t block_offset = segment_offset % kBlockSize;
    const size_t length =
        std::min({output.size(), kBlockSize - block_offset, segment_size - segment_offset});
    if (length == kBlockSize) {
      GenerateBlock(segment_id, segment_offset / kBlockSize, output.data());
    } else {
      std::array<char, kBlockSize> block;
      GenerateBlock(segment_id, segment_offset / kBlockSize, block.data());
      std::memcpy(output.data(), &block.at(block_offset), length);
    }
    offset += length;
    output = output.subspan(length);
  }
}

}  // namespace hivefs
