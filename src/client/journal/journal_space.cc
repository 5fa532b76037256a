#include "client/journal/journal_space.h"

namespace hivefs {

JournalReservation& JournalReservation::operator=(JournalReservation other) noexcept {
  std::swap(space_, other.space_);
  std::swap(byte_count_, other.byte_count_);
  return *this;
}

JournalReservation::~JournalReservation() {
  if (!space_) return;
  space_->reserved_bytes_ -= byte_count_;
  space_->GrantWaiters();
}

std::optional<JournalReservation> JournalSpace::TryReserve(uint64_t byte_count) {
  if (!error_.ok() || HasWaiters() || reserved_bytes_ + byte_count > free_bytes_) {
    return std::nullopt;
  }
  return CreateReservation(byte_count);
}

Future<Result<JournalReservation>> JournalSpace::Reserve(uint64_t byte_count) {
  waiters_.push_back({.byte_count = byte_count});
  auto future = waiters_.back().promise.GetFuture();
  GrantWaiters();
  return future;
}

void JournalSpace::Consume(JournalReservation& reservation, uint64_t byte_count) {
  HIVEFS_CHECK(reservation.space_.get() == this && reservation.byte_count_ >= byte_count,
               "an append of cost {} exceeds its reservation of {} bytes", byte_count,
               reservation.byte_count_);
  reservation.byte_count_ -= byte_count;
  reserved_bytes_ -= byte_count;
}

void JournalSpace::SetFreeBytes(uint64_t byte_count) {
  free_bytes_ = byte_count;
  GrantWaiters();
}

void JournalSpace::SetError(const Status& error) {
  error_ = error;
  GrantWaiters();
}

JournalReservation JournalSpace::CreateReservation(uint64_t byte_count) {
  JournalReservation reservation;
  reservation.space_ = shared_from_this();
  reservation.byte_count_ = byte_count;
  reserved_bytes_ += byte_count;
  return reservation;
}

void JournalSpace::GrantWaiters() {
  while (HasWaiters()) {
    const bool is_cancelled = waiters_.front().promise.IsAbandoned();
    const bool fits = reserved_bytes_ + waiters_.front().byte_count <= free_bytes_;
    if (error_.ok() && !is_cancelled && !fits) return;
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    if (is_cancelled) continue;
    if (error_.ok()) {
      waiter.promise.SetValue(CreateReservation(waiter.byte_count));
    } else {
      waiter.promise.SetValue(error_);
    }
  }
}

}  // namespace hivefs
