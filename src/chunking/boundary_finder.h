#pragma once

#include <optional>
#include <vector>

#include "chunking/chunker.h"

namespace hivefs {

// Finds the piece that starts at any offset of a segmented input. A piece depends only on the bytes
// from its start, so threads can scan different ranges. Immutable.
class BoundaryFinder {
 public:
  struct Boundary {
    uint64_t offset = 0;
    bool ends_hole = false;
  };

  BoundaryFinder(BufferList input, const SplitOptions& options);

  uint64_t size() const { return segment_ends_.empty() ? 0 : segment_ends_.back(); }
  // Returns the end of the piece at `start`, or nullopt if that depends on later input.
  std::optional<Boundary> FindBoundary(uint64_t start) const;
  BufferList SliceRange(uint64_t begin, uint64_t end) const;

 private:
  // The segment that contains an offset.
  struct Segment {
    const Buffer& bytes;
    uint64_t offset;
  };

  Segment FindSegment(uint64_t offset) const;
  // Returns the end of the zeros that start at `begin`.
  uint64_t SkipZeros(uint64_t begin) const;
  // Returns the start of the zeros that end the range [begin, end).
  uint64_t SkipZerosBackward(uint64_t begin, uint64_t end) const;
  // Returns the end of the first matching window inside [begin, end).
  std::optional<uint64_t> FindMatch(uint64_t begin, uint64_t end) const;

  BufferList segments_;
  std::vector<uint64_t> segment_ends_;
  SplitOptions options_;
  uint32_t threshold_ = 0;
};

}  // namespace hivefs
