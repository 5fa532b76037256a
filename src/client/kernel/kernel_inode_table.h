#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"

namespace hivefs {

// The kernel's key of one of its inodes. Two nodes share no attributes, pages or locks.
using KernelNodeId = Id<struct KernelNodeIdTag>;

// The nodes that the kernel may have. An inode's node id is its inode number, unless that node is
// retired. Replies never name a retired node, so a new lookup replaces the kernel's entry for it.
class KernelInodeTable {
 public:
  // No inode number and no id from this table has this value.
  static constexpr KernelNodeId kReservedNode{uint64_t{1} << 63};

  // Precedes the first replacement of a node. See SessionContext::skipped_node_id_count.
  void SkipNodeIds(uint64_t count) { last_replacement_.value += count; }

  InodeId GetInode(KernelNodeId node) const;
  // Returns the node that a reply must name for `inode`.
  KernelNodeId GetCurrentNode(InodeId inode) const;
  bool IsRetired(KernelNodeId node) const { return GetCurrentNode(GetInode(node)) != node; }
  // True if the kernel may have any node of `inode`, which is not the root.
  bool IsKnown(InodeId inode) const;

  // For each entry of a reply. Returns the current node.
  KernelNodeId AddLookup(InodeId inode);
  // The same for a directory below a retired one. `node` is a retired node, or 0 for a new one.
  KernelNodeId AddRetiredLookup(InodeId inode, KernelNodeId node);
  // For FORGET. Returns true if the kernel no longer has `node`.
  bool RemoveLookups(KernelNodeId node, uint64_t count);
  // Retires the current node of `inode`, if the kernel may have that node.
  void Retire(InodeId inode);

 private:
  struct Node {
    InodeId inode;
    uint64_t lookup_count = 0;
  };
  struct Replacement {
    KernelNodeId current;
    size_t node_count = 1;  // Of the inode, in nodes_.
  };

  absl::flat_hash_map<KernelNodeId, Node> nodes_;
  absl::flat_hash_map<InodeId, Replacement> replacements_;
  KernelNodeId last_replacement_ = kReservedNode;
};

}  // namespace hivefs
