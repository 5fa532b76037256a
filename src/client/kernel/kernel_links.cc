#include "client/kernel/kernel_links.h"

#include <absl/hash/hash.h>

namespace hivefs {
namespace {

constexpr size_t kMaxExcludedThreadCount = 256;

size_t HashKey(const KernelLinks::EntryKey& key) {
  return absl::HashOf(key.parent.value, key.name);
}

}  // namespace

void KernelLinks::AddEntry(const EntryKey& key, KernelNodeId node) {
  const size_t hash = HashKey(key);
  if (entries_by_node_.try_emplace({node, hash}, key).second) {
    entries_by_key_.emplace(hash, node);
    nameless_nodes_.erase(node);
  }
  excluded_threads_.erase({node, hash});
}

void KernelLinks::RecordLookup(pid_t thread, const EntryKey& key, KernelNodeId node) {
  for (const KernelNodeId other_node : ListNodes(key)) {
    if (other_node == node) continue;
    std::vector<pid_t>& threads = excluded_threads_[{other_node, HashKey(key)}];
    std::erase(threads, thread);
    if (threads.size() == kMaxExcludedThreadCount) threads.erase(threads.begin());
    threads.push_back(thread);
  }
}

std::vector<KernelNodeId> KernelLinks::ListNodes(const EntryKey& key,
                                                 std::optional<pid_t> thread) const {
  const size_t hash = HashKey(key);
  std::vector<KernelNodeId> nodes;
  for (auto entry = entries_by_key_.lower_bound({hash, {}});
       entry != entries_by_key_.end() && entry->first == hash; ++entry) {
    const auto excluded = excluded_threads_.find({entry->second, hash});
    if (excluded == excluded_threads_.end() || std::ranges::count(excluded->second, thread) == 0) {
      nodes.push_back(entry->second);
    }
  }
  return nodes;
}

std::vector<KernelLinks::EntryKey> KernelLinks::ListOtherEntries(KernelNodeId node,
                                                                 const EntryKey& key,
                                                                 size_t max_count) const {
  std::vector<EntryKey> keys;
  for (auto entry = entries_by_node_.lower_bound({node, 0});
       entry != entries_by_node_.end() && entry->first.first == node && keys.size() < max_count;
       ++entry) {
    if (entry->second != key) keys.push_back(entry->second);
  }
  return keys;
}

void KernelLinks::RemoveEntry(const EntryKey& key) {
  for (const KernelNodeId node : ListNodes(key)) RemoveEntry(key, node);
}

void KernelLinks::RemoveEntry(const EntryKey& key, KernelNodeId node) {
  const size_t hash = HashKey(key);
  entries_by_key_.erase({hash, node});
  entries_by_node_.erase({node, hash});
  excluded_threads_.erase({node, hash});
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

void KernelLinks::ForgetNode(KernelNodeId node) {
  removals_.erase(node);
  nameless_nodes_.erase(node);
  for (auto entry = entries_by_node_.lower_bound({node, 0});
       entry != entries_by_node_.end() && entry->first.first == node;
       entry = entries_by_node_.erase(entry)) {
    entries_by_key_.erase({entry->first.second, node});
    excluded_threads_.erase(entry->first);
  }
}

void KernelLinks::SetLastEntryRemoved(KernelNodeId node, bool is_removed) {
  const auto first = entries_by_node_.lower_bound({node, 0});
  const auto end = entries_by_node_.upper_bound({node, SIZE_MAX});
  if (is_removed && first != end && std::next(first) == end) {
    nameless_nodes_.insert(node);
  } else {
    nameless_nodes_.erase(node);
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
