#pragma once

#include <atomic>
#include <cstdint>

#include "io/thread_pool.h"

namespace hivefs {

// Writes successful FLUSH replies on a spinning thread. Waking a caller on an idle processor takes
// the main loop longer than the rest of the request. The kernel changes no cached state at such a
// reply, so it may follow later replies and notifications.
class FlushReplySender {
 public:
  ~FlushReplySender() { Stop(); }

  // Returns false if the caller must write the reply to `descriptor` itself.
  bool SendReply(int descriptor, uint64_t request_id);
  // Writes the accepted reply, and ends the thread. SendReply then returns false.
  void Stop() { thread_.Stop(); }

 private:
  // Other values of `slot_` are request ids. Those of a FLUSH are even, and not 0.
  static constexpr uint64_t kSleeping = 0;
  static constexpr uint64_t kWaking = 1;
  static constexpr uint64_t kEmpty = 3;

  void WriteRepliesUntilIdle(int descriptor);

  std::atomic<uint64_t> slot_ = kSleeping;
  ThreadPool thread_{"fuse-flush", 1};
};

}  // namespace hivefs
