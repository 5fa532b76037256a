#pragma once

// Pool credentials. A credential is one PEM text (and one file) that holds, in order, a private
// key, its certificate and the certificate of the pool's authority. The certificate's subject is
// OU=<role>, CN=<name>.

#include <chrono>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/network.h"

namespace hivefs {

inline constexpr std::chrono::days kDefaultCredentialLifetime{3650};

// A name has 1 to 64 letters, digits, '.', '_' or '-', and is not "." or "..".
Status ValidateIdentityName(std::string_view name);

// Returns the PEM text of a new authority: its private key and self-signed certificate.
std::string CreateCertificateAuthority();

// Returns the PEM text of a new credential, signed by `authority_pem`. It has the generation of
// `min_issue_time`, and no lower Identity::issue_time.
Result<std::string> IssueCredential(std::string_view authority_pem, Role role,
                                    std::string_view name,
                                    std::chrono::seconds lifetime = kDefaultCredentialLifetime,
                                    Timestamp min_issue_time = {});

struct CredentialInfo {
  Identity identity;
  Timestamp expiry_time;
  std::string authority_digest;  // Equal for the credentials of one pool.
};

// Checks that the key, certificate and authority of `credential_pem` match and have not expired.
Result<CredentialInfo> InspectCredential(std::string_view credential_pem);
// The same for a file. An error names `path`.
Result<CredentialInfo> InspectCredentialFile(const std::string& path);

}  // namespace hivefs
