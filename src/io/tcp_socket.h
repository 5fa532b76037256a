#pragma once

// Non-blocking TCP sockets. An address is "host:port" or "[IPv6 address]:port".

#include <string>

#include "async/task.h"
#include "io/descriptor_watcher.h"
#include "io/posix_file.h"
#include "io/thread_pool.h"

namespace hivefs {

// A socket that belongs to the current loop.
struct WatchedSocket {
  explicit WatchedSocket(FileDescriptor socket)
      : descriptor(std::move(socket)), watcher(descriptor.get()) {}

  FileDescriptor descriptor;
  DescriptorWatcher watcher;
};

// kUnavailable, with the text of `error_number`.
Status MakeSocketError(int error_number);

// Returns where a server must listen so that other machines reach it at `advertised_address`.
// Debian maps a machine's own name to 127.0.1.1, so a name other than localhost that resolves to a
// loopback address selects all interfaces.
std::string SelectListenAddress(const std::string& advertised_address);
Result<FileDescriptor> ListenOnTcp(const std::string& address);
// Host names are resolved on `resolver_threads`.
Task<Result<std::unique_ptr<WatchedSocket>>> ConnectOverTcp(std::string address,
                                                            ThreadPool& resolver_threads);
// A peer that loses power sends no reset. So the kernel probes every idle connection, and closes it
// after ten intervals with no answer.
inline constexpr std::chrono::seconds kIdleKeepaliveInterval{30};
void SetTcpKeepaliveInterval(int socket, std::chrono::seconds interval);
std::string GetLocalSocketAddress(int socket);
std::string GetPeerSocketAddress(int socket);

}  // namespace hivefs
