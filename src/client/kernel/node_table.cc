#include "client/kernel/node_table.h"

#include <algorithm>

#include "base/check.h"

namespace hivefs {

InodeId NodeTable::GetInode(KernelNodeId node) const {
  const auto found = node > kReservedNode ? nodes_.find(node) : nodes_.end();
  return found == nodes_.end() ? InodeId{node.value} : found->second.inode;
}

KernelNodeId NodeTable::GetCurrentNode(InodeId inode) const {
  const auto found = replacements_.find(inode);
  return found == replacements_.end() ? KernelNodeId{inode.value} : found->second.current;
}

KernelNodeId NodeTable::FindTwin(InodeId inode) const {
  const auto found = replacements_.find(inode);
  return found == replacements_.end() ? KernelNodeId{} : found->second.twin;
}

bool NodeTable::IsKnown(InodeId inode) const {
  return replacements_.contains(inode) || nodes_.contains(KernelNodeId{inode.value});
}

KernelNodeId NodeTable::AddLookup(InodeId inode) {
  const KernelNodeId node = GetCurrentNode(inode);
  const auto [entry, is_new] = nodes_.try_emplace(node, Node{inode});
  ++entry->second.lookup_count;
  if (is_new && replacements_.contains(inode)) ++replacements_.at(inode).node_count;
  return node;
}

KernelNodeId NodeTable::AddRetiredLookup(InodeId inode, KernelNodeId node) {
  HIVEFS_CHECK(IsKnown(inode));
  if (!node) {
    node.value = ++last_replacement_.value;
    ++replacements_.try_emplace(inode, Replacement{{inode.value}}).first->second.node_count;
  }
  ++nodes_.try_emplace(node, Node{inode}).first->second.lookup_count;
  return node;
}

KernelNodeId NodeTable::AddTwinLookup(InodeId inode) {
  if (!IsKnown(inode)) replacements_[inode] = {.current = {inode.value}, .node_count = 0};
  const KernelNodeId twin = AddRetiredLookup(inode, FindTwin(inode));
  return replacements_.at(inode).twin = twin;
}

bool NodeTable::RemoveLookups(KernelNodeId node, uint64_t count) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return false;
  uint64_t& lookup_count = found->second.lookup_count;
  lookup_count -= std::min(count, lookup_count);
  if (lookup_count > 0) return false;
  const auto replacement = replacements_.find(found->second.inode);
  if (IsTwin(node)) replacement->second.twin = {};
  if (replacement != replacements_.end() && --replacement->second.node_count == 0) {
    replacements_.erase(replacement);
  }
  nodes_.erase(found);
  return true;
}

void NodeTable::Retire(InodeId inode) {
  if (!nodes_.contains(GetCurrentNode(inode)) && !FindTwin(inode)) return;
  ++last_replacement_.value;
  replacements_[inode].current = last_replacement_;
  replacements_[inode].twin = {};
}

}  // namespace hivefs
