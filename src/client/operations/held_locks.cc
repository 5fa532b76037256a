#include "client/operations/held_locks.h"

#include <algorithm>

namespace hivefs {

bool OverlapsOwnLock(const FileLock& first, const FileLock& second) {
  return first.lock_owner == second.lock_owner && first.is_flock == second.is_flock &&
         first.start <= second.last && second.start <= first.last;
}

void HeldLocks::SetLock(const HeldLock& change) {
  const FileLock& lock = change.lock;
  for (const HeldLock& held : std::exchange(locks_, {})) {
    if (!OverlapsOwnLock(held.lock, lock)) {
      locks_.push_back(held);
      continue;
    }
    if (held.lock.start < lock.start) locks_.emplace_back(held).lock.last = lock.start - 1;
    if (held.lock.last > lock.last) locks_.emplace_back(held).lock.start = lock.last + 1;
  }
  if (lock.type != LockType::kUnlock) locks_.push_back(change);
}

std::vector<FileLock> HeldLocks::ListCurrentTypes(const FileLock& lock) const {
  HeldLocks gaps;
  gaps.locks_.push_back({lock});
  std::vector<FileLock> parts;
  for (const HeldLock& held : locks_) {
    if (!OverlapsOwnLock(held.lock, lock)) continue;
    FileLock part = held.lock;
    part.start = std::max(part.start, lock.start);
    part.last = std::min(part.last, lock.last);
    parts.push_back(part);
    part.type = LockType::kUnlock;
    gaps.SetLock({part});
  }
  for (const HeldLock& gap : gaps.locks_) parts.emplace_back(gap.lock).type = LockType::kUnlock;
  return parts;
}

}  // namespace hivefs
