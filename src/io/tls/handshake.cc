#include "io/tls/handshake.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "io/tls/certificate.h"

namespace hivefs {
namespace {

// OpenSSL exports the traffic secrets only as key log lines: "<label> <client random> <secret>".
void StoreTrafficSecret(const SSL* connection, const char* text) {
  const std::string_view line(text);
  const bool is_client_secret = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& session = *static_cast<TlsSession*>(SSL_get_app_data(connection));
  const bool is_client = SSL_is_server(connection) == 0;
  TlsTrafficSecret& secret =
      is_client == is_client_secret ? session.send_secret : session.receive_secret;
  CheckOpenSsl(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr,
                                     text + line.rfind(' ') + 1, '\0'));
}

Result<OpenSslPointer<SSL_CTX, SSL_CTX_free>> CreateContext(const CertificateBundle& bundle) {
  OpenSslPointer<SSL_CTX, SSL_CTX_free> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  CheckOpenSsl(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION));
  CheckOpenSsl(SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION));
  CheckOpenSsl(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256"));
  // A system default may prefer P-384, which triples the cost of a handshake.
  CheckOpenSsl(SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384"));
  // With no tickets OpenSSL sends no record under the traffic keys, so their counters start at 0.
  CheckOpenSsl(SSL_CTX_set_num_tickets(context, 0));
  // A system-wide configuration must not hand the socket to kernel TLS.
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_KTLS | SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);  // The peer has the authority's certificate.
  SSL_CTX_set_keylog_callback(context, StoreTrafficSecret);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_max_cert_list(context, 8 * kKiB);
  CheckOpenSsl(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), bundle.authority.get()));
  if (SSL_CTX_use_cert_and_key(context, bundle.certificate.get(), bundle.key.get(), nullptr, 1) !=
      1) {
    return Status(ErrorCode::kInvalidArgument, TakeOpenSslError());
  }
  return owner;
}

Status DescribeHandshakeFailure(const SSL& connection, int ssl_error) {
  const int reason_code = ERR_GET_REASON(ERR_peek_error());
  const std::string reason = TakeOpenSslError();
  if (ssl_error != SSL_ERROR_SSL || reason_code == SSL_R_UNEXPECTED_EOF_WHILE_READING) {
    return {ErrorCode::kUnavailable, "the peer closed the connection during the TLS handshake"};
  }
  if (const auto result = SSL_get_verify_result(&connection); result != X509_V_OK) {
    return MakeError(ErrorCode::kPermissionDenied, "the peer's certificate {} ({})",
                     result == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY
                         ? "belongs to another pool than this credential"
                         : "is invalid",
                     X509_verify_cert_error_string(result));
  }
  return MakeError(ErrorCode::kPermissionDenied, "the TLS handshake failed ({})", reason);
}

}  // namespace

struct TlsHandshaker::Handshake {
  FileDescriptor socket;  // A duplicate, because a step may outlive a cancelled RunHandshake.
  TlsSide side = TlsSide::kClient;
  TlsSession session;
  OpenSslPointer<SSL, SSL_free> connection;
};

Status TlsHandshaker::LoadCredential() {
  const Result<std::string> pem = ReadFileContents(path_);
  const std::string text = pem.ok() ? *pem : "";
  const MutexLock lock(mutex_);
  if (std::exchange(last_read_pem_, text) == text) return {};
  if (!pem.ok()) return pem.status().WithContext("credential");
  return ReplaceCredential(text).WithContext("credential " + path_);
}

Status TlsHandshaker::ReplaceCredential(std::string_view pem) {
  const CertificateBundle bundle = HIVEFS_TRY(ParseCertificateBundle(pem));
  const CredentialInfo info = HIVEFS_TRY(VerifyCertificateBundle(bundle));
  if (is_authority_confirmed_ && info.authority_digest != authority_digest_) {
    return {ErrorCode::kPermissionDenied, "it belongs to another pool than the running process"};
  }
  // Peers would accept its connections, and then refuse each request on them for good.
  if (is_authority_confirmed_ &&
      (info.identity.role != identity_.role || info.identity.name != identity_.name)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "it is that of {} {}, but the running process is {} {}",
                     GetRoleName(info.identity.role), info.identity.name,
                     GetRoleName(identity_.role), identity_.name);
  }
  context_ = HIVEFS_TRY(CreateContext(bundle));
  identity_ = info.identity;
  authority_digest_ = info.authority_digest;
  return {};
}

OpenSslPointer<SSL, SSL_free> TlsHandshaker::CreateConnection() {
  if (const Status status = LoadCredential(); !status.ok()) {
    spdlog::warn("{}; the previous credential stays in use", status.message());
  }
  const MutexLock lock(mutex_);
  return OpenSslPointer<SSL, SSL_free>(SSL_new(context_.get()));
}

Task<Result<TlsSession>> TlsHandshaker::RunHandshake(WatchedSocket& socket, TlsSide side) {
  // A silent client costs no OpenSSL state.
  if (side == TlsSide::kServer) co_await socket.watcher.WaitUntilReadable();
  const auto handshake = std::make_shared<Handshake>(
      FileDescriptor(fcntl(socket.descriptor.get(), F_DUPFD_CLOEXEC, 0)), side);
  if (!handshake->socket.IsOpen()) co_return MakeSocketError(errno);
  const auto run_step = [this, weak_handshake = std::weak_ptr(handshake)]() -> Result<int> {
    const auto uncancelled = weak_handshake.lock();
    return uncancelled ? AdvanceHandshake(*uncancelled) : SSL_ERROR_NONE;
  };
  while (const int wait_reason = HIVEFS_CO_TRY(co_await threads_.Submit(run_step))) {
    co_await (wait_reason == SSL_ERROR_WANT_READ ? socket.watcher.WaitUntilReadable()
                                                 : socket.watcher.WaitUntilWritable());
  }
  co_return handshake->session;
}

Result<int> TlsHandshaker::AdvanceHandshake(Handshake& handshake) {
  auto& [socket, side, session, connection] = handshake;
  if (!connection) {
    connection = CreateConnection();
    CheckOpenSsl(SSL_set_fd(connection.get(), socket.get()));
    CheckOpenSsl(SSL_set_app_data(connection.get(), &session));
  }
  ERR_clear_error();
  const int result =
      side == TlsSide::kServer ? SSL_accept(connection.get()) : SSL_connect(connection.get());
  if (result != 1) {
    const int error = SSL_get_error(connection.get(), result);
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return error;
    return DescribeHandshakeFailure(*connection, error);
  }
  HIVEFS_CHECK(
      session.send_secret != TlsTrafficSecret{} && session.receive_secret != TlsTrafficSecret{},
      "OpenSSL did not export the traffic secrets");
  const X509& certificate = *SSL_get0_peer_certificate(connection.get());
  session.peer = HIVEFS_TRY(GetCertificateIdentity(certificate));
  session.peer_expiry_time = GetExpiryTime(certificate);
  // A node also connects to itself.
  if (X509_cmp(&certificate, SSL_get_certificate(connection.get())) != 0) {
    is_authority_confirmed_ = true;
  }
  return SSL_ERROR_NONE;
}

}  // namespace hivefs
