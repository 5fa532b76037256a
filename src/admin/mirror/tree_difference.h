#pragma once

#include "admin/mirror/pool_tree.h"
#include "protocol/chunk.h"

namespace hivefs {

// The value that inode `id` must get. It has id 0 if the inode must be absent.
struct ExpectedInode {
  InodeId id;
  Inode value;
};

struct FileChunk {
  InodeId inode;
  ChunkDescriptor descriptor;
};

// A bounded part of a difference, all for one metadata shard.
struct InodeImports {
  std::vector<ImportedInode> inodes;
  // The chunks of the ranges of `inodes`. See also TreeDifference::lists_equal_chunks.
  std::vector<FileChunk> chunks;
};

// Finds the inodes in which the tree `actual` differs from `expected`, of another pool or the same.
struct TreeDifference {
  // Returns the values of some of the given inodes, with the file maps of `expected`. The other
  // inodes are not compared.
  using InodeResolver =
      std::function<Task<Result<std::vector<ExpectedInode>>>(std::vector<InodeId>)>;
  // Gets the parts of one inode in order. Calls for different inodes run concurrently.
  using ImportVisitor = std::function<Task<Status>(InodeImports)>;

  PoolTree expected;
  PoolTree actual;
  ImportVisitor visitor;
  bool lists_equal_chunks = false;  // Also visits the chunks of the extents that both trees have.

  // Visits the changes that give each of `ids` in `actual` the value that `resolver` returns.
  Task<Status> VisitImports(std::vector<InodeId> ids, InodeResolver resolver) const;
};

}  // namespace hivefs
