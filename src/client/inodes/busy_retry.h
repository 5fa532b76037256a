#pragma once

#include <cerrno>

#include "async/wait.h"
#include "client/inodes/filesystem_types.h"
#include "protocol/metadata.h"

namespace hivefs {

inline bool IsDeclinedByOwner(const Status& status) {
  return status.code() == ErrorCode::kBusy &&
         status.detail() == static_cast<uint64_t>(BusyReason::kOwnerDeclined);
}

// Paces the attempts of a change that another host's ownership blocks.
class BusyRetry {
 public:
  explicit BusyRetry(Duration timeout, InterruptFlag interrupt = nullptr)
      : timeout_(timeout), deadline_(GetTime() + timeout), interrupt_(std::move(interrupt)) {}

  // Returns OK, after a delay, if the attempt that failed with `error` should be repeated.
  Task<Status> WaitAfter(Status error) {
    if (error.code() != ErrorCode::kBusy) co_return error;
    // The rest of a longer attempt was a wait for the hive, which has no timeout.
    const Duration max_owner_wait = IsDeclinedByOwner(error)
                                        ? std::min(kBusyOwnerTimeout, timeout_ / 2)
                                        : kDrainTimeout + kBusyOwnerTimeout;
    deadline_ += std::max<Duration>(GetTime() - attempt_start_time_ - max_owner_wait, 0s);
    if (GetTime() >= deadline_) co_return error;
    if (IsInterrupted(interrupt_) && GetTime() >= interruptible_time_) {
      co_return Status::FromErrno(EINTR);
    }
    co_await SleepUntil(std::min(deadline_, GetTime() + delay_));
    delay_ = std::min(2 * delay_, kMaxDelay);
    attempt_start_time_ = GetTime();
    co_return Status();
  }

 private:
  static constexpr Duration kMaxDelay = 100ms;

  const Duration timeout_;
  TimePoint deadline_;
  TimePoint attempt_start_time_ = GetTime();
  // Few programs expect EINTR from a file operation, so a brief conflict ignores signals.
  const TimePoint interruptible_time_ = GetTime() + 1s;
  const InterruptFlag interrupt_;
  Duration delay_ = 1ms;
};

}  // namespace hivefs
