#pragma once

// Seeded, incompressible file contents that are generated on demand at memory speed.

#include <cstdint>
#include <random>
#include <span>
#include <vector>

namespace hivefs {

// A file is a sequence of equally sized segments. Segments with one id have the same bytes, and
// segments with different ids share none.
struct FileContent {
  uint64_t size = 0;
  uint64_t segment_size = 0;
  std::vector<uint64_t> segment_ids;

  void GenerateBytes(uint64_t offset, std::span<char> output) const;
};

// Every segment is new.
FileContent CreateFileContent(uint64_t size, uint64_t segment_size, std::mt19937_64& random);

}  // namespace hivefs
