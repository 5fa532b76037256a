// Adds a round-trip time to the TCP connections between two network namespaces, for kernels without
// netem. It listens on IPv4 addresses in its own namespace, and forwards each connection to the
// same address in another one. It prints one line when it listens.

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <thread>

#include "base/check.h"
#include "base/units.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

constexpr size_t kMaxSegmentBytes = 256 * kKiB;

using Clock = std::chrono::steady_clock;

// `text` is IP:PORT.
sockaddr_in ParseAddress(const std::string& text) {
  const size_t separator = text.find(':');
  return {AF_INET,
          htons(std::stoi(text.substr(separator + 1))),
          {inet_addr(text.substr(0, separator).c_str())}};
}

// `attach` is bind or connect. The result is closed if that fails.
FileDescriptor OpenSocket(decltype(connect) attach, const std::string& text) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
  const int enabled = 1;
  setsockopt(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  const sockaddr_in address = ParseAddress(text);
  if (attach(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return {};
  }
  return descriptor;
}

// Returns when either socket has ended, and shuts both down.
void ForwardBytes(int source, int destination, Duration delay) {
  std::deque<std::pair<TimePoint, std::string>> segments;
  std::string buffer(kMaxSegmentBytes, '\0');
  while (true) {
    const Duration timeout = segments.empty() ? 1h : segments.front().first - Clock::now();
    if (timeout <= 0s) {
      const std::string& bytes = segments.front().second;
      if (send(destination, bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) break;
      segments.pop_front();
      continue;
    }
    pollfd input{.fd = source, .events = POLLIN};
    const timespec poll_timeout{timeout / 1s, (timeout % 1s) / 1ns};
    if (ppoll(&input, 1, &poll_timeout, nullptr) <= 0) continue;
    const ssize_t size = read(source, buffer.data(), buffer.size());
    if (size <= 0) break;
    segments.emplace_back(Clock::now() + delay, buffer.substr(0, size));
  }
  shutdown(source, SHUT_RDWR);
  shutdown(destination, SHUT_RDWR);
}

void RelayConnection(FileDescriptor client, const std::string& address, Duration delay) {
  const FileDescriptor server = OpenSocket(connect, address);
  const std::jthread replies(ForwardBytes, server.get(), client.get(), delay);
  ForwardBytes(client.get(), server.get(), delay);
}

int RunRelay(int argument_count, char** arguments) {
  std::string server_namespace;
  std::vector<std::string> addresses;
  double round_trip_ms = 0;
  CLI::App app("Forwards addresses to another network namespace, with a delay.");
  app.add_option("--namespace", server_namespace, "such as /proc/PID/ns/net")->required();
  app.add_option("--round-trip-ms", round_trip_ms)->check(CLI::NonNegativeNumber);
  app.add_option("addresses", addresses, "IP:PORT")->required();
  CLI11_PARSE(app, argument_count, arguments);

  std::vector<FileDescriptor> listeners;
  for (const std::string& address : addresses) {
    const int listener = listeners.emplace_back(OpenSocket(bind, address)).get();
    HIVEFS_CHECK(listen(listener, SOMAXCONN) == 0, "cannot listen on {}", address);
  }
  // The threads inherit the namespace and the timer slack. The main thread keeps its namespace, so
  // that other processes can enter it.
  std::thread([&] {
    const Result<FileDescriptor> target = OpenDescriptor(server_namespace, O_RDONLY);
    HIVEFS_CHECK(target.ok() && setns(target->get(), CLONE_NEWNET) == 0, "cannot enter {}",
                 server_namespace);
    prctl(PR_SET_TIMERSLACK, 1);
    const auto delay = std::chrono::duration_cast<Duration>(round_trip_ms * 500us);
    std::vector<std::jthread> acceptors;
    acceptors.reserve(addresses.size());
    for (size_t index = 0; index < addresses.size(); ++index) {
      acceptors.emplace_back([&, index] {
        while (true) {
          FileDescriptor client(accept(listeners[index].get(), nullptr, nullptr));
          HIVEFS_CHECK(client.IsOpen(), "cannot accept on {}", addresses[index]);
          std::thread(RelayConnection, std::move(client), addresses[index], delay).detach();
        }
      });
    }
    std::cout << "listening\n" << std::flush;
  }).join();
  return 0;
}

}  // namespace
}  // namespace hivefs

int main(int argument_count, char** arguments) {
  return hivefs::RunRelay(argument_count, arguments);
}
