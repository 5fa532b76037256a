#pragma once

// The TLS 1.3 record protocol after the handshake (RFC 8446, sections 4.6.3, 5 and 7), for
// TLS_AES_128_GCM_SHA256. Performs no I/O. See journal/decisions/021-tls-record-layer.md.

#include <optional>
#include <span>

#include "base/buffer.h"
#include "base/status.h"
#include "io/tls/aes_gcm.h"

namespace hivefs {

using TlsTrafficSecret = std::array<uint8_t, 32>;

inline constexpr size_t kTlsHeaderSize = 5;
inline constexpr size_t kMaxTlsPlaintextSize = 16384;
inline constexpr size_t kMaxTlsRecordSize = kTlsHeaderSize + kMaxTlsPlaintextSize + 256;

// The key and the record counter of one direction.
class TlsTrafficKey {
 public:
  explicit TlsTrafficKey(const TlsTrafficSecret& secret);
  ~TlsTrafficKey();

  // Derives the next generation of the key.
  void UpdateKey();
  AesGcm::Nonce TakeNonce();
  AesGcm& cipher() { return *cipher_; }
  uint64_t record_count() const { return record_count_; }

 private:
  void DeriveKey();

  TlsTrafficSecret secret_;
  AesGcm::Nonce base_nonce_{};
  std::unique_ptr<AesGcm> cipher_;
  uint64_t record_count_ = 0;
};

class TlsRecordEncryptor {
 public:
  // RFC 8446 permits 2^24.5 records under one AES-GCM key.
  explicit TlsRecordEncryptor(const TlsTrafficSecret& secret, uint64_t records_per_key = 1U << 23)
      : key_(secret), records_per_key_(records_per_key) {}

  // Encrypts a prefix of `input`, removes it, and returns the number of bytes written to `output`.
  // `output` holds at least kMaxTlsRecordSize bytes.
  size_t EncryptRecords(std::span<Buffer>& input, std::span<char> output);

 private:
  size_t EncryptRecord(char content_type, std::span<Buffer>& input, char* output);

  TlsTrafficKey key_;
  uint64_t records_per_key_;
};

class TlsRecordDecryptor {
 public:
  explicit TlsRecordDecryptor(const TlsTrafficSecret& secret) : key_(secret) {}

  // Returns the size of the record at the start of `input`, or 0 if it is incomplete.
  static Result<size_t> GetRecordSize(std::string_view input);

  // Returns the size of the application data, which may be 0. `output` has space for the bytes
  // after the header of `record`, and may point to them. An alert is an error.
  Result<size_t> DecryptRecord(std::string_view record, char* output);

 private:
  TlsTrafficKey key_;
};

}  // namespace hivefs
