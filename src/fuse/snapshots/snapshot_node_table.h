#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>

#include "client/kernel/kernel_inode_table.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

// One inode of one snapshot, or without a snapshot, the directory that lists those of a project.
struct SnapshotInode {
  SnapshotId snapshot;
  uint32_t index = 0;  // See SnapshotInfo. It is 0 in a mount of one snapshot.
  InodeId inode;
  // The project whose list leads to this node, and the live node that has the list. The kernel
  // permits only one path to a directory's node. But a snapshot of the pool is in several lists,
  // and a project's root can have several nodes after another host has moved it.
  ProjectId list_project;
  KernelNodeId list_parent;
};

// The kernel's nodes in snapshots. Their ids are never reused, and differ from those of the live
// filesystem.
class SnapshotNodeTable {
 public:
  static constexpr KernelNodeId kRootNode{1};

  struct Node {
    SnapshotInode location;
    uint64_t lookup_count = 0;
  };

  explicit SnapshotNodeTable(uint64_t skipped_id_count = 0)
      : last_node_{kFirstTableNode + skipped_id_count} {}

  static bool IsSnapshotNode(KernelNodeId node) { return node.value >= kFirstTableNode; }
  // Returns nullopt unless `node` is a list.
  std::optional<ProjectId> FindListProject(KernelNodeId node) {
    const Node* found = FindNode(node);
    if (found == nullptr || found->location.snapshot.number) return std::nullopt;
    return found->location.list_project;
  }

  // Returns nullptr for an unknown node. The pointer is valid until the table changes.
  Node* FindNode(KernelNodeId node) {
    const auto found = nodes_.find(node);
    return found != nodes_.end() ? &found->second : nullptr;
  }

  // For a mount of one snapshot. The kernel never looks its root up.
  void SetRoot(const SnapshotInode& location) { nodes_[kRootNode] = {location, UINT64_MAX}; }

  KernelNodeId AddLookup(const SnapshotInode& location) {
    KernelNodeId& node = node_ids_[MakeNodeKey(location)];
    if (!node) node.value = ++last_node_.value;
    ++nodes_.try_emplace(node, Node{location}).first->second.lookup_count;
    return node;
  }

  void RemoveLookups(KernelNodeId node, uint64_t count) {
    Node* found = FindNode(node);
    if (found == nullptr) return;
    found->lookup_count -= std::min(count, found->lookup_count);
    if (found->lookup_count > 0) return;
    node_ids_.erase(MakeNodeKey(found->location));
    nodes_.erase(node);
  }

  // The roots in which the last lookup of the list's name has found no real entry.
  absl::flat_hash_set<InodeId> roots_with_list;

 private:
  using NodeKey = std::tuple<SnapshotId, InodeId, ProjectId, KernelNodeId>;

  static constexpr uint64_t kFirstTableNode = uint64_t{7} << 61;

  static NodeKey MakeNodeKey(const SnapshotInode& location) {
    return {location.snapshot, location.inode, location.list_project, location.list_parent};
  }

  absl::flat_hash_map<KernelNodeId, Node> nodes_;
  absl::flat_hash_map<NodeKey, KernelNodeId> node_ids_;
  KernelNodeId last_node_;
};

}  // namespace hivefs
