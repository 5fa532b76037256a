#include "cli/bounded_http_server.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <system_error>

#include "async/event_loop.h"
#include "base/units.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kHttpThreadCount = 2;
// Waiting connections stay in the kernel, so idle clients cannot exhaust the descriptors.
constexpr int kHttpBacklog = 64;
constexpr Duration kHttpAcceptRetryDelay = 100ms;
constexpr size_t kMaxHttpHeaderBytes = 32 * kKiB;
constexpr Duration kFirstByteTimeout = 1s;
constexpr Duration kHttpHeaderTimeout = 3s;
constexpr Duration kHttpReplyTimeout = 10s;
constexpr int kStopPollIntervalMs = 100;

// Keeps only the request line and Accept-Encoding, because the routes need no other field. The
// library would parse Range with a std::regex, which uses stack space for each character, and would
// add a copy of the body to the reply for each range.
std::string RemoveUnusedHttpFields(const std::string& header) {
  std::string result;
  for (const absl::string_view line : absl::StrSplit(header, '\n', absl::SkipEmpty())) {
    if (result.empty() || absl::StartsWithIgnoreCase(line, "Accept-Encoding:")) {
      result += std::string(line) + '\n';
    }
  }
  return result + "\r\n";
}

// Gives the library only the header that it has received.
class HttpConnection final : public httplib::Stream {
 public:
  HttpConnection(socket_t socket, const std::atomic<bool>& is_stopping)
      : socket_(socket), is_stopping_(is_stopping) {}

  bool ReceiveHeader() {
    const Clock::time_point start_time = Clock::now();
    header_.resize(kMaxHttpHeaderBytes);
    for (size_t size = 0; size < header_.size();) {
      if (!WaitForEvent(POLLIN, start_time + (size == 0 ? kFirstByteTimeout : kHttpHeaderTimeout)))
        break;
      const ssize_t count = recv(socket_, &header_[size], header_.size() - size, MSG_DONTWAIT);
      if (count <= 0) break;
      size += count;
      if (const size_t end = header_.find("\r\n\r\n"); end != std::string::npos) {
        header_ = RemoveUnusedHttpFields(header_.substr(0, end + 2));
        return true;
      }
    }
    return false;
  }

  ssize_t read(char* data, size_t size) override {
    const size_t count = header_.copy(data, size, read_offset_);
    read_offset_ += count;
    return static_cast<ssize_t>(count);
  }

  ssize_t write(const char* data, size_t size) override {
    if (!reply_deadline_) reply_deadline_ = Clock::now() + kHttpReplyTimeout;
    for (size_t offset = 0; offset < size;) {
      if (!WaitForEvent(POLLOUT, *reply_deadline_)) return -1;
      const ssize_t count =
          send(socket_, data + offset, size - offset, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count < 0) return -1;
      offset += count;
    }
    return static_cast<ssize_t>(size);
  }

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  bool WaitForEvent(int16_t event, Clock::time_point deadline) const {
    pollfd descriptor{.fd = socket_, .events = event};
    while (!is_stopping_ && Clock::now() < deadline) {
      if (poll(&descriptor, 1, kStopPollIntervalMs) > 0) return true;
    }
    return false;
  }

  const socket_t socket_;
  const std::atomic<bool>& is_stopping_;
  std::string header_;
  size_t read_offset_ = 0;
  std::optional<Clock::time_point> reply_deadline_;
};

}  // namespace

Status BoundedHttpServer::StartServing(const std::string& address) {
  const size_t port_offset = address.rfind(':');
  std::string host = address.substr(0, port_offset);
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  // The library's default, SO_REUSEPORT, would let two processes share the address unnoticed.
  set_socket_options([](int socket) {
    const int enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  if (!bind_to_port(host, std::stoi(address.substr(port_offset + 1))) ||
      ::listen(svr_sock_, kHttpBacklog) != 0) {
    return Status::FromErrno(errno, "cannot listen on http_address " + address);
  }
  try {
    while (threads_.size() < kHttpThreadCount) {
      threads_.emplace_back([this] { AcceptConnections(); });
    }
  } catch (const std::system_error& error) {
    return Status::FromErrno(error.code().value(), "cannot start a thread for http_address");
  }
  return {};
}

void BoundedHttpServer::StopServing() {
  if (is_stopping_.exchange(true) || svr_sock_ == INVALID_SOCKET) return;
  shutdown(svr_sock_, SHUT_RDWR);  // Makes accept(2) return.
  for (std::thread& thread : threads_) thread.join();
  close(svr_sock_);
}

void BoundedHttpServer::AcceptConnections() {
  int previous_error = 0;
  while (!is_stopping_) {
    const FileDescriptor socket(accept4(svr_sock_, nullptr, nullptr, SOCK_CLOEXEC));
    const int error = socket.IsOpen() ? 0 : errno;
    if (socket.IsOpen()) {
      ServeConnection(socket.get());
    } else if (error != EINTR && !is_stopping_) {
      if (error != previous_error) {
        spdlog::warn("{}; retrying",
                     Status::FromErrno(error, "cannot accept an HTTP connection").message());
      }
      std::this_thread::sleep_for(kHttpAcceptRetryDelay);
    }
    previous_error = error;
  }
}

void BoundedHttpServer::ServeConnection(socket_t socket) {
  HttpConnection connection(socket, is_stopping_);
  bool is_closed = false;
  if (connection.ReceiveHeader()) {
    process_request(connection, /*close_connection=*/true, is_closed, /*setup_request=*/nullptr);
  }
  shutdown(socket, SHUT_RDWR);
}

}  // namespace hivefs
