#include "io/temporary_space.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxUncheckedBytes = 4 * kMiB;

}  // namespace

void TemporarySpace::SetStoreWorkspace(KeyValueWorkspace workspace) {
  const MutexLock lock(mutex_);
  store_workspace_ = workspace;
}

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
  const MutexLock lock(space.mutex_);
  const uint64_t store_bytes = kind_ == TemporaryFileKind::kReplacement
                                   ? space.store_workspace_.flush_bytes
                                   : space.store_workspace_.total_bytes;
  const uint64_t protected_bytes = (GetReservedBytes(disk_space) / 4) + store_bytes;
  const uint64_t free_bytes = disk_space.available_bytes + space.written_bytes_;
  const uint64_t limit_bytes = free_bytes - std::min(free_bytes, protected_bytes);
  if (space.reserved_bytes_ + added_bytes > limit_bytes) {
    ++space.refusal_count_;
    co_return Status::FromErrno(
        ENOSPC, fmt::format("temporary files need {} bytes of the disk of {}, which allows {}",
                            space.reserved_bytes_ + added_bytes, space.directory_, limit_bytes));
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
