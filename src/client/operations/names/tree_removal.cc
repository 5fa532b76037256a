#include "client/operations/names/tree_removal.h"

namespace hivefs {
namespace {

constexpr size_t kMinRunLength = 4;
constexpr size_t kMinUnreadRunLength = 32;
constexpr Duration kMaxRunGap = 200ms;
constexpr size_t kMaxAcquiredFileCount = 256;

}  // namespace

Task<> TreeRemovalDetector::PrepareRemoval(HostInodePointer parent, std::string name) {
  const std::vector<DirectoryEntry> first = ListFirstEntries(*parent, 1);
  const bool is_first = !first.empty() && first.front().name == name;
  if (std::exchange(last_removal_time_, GetTime()) + kMaxRunGap < GetTime() || !is_first) {
    run_start_time_ = GetTime();
    run_length_ = unread_file_count_ = 0;
    has_removed_directory_ = false;
  }
  if (!is_first) co_return;
  ++run_length_;
  const HostInodePointer target = host_.inodes.Find(first.front().inode);
  if (!target) co_return;
  has_removed_directory_ = has_removed_directory_ || target->directory;
  unread_file_count_ =
      target->last_open_time + kMaxRunGap > run_start_time_ ? 0 : unread_file_count_ + 1;
  // A host that only consumes a shared directory's files must not lock that directory if it fails.
  const bool is_tree_removal = (has_removed_directory_ && run_length_ >= kMinRunLength) ||
                               unread_file_count_ >= kMinUnreadRunLength;
  // The program has not listed the directory above the tree.
  const bool is_in_tree =
      !target->directory ||
      (target->IsOwned() && parent->directory->listing_time + kMaxRunGap > run_start_time_);
  const ShardId shard = host_.GetShardOf(parent->id());
  // If this host fails, it blocks only inodes that no other host has ever changed.
  if (!is_tree_removal || !is_in_tree || !ownership_.IsPrivate(*parent) ||
      host_.pipeline->IsPoolFull() || host_.GetShardOf(target->id()) != shard ||
      !ownership_.IsPrivate(*target) || (parent->IsOwned() && target->IsOwned())) {
    co_return;
  }
  std::vector<Task<Status>> acquisitions;
  acquisitions.push_back(ownership_.Acquire(parent));
  for (const DirectoryEntry& entry :
       ListFirstEntries(*parent, std::min(4 * run_length_, kMaxAcquiredFileCount))) {
    if (S_ISDIR(entry.type) || host_.GetShardOf(entry.inode) != shard) continue;
    // Another host's inode is never current.
    if (HostInodePointer inode = reader_.FindCurrentInode(entry.inode);
        inode && ownership_.IsPrivate(*inode)) {
      acquisitions.push_back(ownership_.Acquire(std::move(inode)));
    }
  }
  // After a failure, the removals are requests.
  const Status status = co_await AwaitAllOk(std::move(acquisitions));
  last_removal_time_ = status.ok() ? GetTime() : TimePoint{};
}

// Returns nothing unless the whole listing is cached.
std::vector<DirectoryEntry> TreeRemovalDetector::ListFirstEntries(const HostInode& parent,
                                                                  size_t max_count) {
  if (!reader_.HasCompleteListing(parent)) return {};
  return parent.directory->entries.List(0, max_count).value_or(std::vector<DirectoryEntry>());
}

}  // namespace hivefs
