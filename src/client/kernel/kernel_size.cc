#include "client/kernel/kernel_size.h"

#include <algorithm>

#include "base/check.h"

namespace hivefs {

bool KernelSize::MayRevertFrom(uint64_t size) const {
  return unconfirmed_write_end_ > size || (is_assignment_unconfirmed_ && assigned_size_ != size);
}

std::optional<uint64_t> KernelSize::GetAwaitedSize() const {
  return is_assignment_awaited_ ? std::optional(assigned_size_) : std::nullopt;
}

void KernelSize::Include(uint64_t size) {
  min_ = std::min(min_, size);
  max_ = std::max(max_, size);
  ++epoch_;
  is_assignment_awaited_ = false;
}

void KernelSize::RaiseMin(uint64_t size) {
  HIVEFS_CHECK(size <= max_, "size {} exceeds the upper bound {}", size, max_);
  min_ = std::max(min_, size);
}

void KernelSize::RecordObservation(uint64_t size) {
  is_assignment_observed_ |= is_assignment_awaited_ && size == assigned_size_ && !Equals(size);
  const uint64_t assigned_size =
      is_assignment_unconfirmed_ && !is_assignment_observed_ ? assigned_size_ : size;
  min_ = std::min({size, assigned_size, GetAwaitedSize().value_or(size)});
  max_ = std::max({size, assigned_size, unconfirmed_write_end_});
  ++epoch_;  // A concurrent observation may be older.
}

void KernelSize::RecordWriteReply(uint64_t end) {
  if (end > min_) Include(end);
  unconfirmed_write_end_ = std::max(unconfirmed_write_end_, end);
}

void KernelSize::RecordAssignment(uint64_t size) {
  Include(size);
  assigned_size_ = size;
  is_assignment_unconfirmed_ = true;
  is_assignment_observed_ = false;
  is_assignment_awaited_ = true;
}

void KernelSize::ConfirmAssignment() {
  is_assignment_unconfirmed_ = false;
  if (!is_assignment_awaited_) return;
  RecordObservation(assigned_size_);
  is_assignment_awaited_ = false;
}

}  // namespace hivefs
