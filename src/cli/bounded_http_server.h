#pragma once

#include <httplib.h>

#include <atomic>
#include <thread>
#include <vector>

#include "base/status.h"

namespace hivefs {

// Uses the library only to parse requests and to route them. The library's own connection handling
// limits neither the size nor the duration of a request, and ends at most errors of accept(2).
// A connection carries one request, with no body.
class BoundedHttpServer final : public httplib::Server {
 public:
  ~BoundedHttpServer() override { StopServing(); }

  // `address` is HOST:PORT. Add all routes first.
  Status StartServing(const std::string& address);
  // Ends all transfers, and waits for the running handlers, which must poll IsStopping.
  void StopServing();
  bool IsStopping() const { return is_stopping_; }

 private:
  void AcceptConnections();
  void ServeConnection(socket_t socket);

  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace hivefs
