#pragma once

#include <deque>
#include <memory>

#include "async/future.h"
#include "client/journal/journal.h"

namespace hivefs {

// Grants a journal's free bytes to reservations, first in first out.
class JournalSpace : public std::enable_shared_from_this<JournalSpace> {
 public:
  std::optional<JournalReservation> TryReserve(uint64_t byte_count);
  Future<Result<JournalReservation>> Reserve(uint64_t byte_count);
  // Takes `byte_count` from `reservation`. The caller then reports the new free size.
  void Consume(JournalReservation& reservation, uint64_t byte_count);

  // `byte_count` includes the reserved bytes.
  void SetFreeBytes(uint64_t byte_count);
  // Fails all waiting and later requests.
  void SetError(const Status& error);
  bool HasWaiters() const { return !waiters_.empty(); }

 private:
  friend class JournalReservation;

  struct Waiter {
    uint64_t byte_count = 0;
    Promise<Result<JournalReservation>> promise;
  };

  JournalReservation CreateReservation(uint64_t byte_count);
  void GrantWaiters();

  uint64_t free_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  Status error_;
  std::deque<Waiter> waiters_;
};

}  // namespace hivefs
