#pragma once

#include <immintrin.h>

#include <cstddef>

namespace hivefs {

// Transposes a matrix of 16 x 16 32-bit words.
[[gnu::target("avx512f"), gnu::always_inline]] inline void TransposeWords(__m512i* rows) {
  __m512i mixed[16];
#pragma GCC unroll 8
  for (size_t row = 0; row < 16; row += 2) {
    mixed[row] = _mm512_unpacklo_epi32(rows[row], rows[row + 1]);
    mixed[row + 1] = _mm512_unpackhi_epi32(rows[row], rows[row + 1]);
  }
#pragma GCC unroll 4
  for (size_t row = 0; row < 16; row += 4) {
    rows[row] = _mm512_unpacklo_epi64(mixed[row], mixed[row + 2]);
    rows[row + 1] = _mm512_unpackhi_epi64(mixed[row], mixed[row + 2]);
    rows[row + 2] = _mm512_unpacklo_epi64(mixed[row + 1], mixed[row + 3]);
    rows[row + 3] = _mm512_unpackhi_epi64(mixed[row + 1], mixed[row + 3]);
  }
#pragma GCC unroll 4
  for (size_t row = 0; row < 4; ++row) {
    const __m512i upper_even = _mm512_shuffle_i32x4(rows[row], rows[row + 4], 0x88);
    const __m512i upper_odd = _mm512_shuffle_i32x4(rows[row], rows[row + 4], 0xdd);
    const __m512i lower_even = _mm512_shuffle_i32x4(rows[row + 8], rows[row + 12], 0x88);
    const __m512i lower_odd = _mm512_shuffle_i32x4(rows[row + 8], rows[row + 12], 0xdd);
    rows[row] = _mm512_shuffle_i32x4(upper_even, lower_even, 0x88);
    rows[row + 4] = _mm512_shuffle_i32x4(upper_odd, lower_odd, 0x88);
    rows[row + 8] = _mm512_shuffle_i32x4(upper_even, lower_even, 0xdd);
    rows[row + 12] = _mm512_shuffle_i32x4(upper_odd, lower_odd, 0xdd);
  }
}

}  // namespace hivefs
