#include "client/operations/ownership_prefetcher.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr size_t kMinRunLength = 8;
// It includes the last change, which takes ten round trips if it replaces a file by requests.
constexpr Duration kMaxRunGap = 500ms;
// If a program skips most files, the host acquires at most this many in vain for each change.
constexpr size_t kCreditPerChange = 2;
constexpr size_t kMaxCredit = 256;
// A search for the next files reads all entries, so a large directory needs more credit.
constexpr uint64_t kEntryBytesPerCredit = 8 * kKiB;

bool IsBefore(size_t order, const DirectoryEntry& left, const DirectoryEntry& right) {
  if (order == 0) return left.cookie < right.cookie;
  return order == 1 ? left.name < right.name : left.inode < right.inode;
}

}  // namespace

void OwnershipPrefetcher::Run::AddChange() {
  if (std::exchange(last_time, GetTime()) + kMaxRunGap < GetTime()) length = 0;
  ++length;
}

bool OwnershipPrefetcher::Run::IsActive() const {
  return length >= kMinRunLength && GetTime() <= last_time + kMaxRunGap;
}

Task<> OwnershipPrefetcher::PrepareCreation(HostInodePointer parent) {
  if (!ownership_.IsPrivate(*parent)) co_return;
  creations_.AddChange();
  if (!creations_.IsActive() || !co_await PrepareDirectory(parent)) co_return;
  std::vector<HostInodePointer> inodes = ListNextFiles(*parent);
  inodes.push_back(std::move(parent));
  co_await AcquireInodes(std::move(inodes));
}

// A request would wait for the commit of the directory's records, so `file` needs no run.
Task<> OwnershipPrefetcher::PrepareRemoval(HostInodePointer parent, HostInodePointer file,
                                           std::string name) {
  if (!ownership_.IsPrivate(*file)) co_return;
  if (!parent->is_acquired_ahead) {
    if (!creations_.IsActive() || !co_await PrepareDirectory(parent)) co_return;
  }
  RecordFileChange(*parent, {.name = std::move(name), .inode = file->id()});
  if (file->IsOwned() && parent->IsOwned()) co_return;
  std::vector<HostInodePointer> inodes = ListNextFiles(*parent);
  inodes.insert(inodes.end(), {std::move(file), std::move(parent)});
  co_await AcquireInodes(std::move(inodes));
}

// The change of a directory follows or precedes those of its files.
Task<> OwnershipPrefetcher::PrepareAttributeChange(HostInodePointer file) {
  const HostInodePointer parent = inodes_.Find(file->state.parent);
  if (file->directory || !file->handles.empty() || !parent || !parent->directory ||
      (file->IsOwned() ? !file->is_acquired_ahead : !ownership_.IsPrivate(*file))) {
    co_return;
  }
  RecordFileChange(*parent, {.name = file->state.name, .inode = file->id()});
  if (file->IsOwned() || !MayListNextFiles(*parent)) co_return;
  std::vector<HostInodePointer> inodes = ListNextFiles(*parent);
  inodes.push_back(std::move(file));
  InodeLocks::Guard guard(name_locks_);
  if (MayAcquireDirectory(*parent) && guard.TryAddInodes({parent->id()})) inodes.push_back(parent);
  co_await AcquireInodes(std::move(inodes));
}

bool OwnershipPrefetcher::MayAcquireDirectory(const HostInode& directory) const {
  return !directory.IsOwned() && ownership_.IsPrivate(directory) &&
         GetTime() >= directory.directory->next_acquire_ahead_time;
}

Task<bool> OwnershipPrefetcher::PrepareDirectory(HostInodePointer directory) {
  if (!MayAcquireDirectory(*directory)) co_return false;
  if (!reader_.HasCompleteListing(*directory) &&
      (co_await reader_.GetInode(directory->id())).ok()) {
    co_await reader_.PrefetchFirstPage(directory, kMaxReplyEntryCount);
  }
  co_return MayAcquireDirectory(*directory) && reader_.HasCompleteListing(*directory);
}

void OwnershipPrefetcher::RecordFileChange(const HostInode& parent, DirectoryEntry entry) {
  if (entry.inode == last_entry_.inode) return;
  entry.cookie = GetEntryCookie(entry.name);
  file_changes_.AddChange();
  if (file_changes_.length == 1) {
    violated_orders_.reset();
    credit_ = 0;
  } else if (parent.id() == last_parent_) {
    for (size_t order = 0; order < kOrderCount; ++order) {
      if (IsBefore(order, entry, last_entry_)) violated_orders_.set(order);
    }
  }
  credit_ = std::min(credit_ + kCreditPerChange, kMaxCredit);
  last_parent_ = parent.id();
  last_entry_ = std::move(entry);
}

bool OwnershipPrefetcher::MayListNextFiles(const HostInode& parent) {
  const uint64_t min_credit = parent.directory->entries.memory_bytes() / kEntryBytesPerCredit;
  return file_changes_.IsActive() && reader_.HasCompleteListing(parent) &&
         credit_ >= std::min<uint64_t>(min_credit, kMaxCredit);
}

// Without an order, as for an archive, any file may be the next.
std::vector<HostInodePointer> OwnershipPrefetcher::ListNextFiles(const HostInode& parent) {
  if (!MayListNextFiles(parent)) return {};
  size_t order = 0;
  while (order < kOrderCount && violated_orders_.test(order)) ++order;
  std::vector<DirectoryEntry> entries =
      parent.directory->entries.List(0, SIZE_MAX).value_or(std::vector<DirectoryEntry>());
  std::erase_if(entries, [&](const DirectoryEntry& entry) {
    return S_ISDIR(entry.type) || entry.inode == last_entry_.inode ||
           (order < kOrderCount && parent.id() == last_parent_ &&
            IsBefore(order, entry, last_entry_));
  });
  std::ranges::sort(entries, std::bind_front(IsBefore, order));
  std::vector<HostInodePointer> files;
  for (const DirectoryEntry& entry : entries) {
    if (files.size() == credit_) break;
    // Another host's inode is never current.
    HostInodePointer file = reader_.FindCurrentInode(entry.inode);
    if (file && !file->IsOwned() && file->handles.empty() && ownership_.IsPrivate(*file)) {
      files.push_back(std::move(file));
    }
  }
  credit_ -= files.size();
  return files;
}

// After a failure, the changes are requests until a new run has begun.
Task<> OwnershipPrefetcher::AcquireInodes(std::vector<HostInodePointer> inodes) {
  const auto acquire = [this](HostInodePointer inode) -> Task<Status> {
    HIVEFS_CO_TRY(co_await ownership_.Acquire(inode));
    inode->is_acquired_ahead = true;
    co_return Status();
  };
  std::vector<Task<Status>> acquisitions;
  acquisitions.reserve(inodes.size());
  for (HostInodePointer& inode : inodes) acquisitions.push_back(acquire(std::move(inode)));
  const bool is_acquired = (co_await AwaitAllOk(std::move(acquisitions))).ok();
  if (!is_acquired) creations_ = file_changes_ = {};
}

}  // namespace hivefs
