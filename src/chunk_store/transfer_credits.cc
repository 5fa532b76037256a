#include "chunk_store/transfer_credits.h"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>
#include <vector>

namespace hivefs {

namespace {

constexpr Duration kTargetUploadLatency = 30ms;

}  // namespace

struct TransferCredits::State {
  struct Waiter {
    uint64_t byte_count = 0;
    uint64_t memory_bytes = 0;
    Promise<Result<TransferCredit>> promise;
  };

  std::mutex mutex;
  uint64_t capacity_bytes = 0;
  uint64_t min_window_bytes = 0;
  uint64_t window_bytes = 0;
  uint64_t granted_bytes = 0;
  uint64_t max_waiting_memory_bytes = 0;
  uint64_t waiting_memory_bytes = 0;
  // Virtual time counts bytes. Waiters are ordered by their virtual start time, then by size.
  uint64_t virtual_time = 0;
  absl::flat_hash_map<std::string, uint64_t> host_finish_times;
  std::multimap<std::pair<uint64_t, uint64_t>, Waiter> waiters;
};

TransferCredits::TransferCredits(uint64_t capacity_bytes, uint64_t min_window_bytes)
    : state_(std::make_shared<State>()) {
  state_->min_window_bytes = min_window_bytes;
  state_->window_bytes = min_window_bytes;
  state_->capacity_bytes = capacity_bytes;
  state_->max_waiting_memory_bytes = capacity_bytes / 2;
}

TransferCredits::~TransferCredits() {
  const std::lock_guard lock(state_->mutex);
  state_->waiters.clear();
}

Future<Result<TransferCredit>> TransferCredits::Acquire(const std::string& host_name,
                                                        uint64_t byte_count,
                                                        uint64_t memory_bytes) {
  const State::Waiter waiter{.byte_count = byte_count, .memory_bytes = memory_bytes};
  {
    const std::lock_guard lock(state_->mutex);
    if (state_->waiting_memory_bytes > state_->max_waiting_memory_bytes) {
      return MakeReadyFuture<Result<TransferCredit>>(MakeError(
          ErrorCode::kUnavailable, "{} requests are waiting for credits", state_->waiters.size()));
    }
    uint64_t& finish_time = state_->host_finish_times[host_name];
    const uint64_t start_time = std::max(finish_time, state_->virtual_time);
    finish_time = start_time + byte_count;
    state_->waiters.emplace(std::pair(start_time, byte_count), waiter);
    state_->waiting_memory_bytes += memory_bytes;
  }
  GrantCredits(state_, 0);
  return waiter.promise.GetFuture();
}

void TransferCredits::SetCapacity(uint64_t capacity_bytes) {
  const std::lock_guard lock(state_->mutex);
  state_->capacity_bytes = capacity_bytes;
}

void TransferCredits::RecordUpload(uint64_t byte_count, Duration latency) {
  const std::lock_guard lock(state_->mutex);
  uint64_t& window_bytes = state_->window_bytes;
  // The window is stable when half of the bytes meet the target.
  const uint64_t step_bytes = byte_count / 2;
  if (latency > kTargetUploadLatency) {
    window_bytes -= std::min(step_bytes, window_bytes - state_->min_window_bytes);
  } else if (!state_->waiters.empty() && window_bytes < state_->capacity_bytes) {
    window_bytes += step_bytes;
  }
}

void TransferCredits::GrantCredits(const std::shared_ptr<State>& state, uint64_t returned_bytes) {
  std::vector<State::Waiter> granted;
  {
    const std::lock_guard lock(state->mutex);
    state->granted_bytes -= returned_bytes;
    while (!state->waiters.empty()) {
      auto& [order, waiter] = *state->waiters.begin();
      if (state->granted_bytes > 0 && state->granted_bytes + waiter.byte_count >
                                          std::min(state->window_bytes, state->capacity_bytes)) {
        break;
      }
      state->virtual_time = order.first;
      state->granted_bytes += waiter.byte_count;
      state->waiting_memory_bytes -= waiter.memory_bytes;
      granted.push_back(std::move(waiter));
      state->waiters.erase(state->waiters.begin());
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
