#include "metadata/state/file_locks.h"

#include <cerrno>

namespace hivefs::metadata {
namespace {

constexpr size_t kMaxLockCount = 16384;

using Locks = std::vector<FileLock>;

// Only the locks of `journal` have changed.
void WriteLocks(Tables& tables, InodeId inode, JournalId journal, const Locks& locks) {
  if (locks.empty()) {
    tables.Delete(MakeKey(kLockTag, inode));
  } else {
    tables.Put(MakeKey(kLockTag, inode), locks);
  }
  if (std::ranges::count(locks, journal, &FileLock::journal) == 0) {
    tables.Delete(MakeKey(kLockHolderTag, journal, inode));
  } else {
    tables.Put(MakeKey(kLockHolderTag, journal, inode), std::monostate{});
  }
}

bool HaveSameHolder(const FileLock& left, const FileLock& right) {
  return left.journal == right.journal && left.lock_owner == right.lock_owner &&
         left.is_flock == right.is_flock;
}

}  // namespace

Locks ReadLocks(Tables& tables, InodeId inode) {
  return tables.Find<Locks>(MakeKey(kLockTag, inode)).value_or(Locks());
}

std::optional<FileLock> FindConflictingLock(const Locks& locks, const FileLock& lock) {
  if (lock.type == LockType::kUnlock) return std::nullopt;
  for (const FileLock& held : locks) {
    if (held.is_flock == lock.is_flock && !HaveSameHolder(held, lock) && held.start <= lock.last &&
        lock.start <= held.last &&
        (held.type == LockType::kExclusive || lock.type == LockType::kExclusive)) {
      return held;
    }
  }
  return std::nullopt;
}

Status CheckLock(Tables& tables, InodeId inode, const FileLock& lock) {
  const Locks locks = ReadLocks(tables, inode);
  if (FindConflictingLock(locks, lock)) return Status::FromErrno(EAGAIN);
  if (lock.type != LockType::kUnlock && locks.size() >= kMaxLockCount) {
    return Status::FromErrno(ENOLCK);
  }
  return {};
}

Status CheckReadOnlyRequest(const ExecuteRequest& request) {
  const auto* change = std::get_if<SetLockOperation>(&request.operation);
  if (change == nullptr || change->lock.type == LockType::kExclusive) {
    return Status::FromErrno(EROFS, "a read-only credential permits no change but shared locks");
  }
  return {};
}

void SetLock(Tables& tables, InodeId inode, const FileLock& lock) {
  FileLock merged = lock;
  Locks locks;
  for (const FileLock& held : ReadLocks(tables, inode)) {
    if (!HaveSameHolder(held, lock) || held.start > lock.last + 1 || lock.start > held.last + 1) {
      locks.push_back(held);
    } else if (held.type == lock.type) {
      merged.start = std::min(merged.start, held.start);
      merged.last = std::max(merged.last, held.last);
    } else {
      if (held.start < lock.start) locks.emplace_back(held).last = lock.start - 1;
      if (held.last > lock.last) locks.emplace_back(held).start = lock.last + 1;
    }
  }
  if (lock.type != LockType::kUnlock) locks.push_back(merged);
  WriteLocks(tables, inode, lock.journal, locks);
}

void RemoveJournalLocks(Tables& tables, JournalId journal) {
  for (const InodeId inode : tables.ListInodes(MakeKey(kLockHolderTag, journal))) {
    Locks locks = ReadLocks(tables, inode);
    std::erase_if(locks, [&](const FileLock& lock) { return lock.journal == journal; });
    WriteLocks(tables, inode, journal, locks);
  }
}

void InheritJournalLocks(Tables& tables, JournalId journal) {
  for (const InodeId inode : tables.ListInodes(MakeKey(kLockHolderTag, journal))) {
    Locks locks;
    for (FileLock lock : ReadLocks(tables, inode)) {
      if (lock.journal == journal && lock.type == LockType::kShared) continue;
      if (lock.journal == journal) {
        lock.lock_owner = kInheritedLockOwner;
        lock.pid = 0;
      }
      locks.push_back(lock);
    }
    WriteLocks(tables, inode, journal, locks);
  }
}

std::vector<InodeId> ListInheritedLockInodes(Tables& tables, JournalId journal) {
  std::vector<InodeId> inodes = tables.ListInodes(MakeKey(kLockHolderTag, journal));
  std::erase_if(inodes, [&](InodeId inode) {
    return std::ranges::none_of(ReadLocks(tables, inode), [&](const FileLock& lock) {
      return lock.journal == journal && lock.lock_owner == kInheritedLockOwner;
    });
  });
  return inodes;
}

}  // namespace hivefs::metadata
