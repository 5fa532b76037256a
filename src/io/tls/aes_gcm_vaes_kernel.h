// VaesAesGcm for one vector width. aes_gcm_vaes.cc includes this file once for each width, in a
// namespace that defines `Vector` and its operations. A template cannot replace it, because all
// instantiations of a function share one target attribute.
//
// The mode is that of NIST SP 800-38D. GHASH is computed as POLYVAL of the byte-reversed blocks
// (RFC 8452, appendix A). No branch or address depends on the key or on the data.

// NOLINTBEGIN(modernize-avoid-c-arrays): std::array drops the attributes of a vector type.

constexpr size_t kAesBlockSize = 16;
constexpr size_t kAesRoundCount = 10;
constexpr size_t kBlocksPerVector = sizeof(Vector) / kAesBlockSize;
// Eight independent vectors hide the latency of a round.
constexpr size_t kBatchVectorCount = 8;
constexpr size_t kGcmBatchSize = kBatchVectorCount * sizeof(Vector);
// The processor's prefetcher stops at the end of a page.
constexpr size_t kPrefetchDistance = 8 * kGcmBatchSize;
constexpr size_t kPrefetchStride = 64;
// The terms x^127, x^126 and x^121 of POLYVAL's modulus, divided by x^64.
constexpr auto kModulusTerms = std::bit_cast<int64_t>(uint64_t{0xc2} << 56);

__m128i LoadBlock(const void* bytes) { return _mm_loadu_si128(static_cast<const __m128i*>(bytes)); }
void StoreBlock(void* bytes, __m128i block) {
  _mm_storeu_si128(static_cast<__m128i*>(bytes), block);
}
Vector LoadVector(const char* batch, size_t index) {
  Vector vector;
  std::memcpy(&vector, batch + (index * sizeof(vector)), sizeof(vector));
  return vector;
}
void StoreVector(char* batch, size_t index, Vector vector) {
  std::memcpy(batch + (index * sizeof(vector)), &vector, sizeof(vector));
}

__m128i GetReversalMask() {
  return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}
__m128i ReverseBytes(__m128i block) { return _mm_shuffle_epi8(block, GetReversalMask()); }
Vector ReverseBytes(Vector blocks) {
  return ShuffleBytes(blocks, BroadcastBlock(GetReversalMask()));
}

__m128i SwapHalves(__m128i block) { return _mm_shuffle_epi32(block, 0x4e); }
Vector XorHalves(Vector blocks) { return blocks ^ SwapBlockHalves(blocks); }

// Returns (low + middle * x^64 + high * x^128) / x^128 in POLYVAL's field.
__m128i ReduceProduct(__m128i low, __m128i middle, __m128i high) {
  const __m128i modulus = _mm_set1_epi64x(kModulusTerms);
  middle ^= SwapHalves(low) ^ _mm_clmulepi64_si128(low, modulus, 0x00);
  return high ^ SwapHalves(middle) ^ _mm_clmulepi64_si128(middle, modulus, 0x00);
}

__m128i MultiplyBlocks(__m128i left, __m128i right) {
  return ReduceProduct(
      _mm_clmulepi64_si128(left, right, 0x00),
      _mm_clmulepi64_si128(left, right, 0x01) ^ _mm_clmulepi64_si128(left, right, 0x10),
      _mm_clmulepi64_si128(left, right, 0x11));
}

__m128i MultiplyByX(__m128i block) {
  const __m128i overflow_mask = _mm_srai_epi32(_mm_shuffle_epi32(block, 0xff), 31);
  const __m128i shifted = _mm_slli_epi64(block, 1) ^ _mm_slli_si128(_mm_srli_epi64(block, 63), 8);
  return shifted ^ (overflow_mask & _mm_set_epi64x(kModulusTerms, 1));
}

struct VaesKeySchedule {
  Vector round_keys[kAesRoundCount + 1];  // The same key in all blocks.
  Vector powers[kBatchVectorCount];       // Of the hash key, descending to the first.
  Vector folded_powers[kBatchVectorCount];

  template <int RoundConstant = 1, size_t Round = 0>
  void ExpandKey(__m128i key) {
    round_keys[Round] = BroadcastBlock(key);
    if constexpr (Round < kAesRoundCount) {
      const __m128i word = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, RoundConstant), 0xff);
      key ^= _mm_slli_si128(key, 4);
      key ^= _mm_slli_si128(key, 8);
      ExpandKey<RoundConstant == 0x80 ? 0x1b : 2 * RoundConstant, Round + 1>(key ^ word);
    }
  }

  void ComputePowers() {
    const __m128i hash_key = MultiplyByX(ReverseBytes(EncryptBlock(_mm_setzero_si128())));
    __m128i power = hash_key;
    for (size_t offset = sizeof(powers); offset > 0; offset -= kAesBlockSize) {
      StoreBlock(reinterpret_cast<char*>(powers) + offset - kAesBlockSize, power);
      power = MultiplyBlocks(power, hash_key);
    }
    for (size_t index = 0; index < kBatchVectorCount; ++index)
      folded_powers[index] = XorHalves(powers[index]);
  }

  __m128i GetHashKey() const {
    return LoadBlock(reinterpret_cast<const char*>(powers) + sizeof(powers) - kAesBlockSize);
  }

  __m128i EncryptBlock(__m128i block) const {
    block ^= LoadBlock(&round_keys[0]);
#pragma GCC unroll 9
    for (size_t round = 1; round < kAesRoundCount; ++round)
      block = _mm_aesenc_si128(block, LoadBlock(&round_keys[round]));
    return _mm_aesenclast_si128(block, LoadBlock(&round_keys[kAesRoundCount]));
  }
};

// The unreduced sum of one batch's products. Karatsuba's method needs three multiplications for
// each instead of four, and those limit the speed on Zen 3.
struct BatchHash {
  Vector low{};
  Vector folded{};
  Vector high{};

  // `hash` covers the bytes before `batch`.
  void AddVector(const VaesKeySchedule& key, __m128i hash, const char* batch, size_t index) {
    Vector blocks = ReverseBytes(LoadVector(batch, index));
    if (index == 0) blocks ^= ExtendBlock(hash);
    low ^= MultiplyHalves<0x00>(blocks, key.powers[index]);
    high ^= MultiplyHalves<0x11>(blocks, key.powers[index]);
    folded ^= MultiplyHalves<0x00>(XorHalves(blocks), key.folded_powers[index]);
    // Otherwise the compiler defers the sums, and spills the products to the stack.
    asm volatile("" : "+v"(low), "+v"(high), "+v"(folded));
  }

  __m128i Reduce() const {
    return ReduceProduct(XorBlocks(low), XorBlocks(folded ^ low ^ high), XorBlocks(high));
  }
};

class VaesAesGcm final : public AesGcm {
 public:
  explicit VaesAesGcm(const Key& key) {
    key_.ExpandKey(LoadBlock(key.data()));
    key_.ComputePowers();
  }
  ~VaesAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void StartEncryption(const Nonce& nonce, std::string_view associated_data) override {
    std::array<uint8_t, kAesBlockSize> first_counter{};
    std::ranges::copy(nonce, first_counter.begin());
    first_counter.back() = 1;
    counter_ = ReverseBytes(LoadBlock(first_counter.data()));
    tag_mask_ = TakeKeystreamBlock();
    hash_ = _mm_setzero_si128();
    text_size_ = 0;
    associated_size_ = associated_data.size();
    for (size_t offset = 0; offset < associated_data.size(); offset += kAesBlockSize) {
      std::array<char, kAesBlockSize> block{};
      associated_data.copy(block.data(), block.size(), offset);
      HashBlock(LoadBlock(block.data()));
    }
  }

  void EncryptBytes(std::string_view plaintext, char* output) override {
    ProcessBytes</*IsEncryption=*/true>(plaintext, output);
  }

  void FinishEncryption(char* tag) override {
    if (text_size_ % kAesBlockSize != 0) HashBlock(LoadBlock(partial_ciphertext_.data()));
    HashBlock(ReverseBytes(_mm_set_epi64x(static_cast<int64_t>(8 * associated_size_),
                                          static_cast<int64_t>(8 * text_size_))));
    StoreBlock(tag, ReverseBytes(hash_) ^ tag_mask_);
  }

  bool DecryptMessage(const Nonce& nonce, std::string_view associated_data, std::string_view sealed,
                      char* output) override {
    const size_t size = sealed.size() - kTagSize;
    StartEncryption(nonce, associated_data);
    ProcessBytes</*IsEncryption=*/false>(sealed.substr(0, size), output);
    std::array<char, kTagSize> tag{};
    FinishEncryption(tag.data());
    return CRYPTO_memcmp(tag.data(), &sealed[size], kTagSize) == 0;
  }

 private:
  __m128i TakeKeystreamBlock() {
    const __m128i counter = ReverseBytes(counter_);
    counter_ = _mm_add_epi32(counter_, _mm_cvtsi32_si128(1));
    return key_.EncryptBlock(counter);
  }

  void HashBlock(__m128i block) {
    hash_ = MultiplyBlocks(hash_ ^ ReverseBytes(block), key_.GetHashKey());
  }

  template <bool IsEncryption>
  void ProcessBytes(std::string_view input, char* output) {
    while (!input.empty()) {
      size_t size = 0;
      if (text_size_ % kAesBlockSize != 0 || input.size() < kAesBlockSize) {
        size = ProcessPartialBlock<IsEncryption>(input, output);
      } else if (input.size() >= kGcmBatchSize) {
        size = ProcessBatches<IsEncryption>(input, output);
      } else {
        const __m128i input_block = LoadBlock(input.data());
        const __m128i output_block = input_block ^ TakeKeystreamBlock();
        StoreBlock(output, output_block);
        HashBlock(IsEncryption ? output_block : input_block);
        size = kAesBlockSize;
      }
      input.remove_prefix(size);
      output += size;
      text_size_ += size;
    }
  }

  // Processes `input` up to the end of the current block, and returns the number of bytes.
  template <bool IsEncryption>
  size_t ProcessPartialBlock(std::string_view input, char* output) {
    const size_t offset = text_size_ % kAesBlockSize;
    if (offset == 0) {
      StoreBlock(partial_keystream_.data(), TakeKeystreamBlock());
      partial_ciphertext_ = {};
    }
    const size_t size = std::min(input.size(), kAesBlockSize - offset);
    for (size_t index = 0; index < size; ++index) {
      const char input_byte = input[index];
      output[index] = static_cast<char>(input_byte ^ partial_keystream_[offset + index]);
      partial_ciphertext_[offset + index] = IsEncryption ? output[index] : input_byte;
    }
    if (offset + size == kAesBlockSize) HashBlock(LoadBlock(partial_ciphertext_.data()));
    return size;
  }

  // Processes the whole batches of `input`, and returns the number of bytes. Encryption hashes each
  // batch during the next one, because its ciphertext does not exist earlier.
  template <bool IsEncryption>
  size_t ProcessBatches(std::string_view input, char* output) {
    const size_t size = input.size() / kGcmBatchSize * kGcmBatchSize;
    if (IsEncryption) ProcessBatch</*HasHash=*/false>(&input.front(), output, nullptr);
    for (size_t offset = IsEncryption ? kGcmBatchSize : 0; offset < size; offset += kGcmBatchSize) {
      // The plaintext is rarely in the CPU cache. A prefetch never faults.
      const auto plaintext = std::bit_cast<uintptr_t>(IsEncryption ? input.data() : output);
#pragma GCC unroll 8
      for (size_t line = 0; line < kGcmBatchSize; line += kPrefetchStride)
        __builtin_prefetch(std::bit_cast<void*>(plaintext + offset + kPrefetchDistance + line));
      ProcessBatch</*HasHash=*/true>(
          &input[offset], output + offset,
          IsEncryption ? output + offset - kGcmBatchSize : &input[offset]);
    }
    if (IsEncryption) {
      BatchHash sum;
      for (size_t index = 0; index < kBatchVectorCount; ++index)
        sum.AddVector(key_, hash_, output + size - kGcmBatchSize, index);
      hash_ = sum.Reduce();
    }
    return size;
  }

  // Applies the keystream to one batch. Between the rounds it hashes the batch at `ciphertext`,
  // which uses other execution units, and it does so before it writes `output`.
  template <bool HasHash>
  [[gnu::always_inline]] void ProcessBatch(const char* input, char* output,
                                           const char* ciphertext) {
    Vector blocks[kBatchVectorCount];
    Vector counters = AddWords(BroadcastBlock(counter_), GetBlockIndexes());
#pragma GCC unroll 8
    for (Vector& vector : blocks) {
      vector = ReverseBytes(counters) ^ key_.round_keys[0];
      counters = AddWords(counters, BroadcastBlock(_mm_cvtsi32_si128(kBlocksPerVector)));
    }
    counter_ = LoadBlock(&counters);
    BatchHash sum;
#pragma GCC unroll 9
    for (size_t round = 1; round < kAesRoundCount; ++round) {
      if (HasHash && round <= kBatchVectorCount) sum.AddVector(key_, hash_, ciphertext, round - 1);
#pragma GCC unroll 8
      for (Vector& vector : blocks) vector = EncryptRound(vector, key_.round_keys[round]);
    }
    if (HasHash) hash_ = sum.Reduce();
    const Vector last_key = key_.round_keys[kAesRoundCount];
#pragma GCC unroll 8
    for (size_t index = 0; index < kBatchVectorCount; ++index) {
      StoreVector(output, index,
                  EncryptLastRound(blocks[index], last_key ^ LoadVector(input, index)));
    }
  }

  VaesKeySchedule key_{};
  __m128i counter_{};  // Byte-reversed, so that its first word counts.
  __m128i hash_{};
  __m128i tag_mask_{};
  // Of the block that contains offset `text_size_`, if that is not its start.
  std::array<char, kAesBlockSize> partial_keystream_{};
  std::array<char, kAesBlockSize> partial_ciphertext_{};
  uint64_t associated_size_ = 0;
  uint64_t text_size_ = 0;
};

// NOLINTEND(modernize-avoid-c-arrays)
