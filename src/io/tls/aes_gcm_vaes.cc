#include "io/tls/aes_gcm_vaes.h"

#ifdef __x86_64__

#include <cpuid.h>
#include <immintrin.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <bit>
#include <cstring>

#pragma clang diagnostic push
// With a sanitizer, the compiler cannot unroll every loop.
#pragma clang diagnostic ignored "-Wpass-failed"

namespace hivefs {

#pragma clang attribute push(__attribute__((target("avx2,aes,pclmul,vaes,vpclmulqdq"))), \
                             apply_to = function)
namespace vaes256 {
namespace {

using Vector = __m256i;

Vector BroadcastBlock(__m128i block) { return _mm256_broadcastsi128_si256(block); }
Vector ExtendBlock(__m128i block) { return _mm256_zextsi128_si256(block); }
Vector GetBlockIndexes() { return _mm256_set_epi64x(0, 1, 0, 0); }
Vector SwapBlockHalves(Vector blocks) { return _mm256_shuffle_epi32(blocks, 0x4e); }
__m128i XorBlocks(Vector blocks) {
  return _mm256_castsi256_si128(blocks) ^ _mm256_extracti128_si256(blocks, 1);
}
Vector ShuffleBytes(Vector blocks, Vector mask) { return _mm256_shuffle_epi8(blocks, mask); }
Vector AddWords(Vector left, Vector right) { return _mm256_add_epi32(left, right); }
Vector EncryptRound(Vector blocks, Vector key) { return _mm256_aesenc_epi128(blocks, key); }
Vector EncryptLastRound(Vector blocks, Vector key) { return _mm256_aesenclast_epi128(blocks, key); }
template <int Selector>
Vector MultiplyHalves(Vector left, Vector right) {
  return _mm256_clmulepi64_epi128(left, right, Selector);
}

#include "io/tls/aes_gcm_vaes_kernel.h"

}  // namespace
}  // namespace vaes256
#pragma clang attribute pop

#pragma clang attribute push(                                                        \
    __attribute__((target("avx512f,avx512bw,avx512vl,aes,pclmul,vaes,vpclmulqdq"))), \
    apply_to = function)
namespace vaes512 {
namespace {

using Vector = __m512i;

Vector BroadcastBlock(__m128i block) { return _mm512_broadcast_i32x4(block); }
Vector ExtendBlock(__m128i block) { return _mm512_zextsi128_si512(block); }
Vector GetBlockIndexes() { return _mm512_set_epi64(0, 3, 0, 2, 0, 1, 0, 0); }
Vector SwapBlockHalves(Vector blocks) { return _mm512_shuffle_epi32(blocks, _MM_PERM_BADC); }
__m128i XorBlocks(Vector blocks) {
  const __m256i halves = _mm512_castsi512_si256(blocks) ^ _mm512_extracti64x4_epi64(blocks, 1);
  return _mm256_castsi256_si128(halves) ^ _mm256_extracti128_si256(halves, 1);
}
Vector ShuffleBytes(Vector blocks, Vector mask) { return _mm512_shuffle_epi8(blocks, mask); }
Vector AddWords(Vector left, Vector right) { return _mm512_add_epi32(left, right); }
Vector EncryptRound(Vector blocks, Vector key) { return _mm512_aesenc_epi128(blocks, key); }
Vector EncryptLastRound(Vector blocks, Vector key) { return _mm512_aesenclast_epi128(blocks, key); }
template <int Selector>
Vector MultiplyHalves(Vector left, Vector right) {
  return _mm512_clmulepi64_epi128(left, right, Selector);
}

#include "io/tls/aes_gcm_vaes_kernel.h"  // NOLINT(readability-duplicate-include)

}  // namespace
}  // namespace vaes512
#pragma clang attribute pop

namespace {

bool HasVaesInstructions() {
  // CPUID traps in a virtual machine, so it runs once.
  static const bool kIsSupported = [] {
    constexpr unsigned kRequiredBits = bit_VAES | bit_VPCLMULQDQ;
    unsigned features = 0;
    unsigned unused = 0;
    __get_cpuid_count(7, 0, &unused, &unused, &features, &unused);
    return (features & kRequiredBits) == kRequiredBits && __builtin_cpu_supports("avx2") &&
           __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul");
  }();
  return kIsSupported;
}

}  // namespace
}  // namespace hivefs

#pragma clang diagnostic pop

#endif

namespace hivefs {

std::unique_ptr<AesGcm> CreateVaes256AesGcm([[maybe_unused]] const AesGcm::Key& key) {
#ifdef __x86_64__
  if (HasVaesInstructions()) return std::make_unique<vaes256::VaesAesGcm>(key);
#endif
  return nullptr;
}

std::unique_ptr<AesGcm> CreateVaes512AesGcm([[maybe_unused]] const AesGcm::Key& key) {
#ifdef __x86_64__
  if (HasVaesInstructions() && __builtin_cpu_supports("avx512f") &&
      __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) {
    return std::make_unique<vaes512::VaesAesGcm>(key);
  }
#endif
  return nullptr;
}

}  // namespace hivefs
