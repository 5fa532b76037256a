// Unlike the library's kernel, this one prefetches, and gives a partial leaf a lane.

#include "chunking/hash_avx512.h"

#if defined(__x86_64__)
#include "chunking/transpose_avx512.h"
#endif

extern "C" {
#include <blake3_impl.h>
}

namespace hivefs {

#if defined(__x86_64__)

namespace {

#pragma clang attribute push(__attribute__((target("avx512f"))), apply_to = function)

__m512i BroadcastWord(uint32_t word) { return _mm512_set1_epi32(static_cast<int>(word)); }

// Applies half of the G function to the four columns, or to the four diagonals.
template <int kFirstRotation, int kSecondRotation>
[[gnu::always_inline]] inline void MixState(__m512i* state, const __m512i* message,
                                            const uint8_t* schedule, size_t diagonal_step) {
#pragma GCC unroll 4
  for (size_t column = 0; column < 4; ++column) {
    __m512i& a = state[column];
    __m512i& b = state[4 + (column + diagonal_step) % 4];
    __m512i& c = state[8 + (column + 2 * diagonal_step) % 4];
    __m512i& d = state[12 + (column + 3 * diagonal_step) % 4];
    a = _mm512_add_epi32(a, message[schedule[2 * column]]);
    asm("" : "+v"(a));  // Keeps this addition out of the dependency chain of `b`.
    a = _mm512_add_epi32(a, b);
    d = _mm512_ror_epi32(_mm512_xor_si512(d, a), kFirstRotation);
    c = _mm512_add_epi32(c, d);
    b = _mm512_ror_epi32(_mm512_xor_si512(b, c), kSecondRotation);
  }
}

// `remaining` has each lane's byte count from the start of this block; a finished lane is
// unchanged.
[[gnu::always_inline]] inline void CompressBlocks(__m512i* values, const __m512i* message,
                                                  __m512i counters, __m512i remaining,
                                                  uint32_t flags) {
  const __m512i block_size = BroadcastWord(BLAKE3_BLOCK_LEN);
  __m512i state[16] = {values[0],
                       values[1],
                       values[2],
                       values[3],
                       values[4],
                       values[5],
                       values[6],
                       values[7],
                       BroadcastWord(IV[0]),
                       BroadcastWord(IV[1]),
                       BroadcastWord(IV[2]),
                       BroadcastWord(IV[3])};
  state[12] = counters;
  state[14] = _mm512_min_epi32(remaining, block_size);
  state[15] =
      _mm512_mask_mov_epi32(BroadcastWord(flags), _mm512_cmple_epi32_mask(remaining, block_size),
                            BroadcastWord(flags | CHUNK_END));
#pragma GCC unroll 7
  for (const auto& schedule : MSG_SCHEDULE) {
    MixState<16, 12>(state, message, schedule, 0);
    MixState<8, 7>(state, message, schedule + 1, 0);
    MixState<16, 12>(state, message, schedule + 8, 1);
    MixState<8, 7>(state, message, schedule + 9, 1);
  }
  const __mmask16 active_lanes = _mm512_cmpgt_epi32_mask(remaining, _mm512_setzero_si512());
#pragma GCC unroll 8
  for (size_t word = 0; word < 8; ++word) {
    values[word] = _mm512_mask_xor_epi32(values[word], active_lanes, state[word], state[word + 8]);
  }
}

void HashLeaves(const uint8_t* const* leaves, size_t size, uint32_t first_index, uint8_t* output) {
  const __m512i lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  const __m512i counters = _mm512_add_epi32(lanes, BroadcastWord(first_index));
  const __m512i sizes = _mm512_min_epi32(
      BroadcastWord(BLAKE3_CHUNK_LEN),
      _mm512_sub_epi32(BroadcastWord(size),
                       _mm512_mullo_epi32(lanes, BroadcastWord(BLAKE3_CHUNK_LEN))));
  __m512i values[16] = {};
#pragma GCC unroll 8
  for (size_t word = 0; word < 8; ++word) values[word] = BroadcastWord(IV[word]);
  for (size_t offset = 0; offset < BLAKE3_CHUNK_LEN; offset += BLAKE3_BLOCK_LEN) {
    __m512i message[16];
#pragma GCC unroll 16
    for (size_t lane = 0; lane < 16; ++lane) {
      message[lane] = _mm512_loadu_si512(leaves[lane] + offset);
      __builtin_prefetch(leaves[0] + size + 16 * offset + BLAKE3_BLOCK_LEN * lane);
    }
    TransposeWords(message);
    CompressBlocks(values, message, counters, _mm512_sub_epi32(sizes, BroadcastWord(offset)),
                   offset == 0 ? CHUNK_START : 0);
  }
  TransposeWords(values);
#pragma GCC unroll 16
  for (size_t lane = 0; lane < 16; ++lane) {
    _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(output + lane * BLAKE3_OUT_LEN),
                        _mm512_castsi512_si256(values[lane]));
  }
}

#pragma clang attribute pop

}  // namespace

bool HashLeavesAvx512(const uint8_t* const* leaves, size_t size, uint32_t first_index,
                      uint8_t* output) {
  if (!__builtin_cpu_supports("avx512f")) return false;
  HashLeaves(leaves, size, first_index, output);
  return true;
}

#else

bool HashLeavesAvx512(const uint8_t* const*, size_t, uint32_t, uint8_t*) { return false; }

#endif

}  // namespace hivefs
