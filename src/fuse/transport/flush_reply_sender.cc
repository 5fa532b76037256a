#include "fuse/transport/flush_reply_sender.h"

#include <linux/fuse.h>
#include <sched.h>
#include <unistd.h>

#include <chrono>
#include <tuple>

namespace hivefs {
namespace {

constexpr Duration kSpinTimeout = 150us;

}  // namespace

bool FlushReplySender::SendReply(int descriptor, uint64_t request_id) {
  uint64_t state = kEmpty;
  if (slot_.compare_exchange_strong(state, request_id)) return true;
  if (state == kSleeping) {
    slot_ = kWaking;
    thread_.Post([this, descriptor] { WriteRepliesUntilIdle(descriptor); });
  }
  return false;
}

void FlushReplySender::WriteRepliesUntilIdle(int descriptor) {
  using Clock = std::chrono::steady_clock;
  slot_ = kEmpty;
  for (auto deadline = Clock::now() + kSpinTimeout;;) {
    if (uint64_t state = slot_; state != kEmpty) {
      slot_ = kEmpty;
      const fuse_out_header reply{.len = sizeof(reply), .unique = state};
      // An error means that the connection has ended.
      std::ignore = write(descriptor, &reply, sizeof(reply));
      deadline = Clock::now() + kSpinTimeout;
    } else if (Clock::now() > deadline && slot_.compare_exchange_strong(state, kSleeping)) {
      return;
    } else {
      sched_yield();
    }
  }
}

}  // namespace hivefs
