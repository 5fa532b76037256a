#include "io/tls/network.h"

#include <sys/socket.h>

#include "io/tls/stream.h"

namespace hivefs {
namespace {

Task<Result<std::unique_ptr<Stream>>> EstablishStream(TlsHandshaker& handshaker,
                                                      std::unique_ptr<WatchedSocket> socket,
                                                      TlsSide side) {
  // Nothing else is sent while a handshake message is awaited, so nothing else would reveal that
  // the peer's machine has restarted.
  SetTcpKeepaliveInterval(socket->descriptor.get(), 1s);
  const TlsSession session = HIVEFS_CO_TRY(co_await handshaker.RunHandshake(*socket, side));
  SetTcpKeepaliveInterval(socket->descriptor.get(), kIdleKeepaliveInterval);
  co_return CreateTlsStream(std::move(socket), session);
}

class TlsPendingStream final : public PendingStream {
 public:
  TlsPendingStream(TlsHandshaker& handshaker, FileDescriptor socket)
      : handshaker_(handshaker),
        peer_address_(GetPeerSocketAddress(socket.get())),
        socket_(std::move(socket)) {}

  std::string GetPeerAddress() const override { return peer_address_; }

  Task<Result<std::unique_ptr<Stream>>> RunHandshake() override {
    return EstablishStream(handshaker_, std::make_unique<WatchedSocket>(std::move(socket_)),
                           TlsSide::kServer);
  }

 private:
  TlsHandshaker& handshaker_;
  const std::string peer_address_;
  FileDescriptor socket_;
};

class TlsListener final : public Listener {
 public:
  TlsListener(TlsHandshaker& handshaker, FileDescriptor socket)
      : handshaker_(handshaker), socket_(std::move(socket)) {}

  std::string GetAddress() const override { return GetLocalSocketAddress(socket_.get()); }

  Task<Result<std::unique_ptr<PendingStream>>> Accept() override {
    if (!watcher_) watcher_ = std::make_unique<DescriptorWatcher>(socket_.get());
    while (true) {
      FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.IsOpen())
        co_return std::make_unique<TlsPendingStream>(handshaker_, std::move(socket));
      if (errno == EAGAIN) {
        co_await watcher_->WaitUntilReadable();
      } else if (errno != ECONNABORTED) {
        co_return Status::FromErrno(errno, "cannot accept a connection");
      }
    }
  }

 private:
  TlsHandshaker& handshaker_;
  const FileDescriptor socket_;
  std::unique_ptr<DescriptorWatcher> watcher_;  // On the loop that accepts.
};

class TlsNetwork final : public Network {
 public:
  explicit TlsNetwork(std::unique_ptr<TlsHandshaker> handshaker)
      : handshaker_(std::move(handshaker)) {}

  Result<std::unique_ptr<Listener>> Listen(std::string address) override {
    HIVEFS_TRY(CheckCredential());
    FileDescriptor socket = HIVEFS_TRY(ListenOnTcp(address));
    return std::make_unique<TlsListener>(*handshaker_, std::move(socket));
  }

  Task<Result<std::unique_ptr<Stream>>> Connect(std::string address) override {
    HIVEFS_CO_TRY(CheckCredential());
    auto socket = HIVEFS_CO_TRY(co_await ConnectOverTcp(std::move(address), resolver_threads_));
    co_return co_await EstablishStream(*handshaker_, std::move(socket), TlsSide::kClient);
  }

 private:
  Status CheckCredential() const {
    return handshaker_ ? Status()
                       : Status(ErrorCode::kPermissionDenied, "no credential is configured");
  }

  const std::unique_ptr<TlsHandshaker> handshaker_;
  ThreadPool resolver_threads_{"resolver", 2};
};

}  // namespace

Result<std::unique_ptr<Network>> CreateTlsNetwork(const std::string& credential_path) {
  if (credential_path.empty()) return std::make_unique<TlsNetwork>(nullptr);
  auto handshaker = std::make_unique<TlsHandshaker>(credential_path);
  HIVEFS_TRY(handshaker->LoadCredential());
  return std::make_unique<TlsNetwork>(std::move(handshaker));
}

}  // namespace hivefs
