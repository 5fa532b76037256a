#pragma once

#include <array>

#include "base/buffer.h"
#include "base/units.h"

namespace hivefs {

// Appends the bytes [offset, offset + length) of `source` to `output`, with no copy.
inline void AppendSlices(const BufferList& source, uint64_t offset, uint64_t length,
                         BufferList& output) {
  for (const Buffer& segment : source) {
    if (length == 0) return;
    if (offset < segment.size())
      length -= output.emplace_back(segment.Slice(offset, length)).size();
    offset -= std::min<uint64_t>(offset, segment.size());
  }
}

inline BufferList GetSuffixSlices(const BufferList& source, uint64_t offset) {
  BufferList suffix;
  AppendSlices(source, offset, UINT64_MAX, suffix);
  return suffix;
}

inline void AppendZeroSlices(uint64_t length, BufferList& output) {
  static constexpr std::array<char, 64 * kKiB> kZeros{};
  const Buffer zeros(nullptr, {kZeros.data(), kZeros.size()});
  while (length > 0) length -= output.emplace_back(zeros.Slice(0, length)).size();
}

}  // namespace hivefs
