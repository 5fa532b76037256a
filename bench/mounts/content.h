#pragma once

// Seeded, incompressible file contents that are generated on demand at memory speed.

#include <cstdint>
#include <map>
#include <random>
#include <span>
#include <vector>

#include "base/buffer.h"

namespace hivefs {

using SegmentsById = std::map<uint64_t, Buffer>;

// A file is a sequence of equally sized segments. Segments with one id have the same bytes, and
// segments with different ids share none.
struct SeededFile {
  uint64_t size = 0;
  uint64_t segment_size = 0;
  std::vector<uint64_t> segment_ids;
  std::shared_ptr<const SegmentsById> stored_segments;  // If set, has all of `segment_ids`.

  void GenerateBytes(uint64_t offset, std::span<char> output) const;
  // Returns a part of a stored segment if possible, and otherwise generates into `scratch`.
  Buffer GetBytes(uint64_t offset, size_t length, const MutableBuffer& scratch) const;
};

// Every segment is new.
SeededFile CreateFileContent(uint64_t size, uint64_t segment_size, std::mt19937_64& random);

}  // namespace hivefs
