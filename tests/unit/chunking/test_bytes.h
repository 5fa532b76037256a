#pragma once

#include <random>
#include <string>

#include "base/buffer.h"

namespace hivefs {

inline std::string DrawBytes(std::mt19937_64& random, size_t size) {
  std::string bytes;
  while (bytes.size() < size) {
    const uint64_t word = random();
    bytes.append(reinterpret_cast<const char*>(&word), sizeof(word));
  }
  bytes.resize(size);
  return bytes;
}

// Each segment has its own allocation, so that a sanitizer detects a read past its end.
inline BufferList DrawSegments(std::mt19937_64& random, std::string_view bytes, size_t max_size) {
  BufferList segments;
  while (!bytes.empty()) {
    segments.push_back(Buffer::CopyFrom(bytes.substr(0, random() % (max_size + 1))));
    bytes.remove_prefix(segments.back().size());
  }
  return segments;
}

}  // namespace hivefs
