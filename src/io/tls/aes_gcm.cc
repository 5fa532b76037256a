#include "io/tls/aes_gcm.h"

#include <bit>

#include "io/tls/openssl.h"

#ifdef HIVEFS_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace hivefs {
namespace {

const uint8_t* AsBytes(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}
uint8_t* AsBytes(char* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

}  // namespace

AesGcm::~AesGcm() = default;

#ifdef HIVEFS_HAS_IPSEC_MB

struct AesGcm::State {
  ~State() { OPENSSL_cleanse(&key, sizeof(key)); }

  // The manager only selects the functions for this processor, so all threads share it.
  static IMB_MGR* GetManager() {
    static IMB_MGR* const kManager = [] {
      IMB_MGR* manager = alloc_mb_mgr(0);
      HIVEFS_CHECK(manager != nullptr);
      init_mb_mgr_auto(manager, nullptr);
      HIVEFS_CHECK(imb_get_errno(manager) == 0, "{}", imb_get_strerror(imb_get_errno(manager)));
      return manager;
    }();
    return kManager;
  }

  // Calls `update` for pieces of `input`. Between them it prefetches `plaintext`, which is the
  // input or the output and is rarely in the CPU cache.
  void ProcessBytes(aes_gcm_enc_dec_update_t update, std::string_view input, char* output,
                    std::string_view plaintext) {
    constexpr size_t kPieceSize = 1536;  // Two iterations of the AVX-512 loop.
    constexpr size_t kPrefetchDistance = 3 * kPieceSize;
    constexpr size_t kCacheLineSize = 64;
    for (size_t offset = 0; offset < input.size(); offset += kPieceSize) {
      const std::string_view piece = input.substr(offset, kPieceSize);
      // The next record usually continues in the same buffer, and a prefetch never faults.
      const uintptr_t address =
          reinterpret_cast<uintptr_t>(plaintext.data()) + offset + kPrefetchDistance;
      for (size_t line = 0; line < piece.size(); line += kCacheLineSize) {
        __builtin_prefetch(std::bit_cast<const void*>(address + line));
      }
      update(&key, &context, AsBytes(output + offset), AsBytes(piece), piece.size());
    }
  }

  alignas(64) gcm_key_data key{};
  gcm_context_data context{};
  IMB_MGR* manager = GetManager();
};

AesGcm::AesGcm(const Key& key) : state_(std::make_unique<State>()) {
  IMB_AES128_GCM_PRE(state_->manager, key.data(), &state_->key);
}

void AesGcm::StartEncryption(const Nonce& nonce, std::string_view associated_data) {
  IMB_AES128_GCM_INIT(state_->manager, &state_->key, &state_->context, nonce.data(),
                      AsBytes(associated_data), associated_data.size());
}

void AesGcm::EncryptBytes(std::string_view plaintext, char* output) {
  state_->ProcessBytes(state_->manager->gcm128_enc_update, plaintext, output, plaintext);
}

void AesGcm::FinishEncryption(char* tag) {
  IMB_AES128_GCM_ENC_FINALIZE(state_->manager, &state_->key, &state_->context, AsBytes(tag),
                              kTagSize);
}

bool AesGcm::DecryptMessage(const Nonce& nonce, std::string_view associated_data,
                            std::string_view sealed, char* output) {
  const size_t size = sealed.size() - kTagSize;
  std::array<uint8_t, kTagSize> tag{};
  IMB_AES128_GCM_INIT(state_->manager, &state_->key, &state_->context, nonce.data(),
                      AsBytes(associated_data), associated_data.size());
  state_->ProcessBytes(state_->manager->gcm128_dec_update, sealed.substr(0, size), output,
                       {output, size});
  IMB_AES128_GCM_DEC_FINALIZE(state_->manager, &state_->key, &state_->context, tag.data(),
                              kTagSize);
  return CRYPTO_memcmp(tag.data(), &sealed[size], kTagSize) == 0;
}

#else

struct AesGcm::State {
  // A null `output` marks associated data.
  void ProcessBytes(std::string_view input, char* output) const {
    int size = 0;
    CheckOpenSsl(EVP_CipherUpdate(context.get(), AsBytes(output), &size, AsBytes(input),
                                  static_cast<int>(input.size())));
  }
  bool FinishMessage() const {
    int size = 0;
    return EVP_CipherFinal_ex(context.get(), nullptr, &size) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context{EVP_CIPHER_CTX_new()};
};

AesGcm::AesGcm(const Key& key) : state_(std::make_unique<State>()) {
  CheckOpenSsl(
      EVP_EncryptInit_ex(state_->context.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr));
}

void AesGcm::StartEncryption(const Nonce& nonce, std::string_view associated_data) {
  CheckOpenSsl(EVP_EncryptInit_ex(state_->context.get(), nullptr, nullptr, nullptr, nonce.data()));
  state_->ProcessBytes(associated_data, nullptr);
}

void AesGcm::EncryptBytes(std::string_view plaintext, char* output) {
  state_->ProcessBytes(plaintext, output);
}

void AesGcm::FinishEncryption(char* tag) {
  HIVEFS_CHECK(state_->FinishMessage());
  CheckOpenSsl(EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag));
}

bool AesGcm::DecryptMessage(const Nonce& nonce, std::string_view associated_data,
                            std::string_view sealed, char* output) {
  const size_t size = sealed.size() - kTagSize;
  std::array<char, kTagSize> tag{};
  sealed.copy(tag.data(), kTagSize, size);
  CheckOpenSsl(EVP_DecryptInit_ex(state_->context.get(), nullptr, nullptr, nullptr, nonce.data()));
  state_->ProcessBytes(associated_data, nullptr);
  state_->ProcessBytes(sealed.substr(0, size), output);
  CheckOpenSsl(
      EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()));
  return state_->FinishMessage();
}

#endif

}  // namespace hivefs
