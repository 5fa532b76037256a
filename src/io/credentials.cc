#include "io/credentials.h"

#include <absl/strings/ascii.h>
#include <openssl/rand.h>

#include <algorithm>

#include "io/posix_file.h"
#include "io/tls/certificate.h"

namespace hivefs {
namespace {

constexpr size_t kMaxNameLength = 64;
constexpr std::chrono::years kAuthorityLifetime{100};

}  // namespace

Status ValidateIdentityName(std::string_view name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '_' || byte == '-';
  };
  if (name == "." || name == "..") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid name {:?}: it cannot name a directory of its own", name);
  }
  if (!name.empty() && name.size() <= kMaxNameLength && std::ranges::all_of(name, is_allowed))
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid name {:?}: use 1 to {} letters, digits, '.', '_' or '-'", name,
                   kMaxNameLength);
}

std::string CreateCertificateAuthority() {
  // With distinct subjects, another pool's credential is reported as such and not as forged.
  uint64_t suffix = 0;
  CheckOpenSsl(RAND_bytes(reinterpret_cast<uint8_t*>(&suffix), sizeof(suffix)));
  return FormatCertificateBundle(CreateCertificateBundle(
      "authority", fmt::format("hivefs-{:016x}", suffix), kAuthorityLifetime, nullptr));
}

Result<std::string> IssueCredential(std::string_view authority_pem, Role role,
                                    std::string_view name, std::chrono::seconds lifetime,
                                    Timestamp min_issue_time) {
  HIVEFS_TRY(ValidateIdentityName(name));
  if (lifetime > kAuthorityLifetime) {
    return MakeError(ErrorCode::kInvalidArgument, "a credential lasts at most {} years",
                     kAuthorityLifetime.count());
  }
  const auto authority = ParseCertificateBundle(authority_pem);
  if (!authority.ok()) return authority.status().WithContext("pool authority");
  if (authority->authority) {
    return Status(ErrorCode::kInvalidArgument, "expected the pool authority, found a credential");
  }
  return FormatCertificateBundle(
      CreateCertificateBundle(GetRoleName(role), name, lifetime, &*authority, min_issue_time));
}

Result<CredentialInfo> InspectCredential(std::string_view credential_pem) {
  return VerifyCertificateBundle(HIVEFS_TRY(ParseCertificateBundle(credential_pem)));
}

Result<CredentialInfo> InspectCredentialFile(const std::string& path) {
  const Result<std::string> pem = ReadFileContents(path);
  if (!pem.ok()) return pem.status().WithContext("credential");
  Result<CredentialInfo> info = InspectCredential(*pem);
  if (!info.ok()) return info.status().WithContext("credential " + path);
  return info;
}

}  // namespace hivefs
