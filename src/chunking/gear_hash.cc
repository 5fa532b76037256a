#include "chunking/gear_hash.h"

#include <algorithm>
#include <array>
#include <bit>

#if defined(__x86_64__)
#include "chunking/transpose_avx512.h"
#endif

namespace hivefs {
namespace {

// 16 values for the low nibble, then 16 for the high nibble: the high words of SplitMix64(0).
constexpr std::array<uint32_t, 32> kNibbleValues = [] {
  std::array<uint32_t, 32> values{};
  uint64_t state = 0;
  for (uint32_t& value : values) {
    state += 0x9e3779b97f4a7c15;
    uint64_t mixed = (state ^ (state >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    value = static_cast<uint32_t>((mixed ^ (mixed >> 31)) >> 32);
  }
  return values;
}();

constexpr std::array<uint32_t, 256> kByteValues = [] {
  std::array<uint32_t, 256> values{};
  for (size_t byte = 0; byte < values.size(); ++byte) {
    values[byte] = kNibbleValues[byte & 15] + kNibbleValues[16 + (byte >> 4)];
  }
  return values;
}();

#if defined(__x86_64__)

// Each of 16 lanes tests the windows that end in its own range of kLaneStride bytes.
constexpr size_t kLaneSize = 384;
constexpr size_t kLaneStride = kLaneSize - kGearWindowSize;
constexpr size_t kBlockStride = 16 * kLaneStride;
constexpr size_t kBlockSize = kBlockStride + kGearWindowSize;

// Returns one bit for each lane of `block` that contains a match.
[[gnu::target("avx512f")]] uint32_t FindMatchingLanes(const char* block, uint32_t threshold) {
  const __m512i low_values = _mm512_loadu_si512(kNibbleValues.data());
  const __m512i high_values = _mm512_loadu_si512(kNibbleValues.data() + 16);
  __m512i hash = _mm512_setzero_si512();
  __m512i minimum = hash;
  for (size_t offset = 0; offset < kLaneSize; offset += 64) {
    __m512i words[16];
#pragma GCC unroll 16
    for (size_t lane = 0; lane < 16; ++lane) {
      words[lane] = _mm512_loadu_si512(block + lane * kLaneStride + offset);
    }
    TransposeWords(words);
#pragma GCC unroll 16
    for (size_t index = 0; index < 16; ++index) {
      // The hardware prefetcher does not follow 16 short streams.
      __builtin_prefetch(block + kBlockStride + 16 * offset + 64 * index);
#pragma GCC unroll 4
      for (unsigned shift = 0; shift < 32; shift += 8) {
        __m512i value = _mm512_add_epi32(
            _mm512_permutexvar_epi32(_mm512_srli_epi32(words[index], shift), low_values),
            _mm512_permutexvar_epi32(_mm512_srli_epi32(words[index], shift + 4), high_values));
        asm("" : "+v"(value));  // Keeps this addition out of the dependency chain of `hash`.
        hash = _mm512_add_epi32(_mm512_add_epi32(hash, hash), value);
        minimum = _mm512_min_epu32(minimum, hash);
      }
      if (offset == 0 && 4 * (index + 1) == kGearWindowSize) minimum = hash;
    }
  }
  return _mm512_cmplt_epu32_mask(minimum, _mm512_set1_epi32(static_cast<int>(threshold)));
}

// Returns an offset before which no matching window starts.
size_t SkipToMatchingLane(std::string_view bytes, uint32_t threshold) {
  if (bytes.size() < kBlockSize || !__builtin_cpu_supports("avx512f")) return 0;
  const size_t last_offset = bytes.size() - kBlockSize;
  for (size_t offset = 0;; offset = std::min(offset + kBlockStride, last_offset)) {
    const uint32_t lanes = FindMatchingLanes(bytes.data() + offset, threshold);
    if (lanes != 0) return offset + std::countr_zero(lanes) * kLaneStride;
    if (offset == last_offset) return bytes.size();
  }
}

#else

size_t SkipToMatchingLane(std::string_view, uint32_t) { return 0; }

#endif

}  // namespace

std::optional<size_t> FindGearMatchScalar(std::string_view bytes, uint32_t threshold) {
  uint32_t hash = 0;
#pragma GCC unroll 4
  for (size_t index = 0; index < bytes.size(); ++index) {
    hash = 2 * hash + kByteValues[static_cast<uint8_t>(bytes[index])];
    if (hash < threshold) [[unlikely]] {
      if (index + 1 >= kGearWindowSize) return index + 1;
    }
  }
  return std::nullopt;
}

std::optional<size_t> FindGearMatch(std::string_view bytes, uint32_t threshold) {
  const size_t offset = SkipToMatchingLane(bytes, threshold);
  const std::optional<size_t> match = FindGearMatchScalar(bytes.substr(offset), threshold);
  return match ? std::optional(offset + *match) : std::nullopt;
}

}  // namespace hivefs
