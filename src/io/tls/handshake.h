#pragma once

#include "base/mutex.h"
#include "io/network.h"
#include "io/tcp_socket.h"
#include "io/tls/openssl.h"
#include "io/tls/record.h"

namespace hivefs {

// The outcome of a handshake.
struct TlsSession {
  Identity peer;
  Timestamp peer_expiry_time;
  TlsTrafficSecret send_secret{};
  TlsTrafficSecret receive_secret{};
};

enum class TlsSide : uint8_t { kClient, kServer };

// Runs mutually authenticated TLS 1.3 handshakes with OpenSSL. Thread-safe.
class TlsHandshaker {
 public:
  explicit TlsHandshaker(std::string credential_path) : path_(std::move(credential_path)) {}

  // Reads the credential file. On an error, as for another pool's credential than a peer's, the
  // previous one stays in use.
  Status LoadCredential();

  // Requires a loaded credential. Reads no byte beyond the handshake.
  Task<Result<TlsSession>> RunHandshake(WatchedSocket& socket, TlsSide side);

 private:
  struct Handshake;

  Status ReplaceCredential(std::string_view pem) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns SSL_ERROR_WANT_READ, SSL_ERROR_WANT_WRITE or, at the end, SSL_ERROR_NONE.
  Result<int> AdvanceHandshake(Handshake& handshake);
  OpenSslPointer<SSL, SSL_free> CreateConnection();

  const std::string path_;
  Mutex mutex_;
  std::optional<std::string> last_read_pem_ ABSL_GUARDED_BY(mutex_);
  std::string authority_digest_ ABSL_GUARDED_BY(mutex_);
  Identity identity_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> is_authority_confirmed_ = false;  // By a handshake with another process.
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_ ABSL_GUARDED_BY(mutex_);
  // A handshake takes about 1 ms of CPU time, so hundreds at once would stall an event loop.
  ThreadPool threads_{"handshake", 1};
};

}  // namespace hivefs
