#include "client/kernel/kernel_links.h"

#include <absl/hash/hash.h>

namespace hivefs {
namespace {

size_t HashKey(const KernelLinks::EntryKey& key) {
  return absl::HashOf(key.parent.value, key.name);
}

}  // namespace

void KernelLinks::AddEntry(const EntryKey& key, KernelNodeId node) {
  const size_t hash = HashKey(key);
  if (entries_by_node_.emplace(node, hash).second) entries_by_key_.emplace(hash, node);
}

std::vector<KernelNodeId> KernelLinks::ListNodes(const EntryKey& key) const {
  const size_t hash = HashKey(key);
  std::vector<KernelNodeId> nodes;
  for (auto entry = entries_by_key_.lower_bound({hash, {}});
       entry != entries_by_key_.end() && entry->first == hash; ++entry) {
    nodes.push_back(entry->second);
  }
  return nodes;
}

void KernelLinks::RemoveEntry(const EntryKey& key) {
  const size_t hash = HashKey(key);
  for (const KernelNodeId node : ListNodes(key)) {
    entries_by_key_.erase({hash, node});
    entries_by_node_.erase({node, hash});
  }
}

void KernelLinks::MoveEntry(const EntryKey& source, const EntryKey& target, bool is_exchange) {
  const std::vector<KernelNodeId> moved = ListNodes(source);
  const std::vector<KernelNodeId> replaced = ListNodes(target);
  RemoveEntry(source);
  RemoveEntry(target);
  for (const KernelNodeId node : moved) AddEntry(target, node);
  if (!is_exchange) return;
  for (const KernelNodeId node : replaced) AddEntry(source, node);
}

void KernelLinks::RemoveNode(KernelNodeId node) {
  removals_.erase(node);
  for (auto entry = entries_by_node_.lower_bound({node, 0});
       entry != entries_by_node_.end() && entry->first == node;
       entry = entries_by_node_.erase(entry)) {
    entries_by_key_.erase({entry->second, node});
  }
}

void KernelLinks::AddRemoval(KernelNodeId node, std::shared_ptr<const Removal> removal) {
  removals_[node].push_back(std::move(removal));
}

KernelLinks::RemovalState KernelLinks::GetRemovalState(KernelNodeId node) {
  const auto found = removals_.find(node);
  if (found == removals_.end()) return RemovalState::kNone;
  auto& removals = found->second;
  std::erase_if(removals, [](const auto& item) { return item->reply && item->reply->IsApplied(); });
  if (removals.empty()) {
    removals_.erase(found);
    return RemovalState::kNone;
  }
  const bool is_running =
      std::ranges::any_of(removals, [](const auto& item) { return !item->reply; });
  return is_running ? RemovalState::kRunning : RemovalState::kAnswered;
}

}  // namespace hivefs
