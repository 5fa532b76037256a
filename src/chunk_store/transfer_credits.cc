#include "chunk_store/transfer_credits.h"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <vector>

#include "base/mutex.h"
#include "chunk_store/upload_window.h"

namespace hivefs {

namespace {

constexpr int64_t kOverdueBytesPerFairByte = 3;
constexpr Duration kSharedUseRetention = 1s;

}  // namespace

struct TransferCredits::State {
  // Virtual start time, size and serial number. Virtual time counts bytes.
  using FairOrder = std::tuple<uint64_t, uint64_t, uint64_t>;

  struct Waiter {
    uint64_t byte_count = 0;
    uint64_t memory_bytes = 0;
    TimePoint due_time;
    Promise<Result<TransferCredit>> promise;
  };

  Mutex mutex;
  uint64_t capacity_bytes ABSL_GUARDED_BY(mutex) = 0;
  UploadWindow window ABSL_GUARDED_BY(mutex){0};
  uint64_t granted_bytes ABSL_GUARDED_BY(mutex) = 0;
  uint64_t deferred_bytes ABSL_GUARDED_BY(mutex) = 0;
  std::string last_host_name ABSL_GUARDED_BY(mutex);
  // When a request last followed one of another host.
  TimePoint host_change_time ABSL_GUARDED_BY(mutex) = TimePoint::min();
  uint64_t max_waiting_memory_bytes ABSL_GUARDED_BY(mutex) = 0;
  uint64_t waiting_memory_bytes ABSL_GUARDED_BY(mutex) = 0;
  uint64_t request_count ABSL_GUARDED_BY(mutex) = 0;
  // A credit may be returned on a thread that has no clock.
  TimePoint last_request_time ABSL_GUARDED_BY(mutex);
  int64_t overdue_allowance_bytes ABSL_GUARDED_BY(mutex) = 0;
  uint64_t virtual_time ABSL_GUARDED_BY(mutex) = 0;
  absl::flat_hash_map<std::string, uint64_t> host_finish_times ABSL_GUARDED_BY(mutex);
  std::map<FairOrder, Waiter> waiters ABSL_GUARDED_BY(mutex);
  // One for each waiter.
  std::set<std::pair<TimePoint, FairOrder>> due_times ABSL_GUARDED_BY(mutex);
};

TransferCredits::TransferCredits(uint64_t capacity_bytes, uint64_t min_window_bytes)
    : state_(std::make_shared<State>()) {
  state_->window = UploadWindow(min_window_bytes);
  state_->capacity_bytes = capacity_bytes;
  state_->max_waiting_memory_bytes = capacity_bytes / 2;
}

TransferCredits::~TransferCredits() {
  const MutexLock lock(state_->mutex);
  state_->waiters.clear();
}

Future<Result<TransferCredit>> TransferCredits::Acquire(const std::string& host_name,
                                                        uint64_t byte_count, uint64_t memory_bytes,
                                                        TimePoint due_time) {
  const State::Waiter waiter{
      .byte_count = byte_count, .memory_bytes = memory_bytes, .due_time = due_time};
  {
    const MutexLock lock(state_->mutex);
    if (state_->waiting_memory_bytes > state_->max_waiting_memory_bytes) {
      return MakeReadyFuture<Result<TransferCredit>>(MakeError(
          ErrorCode::kUnavailable, "{} requests are waiting for credits", state_->waiters.size()));
    }
    const TimePoint now = GetTime();
    const bool is_recent =
        state_->request_count > 0 && now < state_->last_request_time + kSharedUseRetention;
    state_->last_request_time = now;
    if (host_name != state_->last_host_name) {
      if (is_recent) state_->host_change_time = now;
      state_->last_host_name = host_name;
    }
    uint64_t& finish_time = state_->host_finish_times[host_name];
    const uint64_t start_time = std::max(finish_time, state_->virtual_time);
    finish_time = start_time + byte_count;
    const State::FairOrder order(start_time, byte_count, ++state_->request_count);
    state_->waiters.emplace(order, waiter);
    state_->due_times.emplace(due_time, order);
    state_->waiting_memory_bytes += memory_bytes;
  }
  GrantCredits(state_, 0);
  return waiter.promise.GetFuture();
}

TransferCredit TransferCredits::TryDefer(uint64_t byte_count) {
  const MutexLock lock(state_->mutex);
  if (GetTime() > state_->host_change_time + kSharedUseRetention ||
      state_->deferred_bytes + byte_count >
          std::min(state_->window.GetBytes(), state_->capacity_bytes) / 2) {
    return nullptr;
  }
  state_->deferred_bytes += byte_count;
  return {state_.get(), [state = state_, byte_count](const void* /*pointer*/) {
            const MutexLock release_lock(state->mutex);
            state->deferred_bytes -= byte_count;
          }};
}

void TransferCredits::SetCapacity(uint64_t capacity_bytes) {
  const MutexLock lock(state_->mutex);
  state_->capacity_bytes = capacity_bytes;
}

void TransferCredits::RecordUpload(uint64_t byte_count, Duration latency, Timestamp commit_time) {
  const MutexLock lock(state_->mutex);
  state_->last_request_time = GetTime();
  state_->window.RecordUpload(
      {.byte_count = byte_count,
       .latency = latency,
       .commit_time = commit_time,
       .granted_bytes = state_->granted_bytes,
       .may_grow = !state_->waiters.empty() && state_->window.GetBytes() < state_->capacity_bytes});
}

void TransferCredits::GrantCredits(const std::shared_ptr<State>& state, uint64_t returned_bytes) {
  std::vector<State::Waiter> granted;
  {
    const MutexLock lock(state->mutex);
    state->granted_bytes -= returned_bytes;
    while (!state->waiters.empty()) {
      const auto [due_time, oldest_order] = *state->due_times.begin();
      const bool is_overdue =
          due_time <= state->last_request_time && state->overdue_allowance_bytes > 0;
      const auto next = is_overdue ? state->waiters.find(oldest_order) : state->waiters.begin();
      auto& [order, waiter] = *next;
      if (state->granted_bytes > 0 &&
          state->granted_bytes + waiter.byte_count >
              std::min(state->window.GetBytes(), state->capacity_bytes)) {
        break;
      }
      const auto byte_count = static_cast<int64_t>(waiter.byte_count);
      if (is_overdue) {
        state->overdue_allowance_bytes -= byte_count;
      } else {
        state->overdue_allowance_bytes = std::min<int64_t>(state->overdue_allowance_bytes, 0) +
                                         (kOverdueBytesPerFairByte * byte_count);
        state->virtual_time = std::get<0>(order);
      }
      state->due_times.erase({waiter.due_time, order});
      state->granted_bytes += waiter.byte_count;
      state->waiting_memory_bytes -= waiter.memory_bytes;
      granted.push_back(std::move(waiter));
      state->waiters.erase(next);
    }
    if (state->waiters.empty()) state->host_finish_times.clear();
  }
  for (const State::Waiter& waiter : granted) {
    waiter.promise.SetValue(TransferCredit(
        state.get(), [state, byte_count = waiter.byte_count](const void* /*pointer*/) {
          GrantCredits(state, byte_count);
        }));
  }
}

}  // namespace hivefs
