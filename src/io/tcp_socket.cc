#include "io/tcp_socket.h"

#include <absl/strings/numbers.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <system_error>

#include "async/wait.h"

namespace hivefs {
namespace {

// The kernel repeats a lost SYN only after 1 s. New sockets find a healed network sooner.
constexpr Duration kConnectAttemptInterval = 250ms;
constexpr int kKeepaliveProbeCount = 9;
constexpr int kMaxUnsentBytes = 512 * kKiB;

using AddressList = std::shared_ptr<const addrinfo>;
using SocketResult = Result<std::unique_ptr<WatchedSocket>>;

Result<AddressList> ResolveAddress(const std::string& address, int flags) {
  const size_t separator = address.rfind(':');
  std::string host = address.substr(0, separator);
  const std::string port = address.substr(separator + 1);
  uint32_t port_number = 0;
  if (separator == std::string::npos || !absl::SimpleAtoi(port, &port_number) ||
      port_number > UINT16_MAX) {
    return Status(ErrorCode::kInvalidArgument, "the address is not of the form host:port");
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &list); error != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve {:?}: {}", host, gai_strerror(error));
  }
  return AddressList(list, freeaddrinfo);
}

bool IsLoopbackAddress(const addrinfo& address) {
  if (address.ai_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(address.ai_addr)->sin6_addr);
  }
  const in_addr host = reinterpret_cast<const sockaddr_in*>(address.ai_addr)->sin_addr;
  return ntohl(host.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

void SetOption(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof(value));
}

// BBR paces each segment with a timer, which costs CPU time and delays a burst on a local network
// (journal/decisions/131-cost-per-byte.md). Other defaults stay, as does BBR if CUBIC is refused.
void ReplaceBbrWithCubic(int socket) {
  constexpr std::string_view kCubic = "cubic";
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  if (std::string_view(name.data()) != "bbr") return;
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kCubic.data(), kCubic.size());
}

// Accepted sockets inherit the options.
Result<FileDescriptor> CreateSocket(int family) {
  FileDescriptor descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsOpen()) return MakeSocketError(errno);
  SetOption(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // Retransmits a ping without exponential backoff.
  SetOption(descriptor.get(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  // Otherwise each slow peer holds 4 MiB of the kernel's TCP memory, which all sockets share.
  SetOption(descriptor.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  // On outgoing sockets too, or one that draws a stopped node's port would prevent its restart.
  SetOption(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  ReplaceBbrWithCubic(descriptor.get());
  SetOption(descriptor.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(descriptor.get(), IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  SetTcpKeepaliveInterval(descriptor.get(), kIdleKeepaliveInterval);
  return descriptor;
}

Task<SocketResult> ConnectOnce(const addrinfo& address) {
  FileDescriptor descriptor = HIVEFS_CO_TRY(CreateSocket(address.ai_family));
  const int raw_socket = descriptor.get();
  if (connect(raw_socket, address.ai_addr, address.ai_addrlen) != 0 && errno != EINPROGRESS) {
    co_return MakeSocketError(errno);
  }
  auto socket = std::make_unique<WatchedSocket>(std::move(descriptor));
  co_await socket->watcher.WaitUntilWritable();
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(raw_socket, SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) co_return MakeSocketError(error);
  // With no listener, a socket that draws the destination port connects to itself.
  if (GetLocalSocketAddress(raw_socket) == GetPeerSocketAddress(raw_socket)) {
    co_return MakeSocketError(ECONNREFUSED);
  }
  co_return socket;
}

// Tries `addresses` in order, each for at most `timeout`. Returns nullopt if one did not answer and
// none accepted.
Task<std::optional<SocketResult>> ConnectToAny(const addrinfo& addresses, Duration timeout) {
  std::optional<SocketResult> outcome;
  bool has_timed_out = false;
  for (const addrinfo* address = &addresses; address != nullptr; address = address->ai_next) {
    outcome = co_await AwaitFor(timeout, ConnectOnce(*address));
    if (outcome && outcome->ok()) co_return outcome;
    has_timed_out |= !outcome;
  }
  if (has_timed_out) co_return std::nullopt;
  co_return outcome;
}

std::string FormatSocketAddress(int socket, decltype(getsockname) get_address) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (get_address(socket, address, &size) != 0 ||
      getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "an unknown address";
  }
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

}  // namespace

Status MakeSocketError(int error_number) {
  return {ErrorCode::kUnavailable, std::generic_category().message(error_number)};
}

std::string SelectListenAddress(const std::string& advertised_address) {
  if (advertised_address.starts_with("localhost:") ||
      ResolveAddress(advertised_address, AI_NUMERICHOST).ok()) {
    return advertised_address;
  }
  const Result<AddressList> resolved = ResolveAddress(advertised_address, AI_PASSIVE);
  if (!resolved.ok() || !IsLoopbackAddress(**resolved)) return advertised_address;
  return ((*resolved)->ai_family == AF_INET6 ? "[::]" : "0.0.0.0") +
         advertised_address.substr(advertised_address.rfind(':'));
}

Result<FileDescriptor> ListenOnTcp(const std::string& address) {
  const std::string context = "cannot listen on " + address;
  const Result<AddressList> resolved = ResolveAddress(address, AI_PASSIVE);
  if (!resolved.ok()) return resolved.status().WithContext(context);
  FileDescriptor socket = HIVEFS_TRY(CreateSocket((*resolved)->ai_family));
  if (bind(socket.get(), (*resolved)->ai_addr, (*resolved)->ai_addrlen) != 0 ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return Status::FromErrno(errno, context);
  }
  return socket;
}

Task<SocketResult> ConnectOverTcp(std::string address, ThreadPool& resolver_threads) {
  Result<AddressList> resolved = ResolveAddress(address, AI_NUMERICHOST);
  if (!resolved.ok()) {
    resolved = co_await resolver_threads.Submit([address] { return ResolveAddress(address, 0); });
  }
  const AddressList addresses = HIVEFS_CO_TRY(std::move(resolved));
  // The timeout grows, so that a path with a long round-trip time connects too.
  for (Duration timeout = kConnectAttemptInterval;; timeout += timeout / 4) {
    if (auto outcome = co_await ConnectToAny(*addresses, timeout)) co_return *std::move(outcome);
  }
}

void SetTcpKeepaliveInterval(int socket, std::chrono::seconds interval) {
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(interval.count()));
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(interval.count()));
}

std::string GetLocalSocketAddress(int socket) { return FormatSocketAddress(socket, getsockname); }

std::string GetPeerSocketAddress(int socket) { return FormatSocketAddress(socket, getpeername); }

}  // namespace hivefs
