#include "client/kernel/kernel_inode_table.h"

#include <algorithm>

#include "base/check.h"

namespace hivefs {

InodeId KernelInodeTable::GetInode(KernelNodeId node) const {
  const auto found = node > kReservedNode ? nodes_.find(node) : nodes_.end();
  return found == nodes_.end() ? InodeId{node.value} : found->second.inode;
}

KernelNodeId KernelInodeTable::GetCurrentNode(InodeId inode) const {
  const auto found = replacements_.find(inode);
  return found == replacements_.end() ? KernelNodeId{inode.value} : found->second.current;
}

bool KernelInodeTable::IsKnown(InodeId inode) const {
  return replacements_.contains(inode) || nodes_.contains(KernelNodeId{inode.value});
}

KernelNodeId KernelInodeTable::AddLookup(InodeId inode) {
  const KernelNodeId node = GetCurrentNode(inode);
  const auto [entry, is_new] = nodes_.try_emplace(node, Node{inode});
  ++entry->second.lookup_count;
  if (is_new && replacements_.contains(inode)) ++replacements_.at(inode).node_count;
  return node;
}

KernelNodeId KernelInodeTable::AddRetiredLookup(InodeId inode, KernelNodeId node) {
  HIVEFS_CHECK(IsKnown(inode));
  if (!node) {
    node.value = ++last_replacement_.value;
    ++replacements_.try_emplace(inode, Replacement{{inode.value}}).first->second.node_count;
  }
  ++nodes_.try_emplace(node, Node{inode}).first->second.lookup_count;
  return node;
}

bool KernelInodeTable::RemoveLookups(KernelNodeId node, uint64_t count) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return false;
  uint64_t& lookup_count = found->second.lookup_count;
  lookup_count -= std::min(count, lookup_count);
  if (lookup_count > 0) return false;
  const auto replacement = replacements_.find(found->second.inode);
  if (replacement != replacements_.end() && --replacement->second.node_count == 0) {
    replacements_.erase(replacement);
  }
  nodes_.erase(found);
  return true;
}

void KernelInodeTable::Retire(InodeId inode) {
  if (!nodes_.contains(GetCurrentNode(inode))) return;
  ++last_replacement_.value;
  replacements_[inode].current = last_replacement_;
}

}  // namespace hivefs
