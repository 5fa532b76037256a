#include "metadata/state/encoded_page.h"

#include <bit>
#include <cstring>

#include "base/codec.h"

namespace hivefs::metadata {
namespace {

// An encoded ExtentRun is two field counts, file_offset and length, the hash, chunk_offset and
// chunk_size, and count.
constexpr size_t kFieldCountsSize = 2;
constexpr char kSingleExtentCount = 1;

size_t SkipVarint(std::string_view bytes, size_t offset) {
  while (offset < bytes.size() && static_cast<uint8_t>(bytes[offset]) >= 0x80) ++offset;
  return offset + 1;
}

// Most pairs fit in one word, whose test has no branch that depends on their lengths.
size_t SkipVarintPair(std::string_view bytes, size_t offset) {
  if (uint64_t word = 0; offset + sizeof(word) <= bytes.size()) {
    std::memcpy(&word, &bytes[offset], sizeof(word));
    const uint64_t end_bits = ~word & 0x8080808080808080;
    if (const uint64_t later_bits = end_bits & (end_bits - 1); later_bits != 0)
      return offset + (std::countr_zero(later_bits) / 8) + 1;
  }
  return SkipVarint(bytes, SkipVarint(bytes, offset));
}

template <typename Value>
Value DecodeAt(std::string_view bytes, size_t offset) {
  Value value{};
  Decoder(bytes.substr(offset)).Read(value);
  return value;
}

}  // namespace

std::optional<EncodedExtentPage> EncodedExtentPage::Parse(std::string_view bytes) {
  std::optional<EncodedExtentPage> page(std::in_place);
  page->bytes_ = bytes;
  size_t offset = SkipVarint(bytes, 0);  // The number of runs.
  while (offset < bytes.size()) {
    page->run_offsets_.push_back(offset);
    offset = SkipVarintPair(bytes, offset + kFieldCountsSize) + sizeof(ChunkHash);
    offset = SkipVarintPair(bytes, offset);
    if (offset >= bytes.size() || bytes[offset] != kSingleExtentCount) return std::nullopt;
    ++offset;
  }
  page->run_offsets_.push_back(offset);
  return page;
}

Extent EncodedExtentPage::DecodeExtent(size_t index) const {
  return DecodeAt<ExtentRun>(bytes_, run_offsets_[index]).first;
}

size_t EncodedExtentPage::CountExtentsBefore(uint64_t offset) const {
  const auto starts_before_offset = [&](uint32_t run_offset) {
    return DecodeAt<uint64_t>(bytes_, run_offset + kFieldCountsSize) < offset;
  };
  return std::partition_point(run_offsets_.begin(), run_offsets_.end() - 1, starts_before_offset) -
         run_offsets_.begin();
}

std::string EncodedExtentPage::ReplaceExtents(size_t begin_index, size_t end_index,
                                              std::span<const ExtentRun> runs) const {
  std::string page = EncodeToString(GetExtentCount() - (end_index - begin_index) + runs.size());
  page.reserve(bytes_.size() + (runs.size() * sizeof(ExtentRun)));
  page += bytes_.substr(run_offsets_[0], run_offsets_[begin_index] - run_offsets_[0]);
  Encoder encoder;
  for (const ExtentRun& run : runs) encoder.Write(run);
  page += std::move(encoder).TakeString();
  page += bytes_.substr(run_offsets_[end_index]);
  return page;
}

}  // namespace hivefs::metadata
