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

Result<FileDescriptor> ListenOnTcp(const std::string& address);
// Host names are resolved on `resolver_threads`.
Task<Result<std::unique_ptr<WatchedSocket>>> ConnectOverTcp(std::string address,
                                                            ThreadPool& resolver_threads);
// While enabled, the kernel probes an idle peer every second, which costs the peer's process
// nothing.
void SetTcpKeepalive(int socket, bool is_enabled);
std::string GetLocalSocketAddress(int socket);
std::string GetPeerSocketAddress(int socket);

}  // namespace hivefs
