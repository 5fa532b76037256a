#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>
#include <vector>

#include "protocol/metadata.h"

namespace hivefs {

// What a name refers to. The inode is 0 if the name is absent.
struct EntryTarget {
  InodeId inode;
  uint32_t type = 0;  // The S_IFMT bits.
};

// The known part of one directory: a complete prefix of its listing, and single names beyond it.
class DirectoryCache {
 public:
  // Returns nullopt if `name` is unknown.
  std::optional<EntryTarget> Find(const std::string& name) const;
  // True if another name has the cookie of `name`, which the hive therefore refuses.
  bool HasCollision(const std::string& name) const;
  void Put(const std::string& name, EntryTarget target);
  // Stores a page that was read after `after_cookie`.
  void PutPage(uint64_t after_cookie, const ReadDirectoryReply& page);
  // Returns up to `max_count` entries, none at the end, or nullopt if the next one is unknown.
  std::optional<std::vector<DirectoryEntry>> List(uint64_t after_cookie, size_t max_count) const;

  void MarkComplete() { complete_cookie_ = UINT64_MAX; }
  bool IsComplete() const { return complete_cookie_ == UINT64_MAX; }
  bool IsKnownEmpty() const { return IsComplete() && entries_.empty(); }
  // All entries up to this cookie are known.
  uint64_t complete_cookie() const { return complete_cookie_; }
  uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Entry {
    std::string name;
    EntryTarget target;
  };

  void Put(uint64_t cookie, const std::string& name, EntryTarget target);

  absl::btree_map<uint64_t, Entry> entries_;  // By cookie.
  uint64_t complete_cookie_ = 0;
  uint64_t memory_bytes_ = 0;
};

}  // namespace hivefs
