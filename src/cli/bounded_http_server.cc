#include "cli/bounded_http_server.h"

#include <poll.h>

#include "async/event_loop.h"
#include "base/units.h"

namespace hivefs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxHttpHeaderBytes = 32 * kKiB;
constexpr Duration kFirstByteTimeout = 1s;
constexpr Duration kHttpHeaderTimeout = 3s;
constexpr Duration kHttpReplyTimeout = 10s;
constexpr int kStopPollIntervalMs = 100;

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
        header_.resize(end + 4);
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

bool BoundedHttpServer::process_and_close_socket(socket_t socket) {
  HttpConnection connection(socket, is_stopping_);
  // Each range would add a copy of the body to the reply.
  const auto ignore_ranges = [](httplib::Request& request) { request.ranges.clear(); };
  bool is_closed = false;
  const bool is_served =
      connection.ReceiveHeader() &&
      process_request(connection, /*close_connection=*/true, is_closed, ignore_ranges);
  shutdown(socket, SHUT_RDWR);
  close(socket);
  return is_served;
}

}  // namespace hivefs
