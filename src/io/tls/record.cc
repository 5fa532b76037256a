#include "io/tls/record.h"

#include <openssl/hmac.h>

#include <algorithm>

#include "base/key.h"
#include "io/tls/openssl.h"

namespace hivefs {
namespace {

// Copying a segment of up to this size costs less than a cipher call of its own.
constexpr size_t kMaxGatheredSize = 2048;
constexpr char kAlertType = 21;
constexpr char kHandshakeType = 22;
constexpr char kApplicationDataType = 23;
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
// A KeyUpdate message with update_not_requested.
constexpr std::string_view kKeyUpdateMessage("\x18\x00\x00\x01\x00", 5);

// HKDF-Expand-Label with an empty context. One HMAC block covers every output size in use.
template <typename Output>
Output ExpandLabel(const TlsTrafficSecret& secret, std::string_view label) {
  Output output{};
  const std::string input = MakeKey(static_cast<uint16_t>(output.size()),
                                    static_cast<uint8_t>(label.size()), label, '\0', '\1');
  TlsTrafficSecret block{};
  HIVEFS_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                    reinterpret_cast<const uint8_t*>(input.data()), input.size(), block.data(),
                    nullptr) != nullptr);
  std::copy_n(block.begin(), output.size(), output.begin());
  return output;
}

Status ConvertAlert(uint8_t description) {
  if (description == SSL_AD_CLOSE_NOTIFY) {
    return {ErrorCode::kUnavailable, "the peer closed the connection"};
  }
  return MakeError(ErrorCode::kPermissionDenied, "the peer refused the credential ({})",
                   SSL_alert_desc_string_long(description));
}

}  // namespace

TlsTrafficKey::TlsTrafficKey(const TlsTrafficSecret& secret) : secret_(secret) { DeriveKey(); }

TlsTrafficKey::~TlsTrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TlsTrafficKey::UpdateKey() {
  secret_ = ExpandLabel<TlsTrafficSecret>(secret_, "tls13 traffic upd");
  DeriveKey();
}

AesGcm::Nonce TlsTrafficKey::TakeNonce() {
  AesGcm::Nonce nonce = base_nonce_;
  for (size_t index = 0; index < sizeof(record_count_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(record_count_ >> (8 * index));
  }
  ++record_count_;
  return nonce;
}

void TlsTrafficKey::DeriveKey() {
  cipher_ = AesGcm::Create(ExpandLabel<AesGcm::Key>(secret_, "tls13 key"));
  base_nonce_ = ExpandLabel<AesGcm::Nonce>(secret_, "tls13 iv");
  record_count_ = 0;
}

size_t TlsRecordEncryptor::EncryptRecords(std::span<Buffer>& input, std::span<char> output) {
  size_t size = 0;
  // A full record and a KeyUpdate together are smaller than kMaxTlsRecordSize.
  while (!input.empty() && output.size() - size >= kMaxTlsRecordSize) {
    if (key_.record_count() >= records_per_key_) {
      Buffer message(nullptr, kKeyUpdateMessage);
      std::span<Buffer> segments(&message, 1);
      size += EncryptRecord(kHandshakeType, segments, &output[size]);
      key_.UpdateKey();
    }
    size += EncryptRecord(kApplicationDataType, input, &output[size]);
  }
  return size;
}

size_t TlsRecordEncryptor::EncryptRecord(char content_type, std::span<Buffer>& input,
                                         char* output) {
  size_t plaintext_size = 0;
  for (size_t index = 0; index < input.size() && plaintext_size < kMaxTlsPlaintextSize; ++index) {
    plaintext_size = std::min(plaintext_size + input[index].size(), kMaxTlsPlaintextSize);
  }
  const size_t body_size = plaintext_size + 1 + AesGcm::kTagSize;
  MakeKey(kHeaderPrefix, static_cast<uint16_t>(body_size)).copy(output, kTlsHeaderSize);

  AesGcm& cipher = key_.cipher();
  cipher.StartEncryption(key_.TakeNonce(), {output, kTlsHeaderSize});
  char* const body = output + kTlsHeaderSize;
  size_t encrypted_size = 0;  // The following bytes of `body` are gathered plaintext.
  const auto encrypt_gathered_bytes = [&](size_t end) {
    if (end > encrypted_size)
      cipher.EncryptBytes({body + encrypted_size, body + end}, body + encrypted_size);
  };
  for (size_t offset = 0; !input.empty(); input = input.subspan(1)) {
    const std::string_view part = input[0].view().substr(0, plaintext_size - offset);
    if (part.size() <= kMaxGatheredSize) {
      part.copy(body + offset, part.size());
    } else {
      encrypt_gathered_bytes(offset);
      cipher.EncryptBytes(part, body + offset);
      encrypted_size = offset + part.size();
    }
    offset += part.size();
    if (part.size() < input[0].size()) {
      input[0] = input[0].Slice(part.size());
      break;
    }
  }
  body[plaintext_size] = content_type;
  encrypt_gathered_bytes(plaintext_size + 1);
  cipher.FinishEncryption(body + plaintext_size + 1);
  return kTlsHeaderSize + body_size;
}

Result<size_t> TlsRecordDecryptor::GetRecordSize(std::string_view input) {
  if (input.size() < kTlsHeaderSize) return size_t{0};
  const size_t size = kTlsHeaderSize + ParseKeyPart<uint16_t>(input, kHeaderPrefix.size());
  if (!input.starts_with(kHeaderPrefix) || size <= kTlsHeaderSize + AesGcm::kTagSize ||
      size > kMaxTlsRecordSize) {
    return Status(ErrorCode::kCorruption, "malformed TLS record header");
  }
  return size <= input.size() ? size : 0;
}

Result<size_t> TlsRecordDecryptor::DecryptRecord(std::string_view record, char* output) {
  if (!key_.cipher().DecryptMessage(key_.TakeNonce(), record.substr(0, kTlsHeaderSize),
                                    record.substr(kTlsHeaderSize), output)) {
    return Status(ErrorCode::kCorruption, "a TLS record failed authentication");
  }
  // The content is followed by its type and by zeros.
  const std::string_view padded(output, record.size() - kTlsHeaderSize - AesGcm::kTagSize);
  const size_t size = padded.find_last_not_of('\0');
  const char content_type = size <= kMaxTlsPlaintextSize ? padded[size] : '\0';
  if (content_type == kApplicationDataType) return size;
  if (content_type == kAlertType && size == 2) return ConvertAlert(padded[1]);
  if (content_type == kHandshakeType && padded.substr(0, size) == kKeyUpdateMessage) {
    key_.UpdateKey();
    return size_t{0};
  }
  return MakeError(ErrorCode::kCorruption, "unsupported TLS message of content type {}",
                   static_cast<uint8_t>(content_type));
}

}  // namespace hivefs
