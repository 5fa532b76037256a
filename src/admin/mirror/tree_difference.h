#pragma once

#include <absl/container/flat_hash_map.h>

#include "admin/mirror/pool_tree.h"

namespace hivefs {

// Finds the inodes in which the tree `actual` differs from `expected`, of another pool or the same.
//
// A snapshot that lacks a host has the inodes of that host's incomplete files, but not their
// entries, and the root of an omitted project has an entry but no inode. So the links decide which
// inodes exist: those of `base`, with the recorded changes.
class TreeDifference {
 public:
  // Gets, in order, changes that are all for one shard of `actual`. Calls run concurrently, but not
  // for one inode.
  using ImportVisitor = std::function<Task<Status>(std::vector<ImportedInode>)>;

  TreeDifference(PoolTree expected, PoolTree actual, PoolTree base)
      : expected_(expected), actual_(actual), base_(base) {}

  // `rows` lead from `base` towards `expected`.
  void AddChanges(const ChangedRows& rows);
  // Adds an inode that has the same links in `base` and `expected`.
  void AddInode(InodeId inode) { link_changes_.try_emplace(inode); }
  // Visits the changes that make each added inode of `actual` equal to that of `expected`.
  Task<Status> VisitImports(ImportVisitor visitor);

 private:
  Task<Status> CompareInodes(std::vector<InodeId> ids, const ImportVisitor& visitor);
  // Returns the inode as the links define it, without ranges.
  Result<ImportedInode> MakeImport(InodeId id, const Inode& expected, const Inode& base) const;
  // Compares the next part of a file map, and advances `offset` past it.
  Task<Result<std::vector<RangeUpdate>>> CompareExtents(const Inode& expected, const Inode& actual,
                                                        uint64_t& offset);

  const PoolTree expected_;
  const PoolTree actual_;
  const PoolTree base_;
  absl::flat_hash_map<InodeId, int64_t> link_changes_;
  absl::flat_hash_map<InodeId, std::pair<InodeId, std::string>> added_directories_;
};

}  // namespace hivefs
