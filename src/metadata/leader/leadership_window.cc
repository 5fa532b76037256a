#include "metadata/leader/leadership_window.h"

#include <algorithm>

namespace hivefs::metadata {
namespace {

constexpr Duration kWindowDuration = kLeaderStartDelay * 9 / 10;

}  // namespace

Task<Status> LeadershipWindow::ConfirmLeadership() {
  const TimePoint now = GetTime();
  if (now >= end_time_) co_return co_await RunBarrier();
  if (now >= next_renewal_time_) {
    scope_.Spawn([this]() -> Task<> { std::ignore = co_await RunBarrier(); });
  }
  co_return Status();
}

Task<Status> LeadershipWindow::RunBarrier() {
  const TimePoint start_time = GetTime();
  next_renewal_time_ = start_time + (kWindowDuration / 2);
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  end_time_ = std::max(end_time_, start_time + kWindowDuration);
  co_return Status();
}

}  // namespace hivefs::metadata
