#include "io/tls/aes_gcm.h"

#include <bit>

#include "io/tls/aes_gcm_vaes.h"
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

#ifdef HIVEFS_HAS_IPSEC_MB

// The manager only selects the functions for this processor, so all threads share it. Returns
// nullptr if ipsec-mb has none, as without AES-NI.
IMB_MGR* GetManager() {
  static IMB_MGR* const kManager = []() -> IMB_MGR* {
    IMB_MGR* manager = alloc_mb_mgr(0);
    HIVEFS_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    if (imb_get_errno(manager) == 0) return manager;
    free_mb_mgr(manager);
    return nullptr;
  }();
  return kManager;
}

// Each call of ipsec-mb writes a global error code, for which the threads contend. So the input of
// a call is never divided.
class IpsecMbAesGcm final : public AesGcm {
 public:
  explicit IpsecMbAesGcm(const Key& key) { IMB_AES128_GCM_PRE(manager_, key.data(), &key_); }
  ~IpsecMbAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void StartEncryption(const Nonce& nonce, std::string_view associated_data) override {
    IMB_AES128_GCM_INIT(manager_, &key_, &context_, nonce.data(), AsBytes(associated_data),
                        associated_data.size());
  }

  void EncryptBytes(std::string_view plaintext, char* output) override {
    if (plaintext.data() != output) PrefetchFollowingPages(plaintext);
    IMB_AES128_GCM_ENC_UPDATE(manager_, &key_, &context_, AsBytes(output), AsBytes(plaintext),
                              plaintext.size());
  }

  void FinishEncryption(char* tag) override {
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_, &context_, AsBytes(tag), kTagSize);
  }

  bool DecryptMessage(const Nonce& nonce, std::string_view associated_data, std::string_view sealed,
                      char* output) override {
    const size_t size = sealed.size() - kTagSize;
    std::array<uint8_t, kTagSize> tag{};
    if (sealed.data() != output) PrefetchFollowingPages({output, size});
    IMB_AES128_GCM_DEC(manager_, &key_, &context_, AsBytes(output), AsBytes(sealed), size,
                       nonce.data(), AsBytes(associated_data), associated_data.size(), tag.data(),
                       kTagSize);
    return CRYPTO_memcmp(tag.data(), &sealed[size], kTagSize) == 0;
  }

 private:
  // The plaintext is rarely in the CPU cache, and the next record usually continues in its buffer.
  // The processor's prefetcher stops at the end of a page, so this starts it in each next one. A
  // prefetch never faults.
  static void PrefetchFollowingPages(std::string_view plaintext) {
    constexpr size_t kPageSize = 4096;
    constexpr size_t kBytesPerPage = 512;
    constexpr size_t kCacheLineSize = 64;
    const uintptr_t end = reinterpret_cast<uintptr_t>(plaintext.data()) + plaintext.size();
    for (size_t offset = kPageSize; offset <= plaintext.size(); offset += kPageSize) {
      const uintptr_t page = (end + offset) / kPageSize * kPageSize;
      for (size_t line = 0; line < kBytesPerPage; line += kCacheLineSize)
        __builtin_prefetch(std::bit_cast<const void*>(page + line), /*rw=*/0, /*locality=*/2);
    }
  }

  alignas(64) gcm_key_data key_{};
  gcm_context_data context_{};
  IMB_MGR* manager_ = GetManager();
};

#endif

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) {
    CheckOpenSsl(
        EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr));
  }

  void StartEncryption(const Nonce& nonce, std::string_view associated_data) override {
    CheckOpenSsl(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data()));
    ProcessBytes(associated_data, nullptr);
  }

  void EncryptBytes(std::string_view plaintext, char* output) override {
    ProcessBytes(plaintext, output);
  }

  void FinishEncryption(char* tag) override {
    HIVEFS_CHECK(FinishMessage());
    CheckOpenSsl(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag));
  }

  bool DecryptMessage(const Nonce& nonce, std::string_view associated_data, std::string_view sealed,
                      char* output) override {
    const size_t size = sealed.size() - kTagSize;
    std::array<char, kTagSize> tag{};
    sealed.copy(tag.data(), kTagSize, size);
    CheckOpenSsl(EVP_DecryptInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data()));
    ProcessBytes(associated_data, nullptr);
    ProcessBytes(sealed.substr(0, size), output);
    CheckOpenSsl(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()));
    return FinishMessage();
  }

 private:
  // A null `output` marks associated data.
  void ProcessBytes(std::string_view input, char* output) const {
    int size = 0;
    CheckOpenSsl(EVP_CipherUpdate(context_.get(), AsBytes(output), &size, AsBytes(input),
                                  static_cast<int>(input.size())));
  }
  bool FinishMessage() const {
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::Create(const Key& key) {
  if (std::unique_ptr<AesGcm> cipher = CreateVaes512AesGcm(key)) return cipher;
  if (std::unique_ptr<AesGcm> cipher = CreateVaes256AesGcm(key)) return cipher;
  return CreateWithLibrary(key);
}

std::unique_ptr<AesGcm> AesGcm::CreateWithLibrary(const Key& key) {
#ifdef HIVEFS_HAS_IPSEC_MB
  if (GetManager() != nullptr) return std::make_unique<IpsecMbAesGcm>(key);
#endif
  return CreateWithOpenSsl(key);
}

std::unique_ptr<AesGcm> AesGcm::CreateWithOpenSsl(const Key& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace hivefs
