#pragma once

// A file's extents, inline or in pages. Each extent is one reference to its chunk. The functions
// that change a map update the given inode, which the caller then stores.

#include <span>

#include "metadata/state/tables.h"

namespace hivefs::metadata {

// A hole with more pages is detached.
inline constexpr size_t kMaxRemovedPageCount = 256;

// Builds the reply to a GetExtentsRequest from the inode and its pages, in file order.
class ExtentCollector {
 public:
  ExtentCollector(const Inode& inode, uint64_t offset, size_t max_count);

  // Returns false if the reply is complete.
  bool AddPage(const ExtentPage& page);
  GetExtentsReply TakeReply() { return std::move(reply_); }

 private:
  bool AddExtent(const Extent& extent);

  const uint64_t offset_;
  const size_t max_count_;
  GetExtentsReply reply_;
};

// Returns the key ranges [first, second) of the pages of `inode` that end after `offset`.
std::vector<std::pair<std::string, std::string>> ListPageKeyRanges(const Inode& inode,
                                                                   uint64_t offset);

GetExtentsReply ReadExtents(Tables& tables, const Inode& inode, uint64_t offset, size_t max_count);

// Counts the pages that a change of [begin, end) reads. It stops above kMaxRemovedPageCount.
size_t CountPages(Tables& tables, const Inode& inode, uint64_t begin, uint64_t end);

// The pages of a long hole are only detached, which bounds the work of one command. If they and the
// remaining pages are both too many to count, mapped_bytes includes them until their removal, and a
// row of kOvercountTag says so.
void ReplaceExtents(Tables& tables, Inode& inode, const RangeUpdate& update);
// Has the effect of one call for each of `updates`, in order.
void ReplaceExtents(Tables& tables, Inode& inode, std::span<const RangeUpdate> updates);

// Removes everything from `size` on.
void TruncateExtents(Tables& tables, Inode& inode, uint64_t size);

// Removes a bounded number of detached pages.
void RemoveDetachedPages(Tables& tables);

}  // namespace hivefs::metadata
