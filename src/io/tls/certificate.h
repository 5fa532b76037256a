#pragma once

#include "io/credentials.h"
#include "io/tls/openssl.h"

namespace hivefs {

using CertificatePointer = OpenSslPointer<X509, X509_free>;
using PrivateKeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// The contents of a credential or, with no `authority`, of an authority.
struct CertificateBundle {
  PrivateKeyPointer key;
  CertificatePointer certificate;
  CertificatePointer authority;
};

// Requires a key and its certificate.
Result<CertificateBundle> ParseCertificateBundle(std::string_view pem);
std::string FormatCertificateBundle(const CertificateBundle& bundle);

// Creates a key and its certificate. With no `authority`, the result is a self-signed authority.
CertificateBundle CreateCertificateBundle(std::string_view unit, std::string_view name,
                                          std::chrono::seconds lifetime,
                                          const CertificateBundle* authority,
                                          Timestamp min_issue_time = {});

// Checks the signature and the validity period of a credential.
Result<CredentialInfo> VerifyCertificateBundle(const CertificateBundle& bundle);

Timestamp GetExpiryTime(const X509& certificate);
Result<Identity> GetCertificateIdentity(const X509& certificate);

}  // namespace hivefs
