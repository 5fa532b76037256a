#pragma once
#include <array>
#include <cstdint>
#include <string_view>
namespace hivefs {
struct AesGcmBase {
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  static constexpr size_t kTagSize = 16;
  virtual ~AesGcmBase() = default;
  virtual void StartEncryption(const Nonce&, std::string_view) = 0;
  virtual void EncryptBytes(std::string_view, char*) = 0;
  virtual void FinishEncryption(char*) = 0;
  virtual bool DecryptMessage(const Nonce&, std::string_view, std::string_view, char*) = 0;
};
}  // namespace hivefs

#include <memory>

#include "io/tls/aes_gcm.h"

namespace hivefs {

// Returns an AesGcmBase on VAES and VPCLMULQDQ, or nullptr if the processor lacks them. Unlike the
// libraries' loops it prefetches the plaintext, which is rarely in the CPU cache
// (journal/134-cipher.md).
std::unique_ptr<AesGcmBase> CreateAvx512AesGcm(const AesGcmBase::Key& key);

}  // namespace hivefs
