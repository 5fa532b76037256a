#pragma once

#include <array>
#include <set>

#include "base/ids.h"

namespace hivefs {

// RevertedInodes in a superblock. Unused elements are 0.
struct StoredRevertedInodes {
  uint64_t change_count = 0;
  // The inodes that do not fit into `inodes` are somewhere in this closed range.
  InodeId overflow_first;
  InodeId overflow_last;
  std::array<InodeId, 320> inodes{};
};

// The inodes that have lost changes of this host. Once it has been stored with more inodes than
// fit, it also contains others.
class RevertedInodes {
 public:
  explicit RevertedInodes(const StoredRevertedInodes& stored);
  StoredRevertedInodes Encode() const;
  uint64_t change_count() const { return change_count_; }

  bool Contains(InodeId inode) const;
  // All inodes, unless HasOverflow.
  const std::set<InodeId>& listed_inodes() const { return inodes_; }
  bool HasOverflow() const { return static_cast<bool>(overflow_last_); }

  void Insert(const std::set<InodeId>& inodes);
  void Erase(InodeId inode);
  void Clear();

 private:
  uint64_t change_count_;
  std::set<InodeId> inodes_;
  InodeId overflow_first_;
  InodeId overflow_last_;
  std::set<InodeId> erased_overflow_inodes_;  // Not stored.
};

}  // namespace hivefs
