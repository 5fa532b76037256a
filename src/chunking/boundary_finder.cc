#include "chunking/boundary_finder.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "chunking/gear_hash.h"

namespace hivefs {
namespace {

constexpr size_t kZeroBlockSize = 64;

bool IsZeroBlock(const char* block) {
  std::array<uint64_t, kZeroBlockSize / 8> words{};
  std::memcpy(words.data(), block, kZeroBlockSize);
  uint64_t bits = 0;
  for (const uint64_t word : words) bits |= word;
  return bits == 0;
}

size_t CountLeadingZeroBytes(std::string_view bytes) {
  size_t count = 0;
  while (count + kZeroBlockSize <= bytes.size() && IsZeroBlock(&bytes[count])) {
    count += kZeroBlockSize;
  }
  while (count < bytes.size() && bytes[count] == 0) ++count;
  return count;
}

size_t CountTrailingZeroBytes(std::string_view bytes) {
  size_t end = bytes.size();
  while (end >= kZeroBlockSize && bytes[end - 1] == 0 &&
         IsZeroBlock(&bytes[end - kZeroBlockSize])) {
    end -= kZeroBlockSize;
  }
  while (end > 0 && bytes[end - 1] == 0) --end;
  return bytes.size() - end;
}

}  // namespace

BoundaryFinder::BoundaryFinder(BufferList input, const SplitOptions& options)
    : segments_(std::move(input)), options_(options) {
  const ChunkingParameters& parameters = options.parameters;
  HIVEFS_CHECK(kGearWindowSize <= parameters.min_size &&
               parameters.min_size < parameters.mean_size &&
               parameters.mean_size <= parameters.max_size && parameters.min_hole_size > 0);
  threshold_ = UINT32_MAX / (parameters.mean_size - parameters.min_size);
  segment_ends_.reserve(segments_.size());
  for (const Buffer& segment : segments_) segment_ends_.push_back(size() + segment.size());
}

std::optional<BoundaryFinder::Boundary> BoundaryFinder::FindBoundary(uint64_t start) const {
  const ChunkingParameters& parameters = options_.parameters;
  const uint64_t zeros_end = SkipZeros(start);
  const bool extends_hole = start == 0 && options_.follows_hole;
  if (zeros_end - start >= (extends_hole ? 1 : parameters.min_hole_size)) {
    return Boundary{zeros_end, true};
  }

  const uint64_t limit = std::min(start + parameters.max_size, size());
  const auto match = FindMatch(start + parameters.min_size - kGearWindowSize, limit);
  const uint64_t cut = match.value_or(limit);

  // A non-zero byte rules out every hole that would contain it, so most bytes are never read.
  for (uint64_t candidate = zeros_end; candidate < cut;) {
    const uint64_t hole_end = candidate + parameters.min_hole_size;
    const uint64_t zeros_start = SkipZerosBackward(candidate, std::min(hole_end, size()));
    if (zeros_start == candidate) {
      if (hole_end <= size()) return Boundary{candidate};
      if (!options_.is_final) return std::nullopt;
      break;
    }
    candidate = zeros_start;
  }
  if (match || cut == start + parameters.max_size || options_.is_final) return Boundary{cut};
  return std::nullopt;
}

BufferList BoundaryFinder::SliceRange(uint64_t begin, uint64_t end) const {
  BufferList slices;
  while (begin < end) {
    const Segment segment = FindSegment(begin);
    slices.push_back(segment.bytes.Slice(begin - segment.offset, end - begin));
    begin += slices.back().size();
  }
  return slices;
}

BoundaryFinder::Segment BoundaryFinder::FindSegment(uint64_t offset) const {
  const auto end = std::ranges::upper_bound(segment_ends_, offset);
  const Buffer& bytes = segments_[end - segment_ends_.begin()];
  return {bytes, *end - bytes.size()};
}

uint64_t BoundaryFinder::SkipZeros(uint64_t begin) const {
  while (begin < size()) {
    const Segment segment = FindSegment(begin);
    const std::string_view bytes = segment.bytes.view().substr(begin - segment.offset);
    const size_t count = CountLeadingZeroBytes(bytes);
    begin += count;
    if (count < bytes.size()) break;
  }
  return begin;
}

uint64_t BoundaryFinder::SkipZerosBackward(uint64_t begin, uint64_t end) const {
  while (begin < end) {
    const Segment segment = FindSegment(end - 1);
    const uint64_t first = std::max(begin, segment.offset);
    end -= CountTrailingZeroBytes(segment.bytes.view().substr(first - segment.offset, end - first));
    if (end > first) break;
  }
  return end;
}

std::optional<uint64_t> BoundaryFinder::FindMatch(uint64_t begin, uint64_t end) const {
  while (begin + kGearWindowSize <= end) {
    const Segment segment = FindSegment(begin);
    std::string_view bytes = segment.bytes.view().substr(begin - segment.offset, end - begin);
    Buffer joined;
    if (bytes.size() < kGearWindowSize) {  // The next windows span segments.
      joined = JoinBuffers(SliceRange(begin, std::min(end, begin + 2 * kGearWindowSize)));
      bytes = joined.view();
    }
    if (const auto match = FindGearMatch(bytes, threshold_)) return begin + *match;
    begin += bytes.size() - kGearWindowSize + 1;
  }
  return std::nullopt;
}

}  // namespace hivefs
