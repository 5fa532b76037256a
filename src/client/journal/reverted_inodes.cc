#include "client/journal/reverted_inodes.h"

#include <algorithm>

namespace hivefs {

RevertedInodes::RevertedInodes(const StoredRevertedInodes& stored)
    : change_count_(stored.change_count),
      inodes_(stored.inodes.begin(), std::ranges::find(stored.inodes, InodeId{})),
      overflow_first_(stored.overflow_first),
      overflow_last_(stored.overflow_last) {}

// Ids grow with time, so the range covers the newest inodes, which have the fewest between them.
StoredRevertedInodes RevertedInodes::Encode() const {
  StoredRevertedInodes stored{change_count_, overflow_first_, overflow_last_};
  auto inode = inodes_.begin();
  for (size_t index = 0; index < stored.inodes.size() && inode != inodes_.end(); ++index) {
    stored.inodes[index] = *inode++;
  }
  if (inode == inodes_.end()) return stored;
  stored.overflow_first = HasOverflow() ? std::min(overflow_first_, *inode) : *inode;
  stored.overflow_last = std::max(overflow_last_, *inodes_.rbegin());
  return stored;
}

bool RevertedInodes::Contains(InodeId inode) const {
  return inodes_.contains(inode) || (overflow_first_ <= inode && inode <= overflow_last_ &&
                                     !erased_overflow_inodes_.contains(inode));
}

void RevertedInodes::Insert(const std::set<InodeId>& inodes) {
  for (const InodeId inode : inodes) {
    if (inode && inodes_.insert(inode).second) ++change_count_;
  }
}

void RevertedInodes::Erase(InodeId inode) {
  change_count_ += inodes_.erase(inode);
  if (Contains(inode)) erased_overflow_inodes_.insert(inode);
}

void RevertedInodes::Clear() {
  if (!inodes_.empty() || HasOverflow()) *this = RevertedInodes({change_count_ + 1});
}

}  // namespace hivefs
