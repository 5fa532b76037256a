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
[[gnu::target("avx512f")]] uint32_t FindMatchingLanesAvx512(const char* block, uint32_t threshold) {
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

// Returns the value in `table` for the nibble at bit `shift` of each word.
[[gnu::target("avx2")]] __m256i LookUpNibbles(const uint32_t* table, __m256i words, int shift) {
  const auto* halves = reinterpret_cast<const __m256i_u*>(table);
  const __m256i indices = _mm256_srli_epi32(words, shift);
  return _mm256_castps_si256(_mm256_blendv_ps(
      _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(_mm256_loadu_si256(halves), indices)),
      _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(_mm256_loadu_si256(halves + 1), indices)),
      _mm256_castsi256_ps(_mm256_slli_epi32(words, 28 - shift))));
}

// Tests 8 lanes.
[[gnu::target("avx2")]] uint32_t FindMatchingLanesAvx2(const char* block, uint32_t threshold) {
  __m256i hash = _mm256_setzero_si256();
  __m256i minimum = hash;
  for (size_t offset = 0; offset < kLaneSize; offset += 16) {
    __builtin_prefetch(block + kBlockStride + 8 * offset);
    __builtin_prefetch(block + kBlockStride + 8 * offset + 64);
    __m256i rows[4];
#pragma GCC unroll 4
    for (size_t lane = 0; lane < 4; ++lane) {
      const char* bytes = block + lane * kLaneStride + offset;
      rows[lane] = _mm256_loadu2_m128i(reinterpret_cast<const __m128i_u*>(bytes + 4 * kLaneStride),
                                       reinterpret_cast<const __m128i_u*>(bytes));
    }
    const __m256i mixed[4] = {
        _mm256_unpacklo_epi32(rows[0], rows[1]), _mm256_unpacklo_epi32(rows[2], rows[3]),
        _mm256_unpackhi_epi32(rows[0], rows[1]), _mm256_unpackhi_epi32(rows[2], rows[3])};
#pragma GCC unroll 4
    for (size_t index = 0; index < 4; ++index) {
      const __m256i words = index % 2 == 0 ? _mm256_unpacklo_epi64(mixed[index], mixed[index + 1])
                                           : _mm256_unpackhi_epi64(mixed[index - 1], mixed[index]);
#pragma GCC unroll 4
      for (int shift = 0; shift < 32; shift += 8) {
        __m256i value =
            _mm256_add_epi32(LookUpNibbles(kNibbleValues.data(), words, shift),
                             LookUpNibbles(kNibbleValues.data() + 16, words, shift + 4));
        asm("" : "+x"(value));
        hash = _mm256_add_epi32(_mm256_add_epi32(hash, hash), value);
        minimum = _mm256_min_epu32(minimum, hash);
      }
    }
    if (offset + 16 == kGearWindowSize) minimum = hash;
  }
  const __m256i bound = _mm256_max_epu32(minimum, _mm256_set1_epi32(static_cast<int>(threshold)));
  return ~_mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(bound, minimum))) & 0xff;
}

uint32_t FindMatchingLanes(const char* block, uint32_t threshold, bool uses_avx512) {
  if (uses_avx512) return FindMatchingLanesAvx512(block, threshold);
  return FindMatchingLanesAvx2(block, threshold) |
         (FindMatchingLanesAvx2(block + 8 * kLaneStride, threshold) << 8);
}

// Returns an offset before which no matching window starts.
size_t SkipToMatchingLane(std::string_view bytes, uint32_t threshold, VectorInstructions limit) {
  if (bytes.size() < kBlockSize || limit == VectorInstructions::kNone ||
      !__builtin_cpu_supports("avx2")) {
    return 0;
  }
  const bool uses_avx512 =
      limit == VectorInstructions::kAvx512 && __builtin_cpu_supports("avx512f");
  for (size_t offset = 0; offset < kBlockSize; offset += 64) __builtin_prefetch(&bytes[offset]);
  const size_t last_offset = bytes.size() - kBlockSize;
  for (size_t offset = 0;; offset = std::min(offset + kBlockStride, last_offset)) {
    const uint32_t lanes = FindMatchingLanes(bytes.data() + offset, threshold, uses_avx512);
    if (lanes != 0) return offset + std::countr_zero(lanes) * kLaneStride;
    if (offset == last_offset) return bytes.size();
  }
}

#else

size_t SkipToMatchingLane(std::string_view, uint32_t, VectorInstructions) { return 0; }

#endif

std::optional<size_t> FindGearMatchScalar(std::string_view bytes, uint32_t threshold) {
  if (bytes.size() < kGearWindowSize) return std::nullopt;
  uint32_t hash = 0;
  for (const char byte : bytes.substr(0, kGearWindowSize - 1)) {
    hash = 2 * hash + kByteValues[static_cast<uint8_t>(byte)];
  }
#pragma GCC unroll 4
  for (size_t index = kGearWindowSize - 1; index < bytes.size(); ++index) {
    hash = 2 * hash + kByteValues[static_cast<uint8_t>(bytes[index])];
    if (hash < threshold) [[unlikely]] {
      return index + 1;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<size_t> FindGearMatch(std::string_view bytes, uint32_t threshold,
                                    VectorInstructions limit) {
  const size_t offset = SkipToMatchingLane(bytes, threshold, limit);
  const std::optional<size_t> match = FindGearMatchScalar(bytes.substr(offset), threshold);
  return match ? std::optional(offset + *match) : std::nullopt;
}

}  // namespace hivefs
