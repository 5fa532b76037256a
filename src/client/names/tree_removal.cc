#include "client/names/tree_removal.h"

namespace hivefs {
namespace {

constexpr size_t kMinRunLength = 4;
constexpr Duration kMaxRunGap = 200ms;
constexpr size_t kMaxAcquiredFileCount = 256;

}  // namespace

Task<> TreeRemovalDetector::PrepareRemoval(HostInodePointer parent, std::string name) {
  const std::vector<DirectoryEntry> first = ListFirstEntries(*parent, 1);
  const bool is_first = !first.empty() && first.front().name == name;
  if (std::exchange(last_removal_time_, GetTime()) + kMaxRunGap < GetTime() || !is_first) {
    run_length_ = 0;
    has_removed_directory_ = false;
  }
  if (!is_first) co_return;
  ++run_length_;
  // A host that only consumes a shared directory's files must not lock that directory if it fails.
  if (S_ISDIR(first.front().type)) {
    has_removed_directory_ = true;
    co_return;
  }
  const HostInodePointer target = host_.inodes.Find(first.front().inode);
  const ShardId shard = host_.GetShardOf(parent->id());
  if (!has_removed_directory_ || run_length_ < kMinRunLength || host_.pipeline->IsPoolFull() ||
      !target || host_.GetShardOf(target->id()) != shard ||
      (parent->IsOwned() && target->IsOwned())) {
    co_return;
  }
  std::vector<Task<Status>> acquisitions;
  acquisitions.push_back(ownership_.Acquire(parent));
  for (const DirectoryEntry& entry :
       ListFirstEntries(*parent, std::min(4 * run_length_, kMaxAcquiredFileCount))) {
    if (S_ISDIR(entry.type) || host_.GetShardOf(entry.inode) != shard) continue;
    // Another host's inode is never current.
    if (HostInodePointer inode = reader_.FindCurrentInode(entry.inode)) {
      acquisitions.push_back(ownership_.Acquire(std::move(inode)));
    }
  }
  // After a failure, the removals are requests.
  if (!(co_await AwaitAllOk(std::move(acquisitions))).ok()) has_removed_directory_ = false;
  last_removal_time_ = GetTime();
}

// Returns nothing unless the whole listing is cached.
std::vector<DirectoryEntry> TreeRemovalDetector::ListFirstEntries(const HostInode& parent,
                                                                  size_t max_count) {
  const HostDirectory& directory = *parent.directory;
  if (!directory.entries.IsComplete() ||
      !(parent.IsOwned() || host_.leases.CheckInterest(directory.interest))) {
    return {};
  }
  return directory.entries.List(0, max_count).value_or(std::vector<DirectoryEntry>());
}

}  // namespace hivefs
