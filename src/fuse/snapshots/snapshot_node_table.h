#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/kernel/kernel_inode_table.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

// One inode of one snapshot.
struct SnapshotInode {
  SnapshotId snapshot;
  uint32_t index = 0;  // See SnapshotInfo. It is 0 in a mount of one snapshot.
  InodeId inode;
};

// The kernel's nodes in snapshots. Their ids are never reused, and differ from those of the live
// filesystem.
class SnapshotNodeTable {
 public:
  // The directory that lists the snapshots. It has no entry in this table.
  static constexpr KernelNodeId kListNode{uint64_t{3} << 62};

  static constexpr KernelNodeId kRootNode{1};

  struct Node {
    SnapshotInode location;
    uint64_t lookup_count = 0;
  };

  static bool IsSnapshotNode(KernelNodeId node) { return node >= kListNode; }

  // Returns nullptr for an unknown node. The pointer is valid until the table changes.
  Node* FindNode(KernelNodeId node) {
    const auto found = nodes_.find(node);
    return found != nodes_.end() ? &found->second : nullptr;
  }

  // For a mount of one snapshot. The kernel never looks its root up.
  void SetRoot(const SnapshotInode& location) { nodes_[kRootNode] = {location, UINT64_MAX}; }

  KernelNodeId AddLookup(const SnapshotInode& location) {
    KernelNodeId& node = node_ids_[{location.snapshot, location.inode}];
    if (!node) node.value = ++last_node_.value;
    ++nodes_.try_emplace(node, Node{location}).first->second.lookup_count;
    return node;
  }

  void RemoveLookups(KernelNodeId node, uint64_t count) {
    Node* found = FindNode(node);
    if (found == nullptr) return;
    found->lookup_count -= std::min(count, found->lookup_count);
    if (found->lookup_count > 0) return;
    node_ids_.erase({found->location.snapshot, found->location.inode});
    nodes_.erase(node);
  }

  // The last lookup of the list's name in the root has found no real entry.
  bool shows_list = false;

 private:
  absl::flat_hash_map<KernelNodeId, Node> nodes_;
  absl::flat_hash_map<std::pair<SnapshotId, InodeId>, KernelNodeId> node_ids_;
  KernelNodeId last_node_ = kListNode;
};

}  // namespace hivefs
