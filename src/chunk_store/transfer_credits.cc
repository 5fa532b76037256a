#include "chunk_store/transfer_credits.h"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <vector>

#include "base/decaying_sum.h"
#include "base/mutex.h"
#include "chunk_store/replay_schedule.h"
#include "chunk_store/upload_window.h"

namespace hivefs {

namespace {

constexpr int64_t kOverdueBytesPerFairByte = 3;
// While replays wait, another host may get this far ahead of its equal share.
constexpr uint64_t kBurstBytes = 1 * kMiB;
constexpr Duration kSharedUseRetention = 1s;
// A queue of fewer hosts is short enough, whatever their backlogs.
constexpr size_t kMinFairRateHostCount = 16;
constexpr Duration kWaitWindow = 1s;
constexpr int64_t kGrantWeight = 1024;  // A DecayingSum is rounded down at each term.

}  // namespace

struct TransferCredits::State {
  // Virtual start time, size and serial number. Virtual time counts bytes.
  using FairOrder = std::tuple<uint64_t, uint64_t, uint64_t>;

  struct Waiter {
    std::string host_name;
    uint64_t byte_count = 0;
    uint64_t memory_bytes = 0;
    TimePoint request_time;
    TimePoint due_time;
    ShardId shard;
    std::optional<TimePoint> replay_deadline;
    Promise<Result<TransferCredit>> promise;
  };

  struct Period {
    TimePoint start_time;
    TimePoint end_time;
  };

  Waiter TakeWaiter(std::map<FairOrder, Waiter>::iterator position)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    due_times.erase({position->second.due_time, position->first});
    waiting_memory_bytes -= position->second.memory_bytes;
    if (const auto deadline = position->second.replay_deadline)
      replays.RemoveRequest(position->second.byte_count, *deadline);
    return std::move(waiters.extract(position).mapped());
  }

  // The schedule applies only while all waiters are replays that no caller awaits, because any
  // other waiter would be delayed behind `waiter`.
  bool IsDelayedReplay(const Waiter& waiter) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    return replays.GetRequestCount() == waiters.size() && due_times.begin()->first == kNoDeadline &&
           !replays.AllowsGrant(waiter.byte_count, last_request_time);
  }

  Mutex mutex;
  uint64_t capacity_bytes ABSL_GUARDED_BY(mutex) = 0;
  UploadWindow window ABSL_GUARDED_BY(mutex){0};
  ReplaySchedule replays ABSL_GUARDED_BY(mutex);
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
  TimePoint queue_start_time ABSL_GUARDED_BY(mutex);  // When `waiters` was last empty.
  int64_t overdue_allowance_bytes ABSL_GUARDED_BY(mutex) = 0;
  // The waits and the number of recently granted requests.
  DecayingSum recent_wait_ns ABSL_GUARDED_BY(mutex){kWaitWindow};
  DecayingSum recent_grants ABSL_GUARDED_BY(mutex){kWaitWindow};
  DecayingSum granted_bytes_per_second ABSL_GUARDED_BY(mutex){1s};
  uint64_t virtual_time ABSL_GUARDED_BY(mutex) = kBurstBytes;
  absl::flat_hash_map<std::string, uint64_t> host_finish_times ABSL_GUARDED_BY(mutex);
  std::map<std::string, Period> expedited_hosts ABSL_GUARDED_BY(mutex);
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
                                                        TimePoint due_time, ShardId shard,
                                                        std::optional<TimePoint> replay_deadline) {
  const TimePoint now = GetTime();
  State::Waiter waiter{.host_name = host_name,
                       .byte_count = byte_count,
                       .memory_bytes = memory_bytes,
                       .request_time = now,
                       .due_time = due_time,
                       .shard = shard,
                       .replay_deadline = replay_deadline};
  {
    const MutexLock lock(state_->mutex);
    if (state_->waiting_memory_bytes > state_->max_waiting_memory_bytes) {
      return MakeReadyFuture<Result<TransferCredit>>(MakeError(
          ErrorCode::kUnavailable, "{} requests are waiting for credits", state_->waiters.size()));
    }
    const bool is_recent =
        state_->request_count > 0 && now < state_->last_request_time + kSharedUseRetention;
    state_->last_request_time = now;
    if (host_name != state_->last_host_name) {
      if (is_recent) state_->host_change_time = now;
      state_->last_host_name = host_name;
    }
    uint64_t& finish_time = state_->host_finish_times[host_name];
    const bool may_overtake = !replay_deadline && state_->replays.GetRequestCount() > 0;
    const uint64_t start_time =
        std::max(finish_time, state_->virtual_time - (may_overtake ? kBurstBytes : 0));
    finish_time = start_time + byte_count;
    const State::FairOrder order(start_time, byte_count, ++state_->request_count);
    const auto expedited = state_->expedited_hosts.find(host_name);
    if (expedited != state_->expedited_hosts.end() && now < expedited->second.end_time)
      waiter.due_time = std::min(due_time, expedited->second.start_time);
    if (state_->waiters.empty()) state_->queue_start_time = now;
    state_->waiters.emplace(order, waiter);
    state_->due_times.emplace(waiter.due_time, order);
    state_->waiting_memory_bytes += memory_bytes;
    if (replay_deadline) state_->replays.AddRequest(host_name, byte_count, *replay_deadline, now);
  }
  GrantCredits(state_, 0);
  return waiter.promise.GetFuture();
}

void TransferCredits::AdvanceSchedule() {
  {
    const MutexLock lock(state_->mutex);
    state_->last_request_time = GetTime();
  }
  GrantCredits(state_, 0);
}

void TransferCredits::FailWaiters(ShardId shard, const Status& error) {
  std::vector<State::Waiter> failed;
  {
    const MutexLock lock(state_->mutex);
    for (auto next = state_->waiters.begin(); next != state_->waiters.end();) {
      const auto position = next++;
      if (position->second.shard == shard) failed.push_back(state_->TakeWaiter(position));
    }
  }
  for (const State::Waiter& waiter : failed) waiter.promise.SetValue(error);
  GrantCredits(state_, 0);
}

// The hosts that were expedited first come first, so that their replays end one after another.
void TransferCredits::ExpediteHost(const std::string& host_name, Duration duration) {
  const MutexLock lock(state_->mutex);
  const TimePoint now = GetTime();
  std::erase_if(state_->expedited_hosts,
                [now](const auto& host) { return host.second.end_time <= now; });
  const auto [host, is_new] = state_->expedited_hosts.try_emplace(host_name, now);
  host->second.end_time = now + duration;
  if (!is_new) return;
  for (auto& [order, waiter] : state_->waiters) {
    if (waiter.due_time <= now || waiter.host_name != host_name) continue;
    state_->due_times.erase({std::exchange(waiter.due_time, now), order});
    state_->due_times.emplace(now, order);
  }
}

Duration TransferCredits::GetMeanWait() const {
  const MutexLock lock(state_->mutex);
  if (state_->waiters.empty()) return {};
  const TimePoint now = GetTime();
  Duration sum{};
  for (const auto& [order, waiter] : state_->waiters) sum += now - waiter.request_time;
  const Duration mean = (sum + Duration(state_->recent_wait_ns.GetSum(now))) * kGrantWeight /
                        static_cast<int64_t>(((state_->waiters.size() + 1) * kGrantWeight) +
                                             state_->recent_grants.GetSum(now));
  return std::min(mean, now - state_->queue_start_time);
}

std::optional<uint64_t> TransferCredits::GetFairRate() const {
  const MutexLock lock(state_->mutex);
  const size_t host_count = state_->host_finish_times.size();  // Since the queue was last empty.
  if (host_count < kMinFairRateHostCount) return std::nullopt;
  return state_->granted_bytes_per_second.GetSum(GetTime()) / host_count;
}

void TransferCredits::SetProbeRound(uint64_t round) {
  const MutexLock lock(state_->mutex);
  state_->window.SetProbeRound(round, GetTime());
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

void TransferCredits::RecordUpload(uint64_t byte_count, Duration latency) {
  const MutexLock lock(state_->mutex);
  state_->last_request_time = GetTime();
  state_->window.RecordUpload(
      {.byte_count = byte_count,
       .latency = latency,
       .commit_time = state_->last_request_time,
       .granted_bytes = state_->granted_bytes,
       .may_grow = !state_->waiters.empty() && state_->window.GetBytes() < state_->capacity_bytes});
}

void TransferCredits::GrantCredits(const std::shared_ptr<State>& state, uint64_t returned_bytes,
                                   bool is_replay) {
  std::vector<State::Waiter> granted;
  {
    const MutexLock lock(state->mutex);
    state->granted_bytes -= returned_bytes;
    if (is_replay) state->replays.RecordReturn(returned_bytes, state->last_request_time);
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
      if (state->IsDelayedReplay(waiter)) break;
      const auto byte_count = static_cast<int64_t>(waiter.byte_count);
      if (is_overdue) {
        state->overdue_allowance_bytes -= byte_count;
      } else {
        state->overdue_allowance_bytes = std::min<int64_t>(state->overdue_allowance_bytes, 0) +
                                         (kOverdueBytesPerFairByte * byte_count);
        state->virtual_time = std::max(state->virtual_time, std::get<0>(order));
      }
      state->granted_bytes += waiter.byte_count;
      const TimePoint now = state->last_request_time;
      state->recent_wait_ns.AddTerm(std::max(now - waiter.request_time, Duration()).count(), now);
      state->recent_grants.AddTerm(kGrantWeight, now);
      state->granted_bytes_per_second.AddTerm(waiter.byte_count, now);
      if (waiter.replay_deadline) state->replays.RecordGrant(waiter.byte_count, now);
      granted.push_back(state->TakeWaiter(next));
    }
    if (state->waiters.empty()) state->host_finish_times.clear();
  }
  for (const State::Waiter& waiter : granted) {
    waiter.promise.SetValue(TransferCredit(
        state.get(),
        [state, byte_count = waiter.byte_count, is_replay = waiter.replay_deadline.has_value()](
            const void* /*pointer*/) { GrantCredits(state, byte_count, is_replay); }));
  }
}

}  // namespace hivefs
