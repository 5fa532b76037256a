#include "io/tls/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "io/credential_generation.h"

namespace hivefs {
namespace {

using BioPointer = OpenSslPointer<BIO, BIO_free>;

// A new certificate is valid on machines whose clocks are behind by up to this much.
constexpr std::chrono::seconds kClockSkewAllowance = 24h;

BioPointer OpenText(std::string_view text) {
  return BioPointer(
      BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())));
}

void AddSubjectField(X509& certificate, int field_id, std::string_view value) {
  CheckOpenSsl(X509_NAME_add_entry_by_NID(
      X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
      reinterpret_cast<const uint8_t*>(value.data()), static_cast<int>(value.size()), -1, 0));
}

std::string GetSubjectField(const X509& certificate, int field_id) {
  std::array<char, 256> text{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field_id,
                                             text.data(), text.size());
  return {text.data(), static_cast<size_t>(std::max(size, 0))};
}

void AddExtension(X509& certificate, int extension_id, const char* value) {
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value));
  CheckOpenSsl(X509_add_ext(&certificate, extension.get(), -1));
}

}  // namespace

Result<CertificateBundle> ParseCertificateBundle(std::string_view pem) {
  CertificateBundle bundle;
  const auto refuse_passphrase = [](char*, int, int, void*) { return -1; };
  bundle.key.reset(
      PEM_read_bio_PrivateKey(OpenText(pem).get(), nullptr, refuse_passphrase, nullptr));
  const BioPointer input = OpenText(pem);
  bundle.certificate.reset(PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr));
  bundle.authority.reset(PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr));
  const bool is_pair = bundle.key && bundle.certificate &&
                       X509_check_private_key(bundle.certificate.get(), bundle.key.get()) == 1;
  ERR_clear_error();
  if (!bundle.key)
    return Status(ErrorCode::kInvalidArgument, "no unencrypted PEM private key found");
  if (!bundle.certificate) return Status(ErrorCode::kInvalidArgument, "no PEM certificate found");
  if (!is_pair) {
    return Status(ErrorCode::kInvalidArgument,
                  "the private key does not match the first certificate");
  }
  return bundle;
}

std::string FormatCertificateBundle(const CertificateBundle& bundle) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  CheckOpenSsl(PEM_write_bio_PrivateKey(output.get(), bundle.key.get(), nullptr, nullptr, 0,
                                        nullptr, nullptr));
  CheckOpenSsl(PEM_write_bio_X509(output.get(), bundle.certificate.get()));
  if (bundle.authority) CheckOpenSsl(PEM_write_bio_X509(output.get(), bundle.authority.get()));
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size};
}

CertificateBundle CreateCertificateBundle(std::string_view unit, std::string_view name,
                                          std::chrono::seconds lifetime,
                                          const CertificateBundle* authority,
                                          Timestamp min_issue_time) {
  CertificateBundle bundle{
      .key = PrivateKeyPointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")),
      .certificate = CertificatePointer(X509_new())};
  X509& certificate = *bundle.certificate;
  CheckOpenSsl(X509_set_version(&certificate, X509_VERSION_3));
  const Timestamp issue_time =
      ChooseIssueTime(min_issue_time, std::chrono::system_clock::now().time_since_epoch());
  CheckOpenSsl(ASN1_INTEGER_set_uint64(X509_get_serialNumber(&certificate),
                                       ConvertTimeToSerial(issue_time)));
  X509_gmtime_adj(X509_getm_notBefore(&certificate), -kClockSkewAllowance.count());
  X509_gmtime_adj(X509_getm_notAfter(&certificate), lifetime.count());
  AddSubjectField(certificate, NID_organizationalUnitName, unit);
  AddSubjectField(certificate, NID_commonName, name);
  CheckOpenSsl(X509_set_pubkey(&certificate, bundle.key.get()));
  if (authority != nullptr) {
    AddExtension(certificate, NID_basic_constraints, "critical,CA:FALSE");
    AddExtension(certificate, NID_key_usage, "critical,digitalSignature");
    bundle.authority.reset(X509_dup(authority->certificate.get()));
  } else {
    AddExtension(certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
    AddExtension(certificate, NID_key_usage, "critical,keyCertSign");
  }
  const CertificateBundle& issuer = authority != nullptr ? *authority : bundle;
  CheckOpenSsl(X509_set_issuer_name(&certificate, X509_get_subject_name(issuer.certificate.get())));
  CheckOpenSsl(X509_sign(&certificate, issuer.key.get(), EVP_sha256()));
  return bundle;
}

Result<CredentialInfo> VerifyCertificateBundle(const CertificateBundle& bundle) {
  if (!bundle.authority) {
    return Status(ErrorCode::kInvalidArgument,
                  "expected a certificate followed by the pool authority's, found only one");
  }
  const OpenSslPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  CheckOpenSsl(X509_STORE_add_cert(store.get(), bundle.authority.get()));
  CheckOpenSsl(X509_STORE_CTX_init(context.get(), store.get(), bundle.certificate.get(), nullptr));
  if (X509_verify_cert(context.get()) != 1) {
    ERR_clear_error();
    return Status(ErrorCode::kPermissionDenied,
                  X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
  }
  Identity identity = HIVEFS_TRY(GetCertificateIdentity(*bundle.certificate));
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  CheckOpenSsl(X509_pubkey_digest(bundle.authority.get(), EVP_sha256(), digest.data(), nullptr));
  return CredentialInfo{.identity = std::move(identity),
                        .expiry_time = GetExpiryTime(*bundle.certificate),
                        .authority_digest = {digest.begin(), digest.end()}};
}

Timestamp GetExpiryTime(const X509& certificate) {
  tm expiry{};
  CheckOpenSsl(ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry));
  return {timegm(&expiry)};
}

Result<Identity> GetCertificateIdentity(const X509& certificate) {
  const std::string unit = GetSubjectField(certificate, NID_organizationalUnitName);
  const std::string name = GetSubjectField(certificate, NID_commonName);
  uint64_t serial = 0;
  const bool is_valid = ValidateIdentityName(name).ok() &&
                        ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(&certificate)) == 1;
  for (const Role role : {Role::kNode, Role::kHost, Role::kReadOnlyHost, Role::kAdmin}) {
    if (!is_valid || unit != GetRoleName(role)) continue;
    return Identity{.role = role, .name = name, .issue_time = ConvertSerialToTime(serial)};
  }
  return Status(ErrorCode::kPermissionDenied, "the certificate is not a hivefs credential");
}

}  // namespace hivefs
