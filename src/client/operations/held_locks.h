#pragma once

#include <vector>

#include "protocol/operations.h"

namespace hivefs {

struct OpenFile;

// The kernel derives a `lock_owner` from an address, which it reuses once the process or the open
// file has ended. That can precede their unlock, which therefore selects its locks by these fields.
struct HeldLock {
  FileLock lock;
  const OpenFile* file = nullptr;  // The handle that took it, or nullptr after a restart.
  uint64_t grant_number = 0;       // Increases within a mount.
};

// True if the locks have the same holder and a common byte.
bool OverlapsOwnLock(const FileLock& first, const FileLock& second);

// The locks on one inode that this host has confirmed to applications. Performs no I/O.
class HeldLocks {
 public:
  // Replaces the overlapping parts of the holder's locks, or removes them for kUnlock.
  void SetLock(const HeldLock& change);
  // Divides the range of `lock` into parts, each with the type that its holder now has there.
  std::vector<FileLock> ListCurrentTypes(const FileLock& lock) const;
  const std::vector<HeldLock>& locks() const { return locks_; }

 private:
  std::vector<HeldLock> locks_;
};

}  // namespace hivefs
