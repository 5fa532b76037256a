#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/state/tables.h"
#include "protocol/metadata.h"

namespace hivefs::metadata {

// Encoded directory pages, for the many hosts that start one program from the same directories.
class ListingCache {
 public:
  struct Page {
    Buffer encoded_entries;
    bool is_end = false;
    // Tables::GetGroupVersion for the directory and for each listed inode.
    std::map<InodeId, uint64_t> group_versions;
  };

  explicit ListingCache(const Tables& tables) : tables_(tables) {}

  // Returns nullptr if the page is absent or outdated. The pointer is valid until the next call.
  const Page* FindPage(const ReadDirectoryRequest& request) const;
  // `reply` is cacheable, and has a cacheable view of each local inode. The first reply for a
  // version of a page is only noted, because most are not requested again.
  void AddPage(const ReadDirectoryRequest& request, const ReadDirectoryReply& reply);

 private:
  using Key = std::tuple<InodeId, uint64_t, uint32_t>;

  static Key MakePageKey(const ReadDirectoryRequest& request) {
    return {request.directory, request.after_cookie, request.max_count};
  }
  bool IsCurrent(const Page& page) const;

  const Tables& tables_;
  absl::flat_hash_map<Key, Page> pages_;
  uint64_t added_bytes_ = 0;  // Since `pages_` was cleared.
};

}  // namespace hivefs::metadata
