#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <span>

#include "protocol/snapshot_reads.h"

namespace hivefs {

using SnapshotInodeKey = std::pair<SnapshotId, InodeId>;

struct SnapshotEntry {
  std::string name;
  InodeId inode;
  uint32_t type = 0;  // The S_IFMT bits.
  uint64_t cookie = 0;
  std::shared_ptr<const Inode> state;  // nullptr if the listing has omitted it.
};

// All entries of a directory from after one cookie up to another.
struct SnapshotPage {
  std::vector<SnapshotEntry> entries;
  bool is_end = false;  // Otherwise `entries` is not empty.

  std::span<const SnapshotEntry> GetEntriesAfter(uint64_t cookie) const {
    return {std::ranges::upper_bound(entries, cookie, {}, &SnapshotEntry::cookie), entries.end()};
  }
};

// Keeps the values that were used last, in two generations.
template <typename Value>
class RecentInodeMap {
 public:
  explicit RecentInodeMap(uint64_t capacity_bytes) : generation_bytes_(capacity_bytes / 2) {}

  std::shared_ptr<Value> Find(const SnapshotInodeKey& key) {
    if (const auto found = current_.find(key); found != current_.end()) return found->second.value;
    auto old = previous_.extract(key);
    if (!old) return nullptr;
    Insert(key, old.mapped().value, old.mapped().byte_count);
    return std::move(old.mapped().value);
  }
  void Insert(const SnapshotInodeKey& key, std::shared_ptr<Value> value, uint64_t byte_count) {
    if (current_bytes_ >= generation_bytes_) StartGeneration();
    if (current_.try_emplace(key, std::move(value), byte_count).second)
      current_bytes_ += byte_count;
  }
  // Drops the values that have not been used since the last call.
  void StartGeneration() {
    previous_ = std::exchange(current_, {});
    current_bytes_ = 0;
  }
  bool IsEmpty() const { return current_.empty() && previous_.empty(); }

 private:
  struct Item {
    std::shared_ptr<Value> value;
    uint64_t byte_count = 0;
  };

  const uint64_t generation_bytes_;
  uint64_t current_bytes_ = 0;
  absl::flat_hash_map<SnapshotInodeKey, Item> current_;
  absl::flat_hash_map<SnapshotInodeKey, Item> previous_;
};

// A host's inodes and directory pages of snapshots. They never change, so only a lack of memory
// removes them. This class does no I/O.
class SnapshotCache {
 public:
  using InodePointer = std::shared_ptr<const Inode>;
  using PagePointer = std::shared_ptr<const SnapshotPage>;

  explicit SnapshotCache(uint64_t capacity_bytes)
      : max_page_bytes_(capacity_bytes / 2), inodes_(capacity_bytes / 2) {}

  InodePointer FindInode(const SnapshotInodeKey& key) { return inodes_.Find(key); }
  InodePointer AddInode(SnapshotId snapshot, Inode inode);
  // Keeps `inode`, of a cached page, findable by its number.
  void RetainInode(SnapshotId snapshot, InodePointer inode);
  // Returns a page that has the first entry after `cookie`, or shows that there is none.
  PagePointer FindPage(const SnapshotInodeKey& directory, uint64_t cookie) const;
  PagePointer AddPage(const SnapshotInodeKey& directory, uint64_t after_cookie,
                      ReadSnapshotDirectoryReply reply);

 private:
  using PageKey = std::pair<SnapshotInodeKey, uint64_t>;

  const uint64_t max_page_bytes_;
  RecentInodeMap<const Inode> inodes_;
  absl::btree_map<PageKey, PagePointer> pages_;
  std::deque<std::pair<PageKey, uint64_t>> page_queue_;  // With the size of each, oldest first.
  uint64_t page_bytes_ = 0;
};

}  // namespace hivefs
