#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <set>
#include <vector>

#include "async/notifier.h"
#include "async/semaphore.h"
#include "client/content/file_content.h"
#include "client/inodes/directory_cache.h"
#include "client/inodes/lease_cache.h"

namespace hivefs {

struct HostInode;
// A copy of this pointer keeps the inode in the cache.
using HostInodePointer = std::shared_ptr<HostInode>;

// The content_version of a cached state that includes lost changes.
inline constexpr uint64_t kLostContentVersion = UINT64_MAX;

enum class OwnershipState : uint8_t {
  kUnowned,
  kOwned,
  kDraining,   // Still owned, but no new change may start.
  kReleasing,  // The release was sent, so another host may already own the inode.
};

// One open file description.
struct OpenFile {
  HostInodePointer inode;
  bool is_writable = false;
  bool is_synchronous = false;   // It has O_SYNC or O_DSYNC.
  bool expects_flush = false;    // It is writable, and none of its descriptors was closed yet.
  bool holds_ownership = false;  // It keeps the host from releasing the inode.
  bool only_appends = false;     // It has O_WRONLY and O_APPEND, and has written nowhere else.
  bool uses_locks = false;
  bool is_stale = false;  // The host has lost the ownership or the locks that it relied on.
  bool has_had_lock_conflict = false;
  // It has O_RDWR, and its project was below the size limit at the open. No store to a mapping can
  // be refused, so the file's writebacks may exceed the quota while this handle exists.
  bool exempts_writebacks = false;
  // Until then it yields to no appender, so that the position after its first write is exact.
  TimePoint first_append_deadline;
  std::unique_ptr<Semaphore> append_mutex;  // Created by the first append.
  // Set once another host has rewritten a running program. Only that version's cached map is valid.
  std::shared_ptr<FileContent> old_content;
  uint64_t old_content_version = 0;

  Status CheckNotStale() const {
    return is_stale ? Status::FromErrno(EIO, "the file's ownership or locks are lost") : Status();
  }
};

struct OwnedName {
  InodeId parent;
  std::string name;
};

struct HostDirectory {
  struct RecentLookup {
    std::string name;
    EntryTarget target;
    TimePoint expiry;
  };

  // Current while the directory is owned, or under `interest`.
  DirectoryCache entries;
  LeaseCache::InterestPointer interest;
  // Files that this host has created and still owns. Their names change only after a recall.
  absl::flat_hash_map<std::string, InodeId> owned_names;
  // The latest uncacheable lookups. The kernel looks up each name just before it changes it.
  std::vector<RecentLookup> recent_lookups;
  uint32_t miss_count = 0;
  bool is_prefetching = false;
  uint32_t first_open_count = 0;  // Of its files.
  uint64_t content_prefetch_cookie = 0;
  uint64_t subdirectory_prefetch_cookie = 0;
  TimePoint listing_time;             // When an application last began to list it.
  TimePoint next_acquire_ahead_time;  // Until then, another host may look at it again.
  bool was_file_opened = false;

  std::optional<EntryTarget> FindRecentLookup(const std::string& name) const {
    const auto found = std::ranges::find(recent_lookups, name, &RecentLookup::name);
    if (found == recent_lookups.end() || found->expiry < GetTime()) return std::nullopt;
    return found->target;
  }
};

// What a host knows about one inode.
struct HostInode {
  // The newest known state; of an owned inode, with all local changes except the file map.
  Inode state;
  TimePoint state_time;  // When the host got that version.
  // The host has closed and released the file, and `state` may lack the version of its own commits.
  bool has_unversioned_changes = false;
  LeaseCache::InterestPointer interest;
  LeaseCache::InterestPointer permission_interest;  // The narrow interest of a directory.
  std::unique_ptr<HostDirectory> directory;         // Set if it is a directory.
  std::shared_ptr<FileContent> content;             // Set while a regular file is open or owned.
  std::vector<OpenFile*> handles;
  Notifier changed;  // The ownership, handles, locks or prefetch.

  OwnershipState ownership = OwnershipState::kUnowned;
  bool is_in_transition = false;   // See OwnershipManager::Transition.
  bool is_acquired_ahead = false;  // See OwnershipPrefetcher.
  uint32_t pin_count = 0;          // Changes in progress that need the ownership to stay.
  bool has_locks = false;
  std::unique_ptr<OwnedName> owned_name;  // Its key in HostDirectory::owned_names.
  TimePoint last_change_time;
  TimePoint next_acquire_time;  // Until then, the host that has asked for it goes first.
  // Until then, or until the release, an appender's open waits for another host's turn.
  TimePoint append_yield_deadline;
  TimePoint first_declined_append_time = kNoDeadline;  // In this ownership.
  TimePoint last_lookup_time;
  TimePoint last_open_time;
  TimePoint early_rename_deadline;  // Set by its creation, and cleared by a drain or rename.
  uint64_t release_tick = 0;        // The reply to an earlier request may lack local changes.
  uint64_t linked_tick = 0;         // The inode still had a name after this tick.
  bool is_unreported = false;       // The host has certainly not reported it as a closed orphan.
  Sequence last_name_sequence;      // Of the last namespace record of this ownership.

  std::list<InodeId>::iterator lru_position;
  uint64_t charged_bytes = 0;

  InodeId id() const { return state.id; }
  bool IsOwned() const {
    return ownership == OwnershipState::kOwned || ownership == OwnershipState::kDraining;
  }
  void MarkHandlesStale() const {
    for (OpenFile* handle : handles) handle->is_stale = true;
  }
  void DropInterests() { interest = permission_interest = nullptr; }
  bool AcceptsRecords() const { return ownership == OwnershipState::kOwned; }
  bool HasWritableHandle() const { return std::ranges::any_of(handles, &OpenFile::is_writable); }
};

// Keeps the host from starting to release an owned inode while it exists.
class OwnershipPin {
 public:
  explicit OwnershipPin(HostInode& inode) : inode_(inode) { ++inode_.pin_count; }
  OwnershipPin(const OwnershipPin&) = delete;
  OwnershipPin& operator=(const OwnershipPin&) = delete;
  ~OwnershipPin() { --inode_.pin_count; }

 private:
  HostInode& inode_;
};

}  // namespace hivefs
