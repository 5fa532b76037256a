#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

namespace hivefs {

// AES-128-GCM under one key. It uses ipsec-mb where the build has it, and OpenSSL otherwise.
class AesGcm {
 public:
  static constexpr size_t kTagSize = 16;
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  explicit AesGcm(const Key& key);
  ~AesGcm();

  // A message is encrypted by one Start, any number of EncryptBytes and one Finish.
  void StartEncryption(const Nonce& nonce, std::string_view associated_data);
  void EncryptBytes(std::string_view plaintext, char* output);
  void FinishEncryption(char* tag);

  // `sealed` ends with the tag, and may start at `output`. Returns false if it is not authentic.
  [[nodiscard]] bool DecryptMessage(const Nonce& nonce, std::string_view associated_data,
                                    std::string_view sealed, char* output);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace hivefs
