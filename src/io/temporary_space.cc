#include "io/temporary_space.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxUncheckedBytes = 4 * kMiB;

uint64_t GetProtectedBytes(ReservationKind kind, const DiskSpace& space, KeyValueWorkspace store) {
  if (kind == ReservationKind::kReclamation)
    return store.flush_bytes + (GetReservedBytes(space) / 16);
  return (kind == ReservationKind::kReplacement ? store.flush_bytes : store.total_bytes) +
         (GetReservedBytes(space) / 4);
}

}  // namespace

uint64_t TemporarySpace::GetWrittenBytes() const {
  const MutexLock lock(mutex_);
  return written_bytes_;
}

uint64_t TemporarySpace::GetRefusalCount() const {
  const MutexLock lock(mutex_);
  return refusal_count_;
}

SpaceReservation::~SpaceReservation() {
  const MutexLock lock(space_->mutex_);
  space_->reserved_bytes_ -= reserved_bytes_;
  space_->written_bytes_ -= written_bytes_;
}

Task<Status> SpaceReservation::ReserveBytes(uint64_t byte_count) {
  TemporarySpace& space = *space_;
  const DiskSpace disk_space = HIVEFS_CO_TRY(co_await space.disk_.GetSpace(space.directory_));
  const uint64_t added_bytes =
      std::max(reserved_bytes_, written_bytes_ + byte_count) - reserved_bytes_;
  const uint64_t protected_bytes = GetProtectedBytes(kind_, disk_space, space.get_workspace_());
  const MutexLock lock(space.mutex_);
  const uint64_t free_bytes = disk_space.available_bytes + space.written_bytes_;
  const uint64_t limit_bytes = free_bytes - std::min(free_bytes, protected_bytes);
  // A merge that has yet to write its bytes must not block the writers that free space.
  const uint64_t needed_bytes = kind_ == ReservationKind::kReclamation
                                    ? space.written_bytes_ + byte_count
                                    : space.reserved_bytes_ + added_bytes;
  if (needed_bytes > limit_bytes) {
    ++space.refusal_count_;
    co_return Status::FromErrno(
        ENOSPC, fmt::format("temporary files need {} bytes of the disk of {}, which allows {}",
                            needed_bytes, space.directory_, limit_bytes));
  }
  space.reserved_bytes_ += added_bytes;
  reserved_bytes_ += added_bytes;
  next_check_bytes_ = std::min(reserved_bytes_, written_bytes_ + kMaxUncheckedBytes);
  co_return Status();
}

Task<Status> SpaceReservation::ChargeWrite(uint64_t byte_count) {
  if (written_bytes_ + byte_count > next_check_bytes_)
    HIVEFS_CO_TRY(co_await ReserveBytes(byte_count));
  written_bytes_ += byte_count;
  const MutexLock lock(space_->mutex_);
  space_->written_bytes_ += byte_count;
  co_return Status();
}

}  // namespace hivefs
