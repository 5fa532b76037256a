#pragma once

#include <memory>
#include <optional>
#include <string>

#include "async/future.h"
#include "base/ids.h"
#include "base/status.h"

namespace hivefs {

// Returns its bytes when the last copy is destroyed. It may outlive its TransferCredits.
using TransferCredit = std::shared_ptr<const void>;

// Bounds the bytes in flight of one kind of transfer on one node. Waiting hosts get equal byte
// rates, by start-time fair queueing. Overdue requests, oldest first, get up to three quarters of
// the bytes. Journal replays can queue a hundred times the window, so a host that uses less than
// its share overtakes them. Thread-safe.
class TransferCredits {
 public:
  // The window starts at `min_window_bytes`.
  explicit TransferCredits(uint64_t capacity_bytes, uint64_t min_window_bytes = UINT64_MAX);
  TransferCredits(const TransferCredits&) = delete;
  TransferCredits& operator=(const TransferCredits&) = delete;
  ~TransferCredits();

  // The request occupies `memory_bytes` while it waits. Fails with kUnavailable if the waiting
  // requests already occupy too much. `shard` is for FailWaiters. Only the request of a journal
  // replay has a `replay_deadline`, until which the ReplaySchedule may delay it.
  Future<Result<TransferCredit>> Acquire(const std::string& host_name, uint64_t byte_count,
                                         uint64_t memory_bytes, TimePoint due_time = kNoDeadline,
                                         ShardId shard = {},
                                         std::optional<TimePoint> replay_deadline = {});
  // Grants what the ReplaySchedule allows by now. Call it periodically while a replay waits,
  // because the credits of a host that has failed return only when they expire.
  void AdvanceSchedule();
  // Ends the waiting requests of `shard` with `error`.
  void FailWaiters(ShardId shard, const Status& error);
  // Makes the host's requests overdue: those that wait, and those of the next `duration`.
  void ExpediteHost(const std::string& host_name, Duration duration);
  // Of the requests that wait, and of those that were granted in about the last second. It is at
  // most the time since the queue was last empty, because a mean outlasts the queue by seconds.
  Duration GetMeanWait() const;
  // The bytes per second that each waiting host gets. Returns nullopt unless many hosts wait.
  std::optional<uint64_t> GetFairRate() const;
  // Permits granted bytes to wait for others, until the result is destroyed. Returns null if they
  // would idle over half of the window, or if no second host has asked for credits recently.
  TransferCredit TryDefer(uint64_t byte_count);
  void SetCapacity(uint64_t capacity_bytes);
  // Adapts the UploadWindow, the part of the capacity that is granted. `latency` runs from an
  // upload's arrival to its commit, so a slow host does not shrink the window.
  void RecordUpload(uint64_t byte_count, Duration latency);
  // See UploadWindow::SetProbeRound.
  void SetProbeRound(uint64_t round);

 private:
  struct State;

  static void GrantCredits(const std::shared_ptr<State>& state, uint64_t returned_bytes,
                           bool is_replay = false);

  const std::shared_ptr<State> state_;
};

}  // namespace hivefs
