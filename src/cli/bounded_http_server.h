#pragma once

#include <httplib.h>

#include <atomic>

namespace hivefs {

// Limits the size and duration of each request, because the library limits only each `recv`.
// A connection carries one request, with no body.
class BoundedHttpServer final : public httplib::Server {
 public:
  // `is_stopping` ends all transfers.
  explicit BoundedHttpServer(const std::atomic<bool>& is_stopping) : is_stopping_(is_stopping) {}

 private:
  bool process_and_close_socket(socket_t socket) override;

  const std::atomic<bool>& is_stopping_;
};

}  // namespace hivefs
