#include "io/tls/aes_gcm_avx512.h"

#ifdef __x86_64__

#include <cpuid.h>
#include <immintrin.h>
#include <openssl/crypto.h>

#include <bit>
#include <span>
#include <utility>

// AES follows FIPS 197, and GCM follows NIST SP 800-38D. GHASH is computed as POLYVAL of
// byte-reversed blocks (RFC 8452, appendix A). No branch or address depends on a key or on data.

namespace hivefs {
namespace {

constexpr size_t kBlockSize = 16;
constexpr size_t kVectorSize = sizeof(__m512i);
constexpr size_t kRoundCount = 10;
// The blocks of a stride share one reduction.
constexpr size_t kStrideVectorCount = 8;
constexpr size_t kStrideSize = kStrideVectorCount * kVectorSize;
constexpr size_t kPrefetchDistance = 4096;

enum class Direction : uint8_t { kEncrypt, kDecrypt };

constexpr __mmask64 MakeByteMask(size_t byte_count) {
  return byte_count < kVectorSize ? (uint64_t{1} << byte_count) - 1 : UINT64_MAX;
}

#pragma clang attribute push(__attribute__((target("avx512bw,avx512vl,aes,vaes,vpclmulqdq"))), \
                             apply_to = function)

__m512i ReverseBlockBytes(__m512i blocks) {
  return _mm512_shuffle_epi8(
      blocks, _mm512_broadcast_i32x4(_mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f)));
}

__m512i SwapBlockHalves(__m512i blocks) { return _mm512_shuffle_epi32(blocks, _MM_PERM_BADC); }

// A sum of unreduced 256-bit products in each lane, as the three terms of Karatsuba's method.
struct ProductSum {
  void AddProducts(__m512i left, __m512i right) {
    low ^= _mm512_clmulepi64_epi128(left, right, 0x00);
    high ^= _mm512_clmulepi64_epi128(left, right, 0x11);
    middle ^= _mm512_clmulepi64_epi128(left ^ SwapBlockHalves(left), right ^ SwapBlockHalves(right),
                                       0x00);
  }

  // Returns the sum of all lanes, divided by x^128 in the field of POLYVAL.
  __m128i ReduceSum() const {
    const __m512i lanes = high ^ DivideByX64(middle ^ low ^ high ^ DivideByX64(low));
    const __m256i halves = _mm512_castsi512_si256(lanes) ^ _mm512_extracti64x4_epi64(lanes, 1);
    return _mm256_castsi256_si128(halves) ^ _mm256_extracti128_si256(halves, 1);
  }

  static __m512i DivideByX64(__m512i blocks) {
    const __m512i polynomial = _mm512_set1_epi64(static_cast<int64_t>(0xc2ULL << 56));
    return SwapBlockHalves(blocks) ^ _mm512_clmulepi64_epi128(blocks, polynomial, 0x00);
  }

  __m512i low;
  __m512i middle;
  __m512i high;
};

template <int kRoundConstant>
__m128i DeriveRoundKey(__m128i key) {
  const __m128i word = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, kRoundConstant), 0xff);
  key ^= _mm_slli_si128(key, 4);
  return key ^ _mm_slli_si128(key, 8) ^ word;
}

class Avx512AesGcm final : public AesGcmBase {
 public:
  explicit Avx512AesGcm(const Key& key) {
    ExpandKey<0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36>(key);
    ComputeHashKeyPowers();
  }
  ~Avx512AesGcm() override { OPENSSL_cleanse(&secrets_, sizeof(secrets_)); }

  void StartEncryption(const Nonce& nonce, std::string_view associated_data) override {
    StartMessage(nonce, associated_data);
  }

  // Bytes that do not fill a stride wait in the output, and are later encrypted in place.
  void EncryptBytes(std::string_view plaintext, char* output) override {
    if (!waiting_bytes_.empty()) {
      const size_t size = plaintext.copy(output, kStrideSize - waiting_bytes_.size());
      waiting_bytes_ = {waiting_bytes_.data(), waiting_bytes_.size() + size};
      if (waiting_bytes_.size() < kStrideSize) return;
      EncryptWaitingBytes();
      plaintext.remove_prefix(size);
      output += size;
    }
    const size_t size = plaintext.size() / kStrideSize * kStrideSize;
    ProcessBytes<Direction::kEncrypt>(plaintext.substr(0, size), output);
    waiting_bytes_ = {output + size, plaintext.copy(output + size, kStrideSize, size)};
  }

  void FinishEncryption(char* tag) override {
    EncryptWaitingBytes();
    ComputeTag(tag);
  }

  bool DecryptMessage(const Nonce& nonce, std::string_view associated_data, std::string_view sealed,
                      char* output) override {
    const size_t size = sealed.size() - kTagSize;
    StartMessage(nonce, associated_data);
    ProcessBytes<Direction::kDecrypt>(sealed.substr(0, size), output);
    std::array<char, kTagSize> tag{};
    ComputeTag(tag.data());
    return CRYPTO_memcmp(tag.data(), &sealed[size], kTagSize) == 0;
  }

 private:
  void EncryptWaitingBytes() {
    const std::span<char> bytes = std::exchange(waiting_bytes_, {});
    ProcessBytes<Direction::kEncrypt>({bytes.data(), bytes.size()}, bytes.data());
  }

  template <int... kRoundConstants>
  void ExpandKey(const Key& key) {
    __m128i round_key = _mm_loadu_epi8(key.data());
    auto output = secrets_.round_keys.begin();
    _mm_storeu_epi8(output->data(), round_key);
    (_mm_storeu_epi8((++output)->data(), round_key = DeriveRoundKey<kRoundConstants>(round_key)),
     ...);
  }

  void ComputeHashKeyPowers() {
    const __m512i ghash_key = ReverseBlockBytes(EncryptBlocks(_mm512_setzero_si512()));
    // POLYVAL's key is this one times x. A product is divided by x^128, so the factor is x^129.
    ProductSum product{};
    product.AddProducts(ghash_key, _mm512_zextsi128_si512(_mm_set_epi64x(0x46LL << 56, 3)));
    const __m512i hash_key = _mm512_zextsi128_si512(product.ReduceSum());
    for (size_t offset = kStrideSize; offset > 0; offset -= kBlockSize) {
      const __m128i power = product.ReduceSum();
      _mm_storeu_epi8(&secrets_.hash_key_powers[offset - kBlockSize], power);
      product = {};
      product.AddProducts(_mm512_zextsi128_si512(power), hash_key);
    }
  }

  __m512i LoadRoundKey(size_t round) const {
    return _mm512_broadcast_i32x4(_mm_loadu_epi8(secrets_.round_keys[round].data()));
  }

  [[gnu::always_inline]] __m512i EncryptBlocks(__m512i blocks) const {
    blocks ^= LoadRoundKey(0);
#pragma GCC unroll 16
    for (size_t round = 1; round < kRoundCount; ++round) {
      blocks = _mm512_aesenc_epi128(blocks, LoadRoundKey(round));
    }
    return _mm512_aesenclast_epi128(blocks, LoadRoundKey(kRoundCount));
  }

  // Returns the next four counter blocks. `counters` holds them byte-reversed.
  static __m512i TakeCounterBlocks(__m512i& counters) {
    const __m512i blocks = ReverseBlockBytes(counters);
    counters = _mm512_add_epi32(counters, _mm512_set4_epi32(0, 0, 0, 4));
    return blocks;
  }

  void StartMessage(const Nonce& nonce, std::string_view associated_data) {
    const __m512i base = ReverseBlockBytes(
        _mm512_broadcast_i32x4(_mm_maskz_loadu_epi8(MakeByteMask(nonce.size()), nonce.data())));
    tag_mask_ = _mm512_castsi512_si128(
        EncryptBlocks(ReverseBlockBytes(base | _mm512_set4_epi32(0, 0, 0, 1))));
    counters_ = base | _mm512_set_epi64(0, 5, 0, 4, 0, 3, 0, 2);
    hash_ = _mm_setzero_si128();
    associated_size_ = associated_data.size();
    message_size_ = 0;
    HashBytes(associated_data);
  }

  // Pads `bytes` with zeros to whole blocks.
  void HashBytes(std::string_view bytes) {
    for (size_t start = 0; start < bytes.size(); start += kStrideSize) {
      const std::string_view stride = bytes.substr(start, kStrideSize);
      const size_t power_offset = (kStrideSize - stride.size()) / kBlockSize * kBlockSize;
      ProductSum sum{};
      __m512i previous_hash = _mm512_zextsi128_si512(hash_);
      for (size_t offset = 0; offset < stride.size(); offset += kVectorSize) {
        const __m512i blocks =
            _mm512_maskz_loadu_epi8(MakeByteMask(stride.size() - offset), &stride[offset]);
        sum.AddProducts(ReverseBlockBytes(blocks) ^ previous_hash,
                        _mm512_loadu_si512(&secrets_.hash_key_powers[power_offset + offset]));
        previous_hash = _mm512_setzero_si512();
      }
      hash_ = sum.ReduceSum();
    }
  }

  // Only the last call for a message may have a partial stride. `output` may equal `input`.
  template <Direction kDirection>
  void ProcessBytes(std::string_view input, char* output) {
    message_size_ += input.size();
    for (; input.size() >= kStrideSize; input.remove_prefix(kStrideSize), output += kStrideSize) {
      ProcessStride<kDirection>(input.data(), output);
    }
    if (kDirection == Direction::kDecrypt) HashBytes(input);
    for (size_t offset = 0; offset < input.size(); offset += kVectorSize) {
      const __mmask64 mask = MakeByteMask(input.size() - offset);
      const __m512i key_stream = EncryptBlocks(TakeCounterBlocks(counters_));
      _mm512_mask_storeu_epi8(output + offset, mask,
                              key_stream ^ _mm512_maskz_loadu_epi8(mask, &input[offset]));
    }
    if (kDirection == Direction::kEncrypt) HashBytes({output, input.size()});
  }

  template <Direction kDirection>
  [[gnu::always_inline]] void ProcessStride(const char* input, char* output) {
    constexpr bool kEncrypts = kDirection == Direction::kEncrypt;
    // The next record usually continues in the same buffer, and a prefetch never faults.
    const uintptr_t prefetch_address =
        reinterpret_cast<uintptr_t>(kEncrypts ? input : output) + kPrefetchDistance;
    __m512i blocks[kStrideVectorCount];
#pragma GCC unroll 16
    for (__m512i& vector : blocks) vector = TakeCounterBlocks(counters_) ^ LoadRoundKey(0);
#pragma GCC unroll 16
    for (size_t round = 1; round < kRoundCount; ++round) {
#pragma GCC unroll 16
      for (__m512i& vector : blocks) vector = _mm512_aesenc_epi128(vector, LoadRoundKey(round));
    }
    const __m512i last_key = LoadRoundKey(kRoundCount);
    __m512i previous_hash = _mm512_zextsi128_si512(hash_);
    ProductSum sum{};
#pragma GCC unroll 16
    for (size_t offset = 0; offset < kStrideSize; offset += kVectorSize) {
      __builtin_prefetch(std::bit_cast<const void*>(prefetch_address + offset), 0, 2);
      const __m512i source = _mm512_loadu_si512(input + offset);
      const __m512i result =
          _mm512_aesenclast_epi128(blocks[offset / kVectorSize], last_key ^ source);
      _mm512_storeu_si512(output + offset, result);
      sum.AddProducts(ReverseBlockBytes(kEncrypts ? result : source) ^ previous_hash,
                      _mm512_loadu_si512(&secrets_.hash_key_powers[offset]));
      previous_hash = _mm512_setzero_si512();
    }
    hash_ = sum.ReduceSum();
  }

  void ComputeTag(char* tag) {
    const std::array bit_counts = {__builtin_bswap64(8 * associated_size_),
                                   __builtin_bswap64(8 * message_size_)};
    HashBytes({reinterpret_cast<const char*>(bit_counts.data()), sizeof(bit_counts)});
    _mm_storeu_epi8(
        tag, tag_mask_ ^ _mm512_castsi512_si128(ReverseBlockBytes(_mm512_zextsi128_si512(hash_))));
  }

  struct alignas(kVectorSize) Secrets {
    // One for each block of a stride, the highest first. Zeros follow for loads past the last.
    std::array<char, kStrideSize + kVectorSize> hash_key_powers;
    std::array<Key, kRoundCount + 1> round_keys;
  } secrets_{};

  // The state of the current message.
  __m512i counters_{};
  __m128i hash_{};
  __m128i tag_mask_{};
  uint64_t associated_size_ = 0;
  uint64_t message_size_ = 0;
  std::span<char> waiting_bytes_;
};

#pragma clang attribute pop

}  // namespace

std::unique_ptr<AesGcmBase> CreateAvx512AesGcm(const AesGcmBase::Key& key) {
  const bool is_supported =
      __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq") &&
      __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl");
  return is_supported ? std::make_unique<Avx512AesGcm>(key) : nullptr;
}

}  // namespace hivefs

#else

std::unique_ptr<hivefs::AesGcmBase> hivefs::CreateAvx512AesGcm(const AesGcmBase::Key& /*key*/) {
  return nullptr;
}

#endif
