#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

namespace hivefs {

// AES-128-GCM under one key.
class AesGcm {
 public:
  static constexpr size_t kTagSize = 16;
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  // Uses the first of io/tls/aes_gcm_vaes.h, ipsec-mb and OpenSSL that supports the processor.
  static std::unique_ptr<AesGcm> Create(const Key& key);
  // Uses the first of ipsec-mb and OpenSSL that supports the processor.
  static std::unique_ptr<AesGcm> CreateWithLibrary(const Key& key);
  static std::unique_ptr<AesGcm> CreateWithOpenSsl(const Key& key);
  virtual ~AesGcm() = default;

  // A message is encrypted by one Start, any number of EncryptBytes and one Finish.
  // `plaintext` may start at `output`.
  virtual void StartEncryption(const Nonce& nonce, std::string_view associated_data) = 0;
  virtual void EncryptBytes(std::string_view plaintext, char* output) = 0;
  virtual void FinishEncryption(char* tag) = 0;

  // `sealed` ends with the tag, and may start at `output`. Returns false if it is not authentic.
  [[nodiscard]] virtual bool DecryptMessage(const Nonce& nonce, std::string_view associated_data,
                                            std::string_view sealed, char* output) = 0;
};

}  // namespace hivefs
