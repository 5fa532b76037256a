#include "client/kernel/directory_nodes.h"

#include "protocol/shard_map.h"

namespace hivefs {
namespace {

// The kernel repeats a call at once, but its lookups may wait for the hive.
constexpr Duration kMoveLifetime = 10s;

}  // namespace

bool DirectoryNodes::NeedsMove(InodeId directory, KernelNodeId parent) const {
  const auto location = locations_.find(nodes_.GetCurrentNode(directory));
  return location != locations_.end() &&
         (location->second.may_have_moved || location->second.key.parent != parent);
}

KernelNodeId DirectoryNodes::AddLookup(pid_t thread, InodeId directory, const EntryKey& key,
                                       TimePoint now) {
  KernelNodeId node = FindNode(key);
  if (node && nodes_.GetInode(node) != directory) node = {};
  const bool needs_move = NeedsMove(directory, key.parent);
  if (nodes_.IsRetired(key.parent) && (node ? nodes_.IsRetired(node) : needs_move)) {
    node = nodes_.AddRetiredLookup(directory, node);
  } else if (needs_move && TryMove(thread, nodes_.GetCurrentNode(directory), key, now)) {
    return nodes_.AddLookup(directory);
  } else {
    if (needs_move) nodes_.Retire(directory);
    node = nodes_.AddLookup(directory);
  }
  SetLocation(node, key);
  return node;
}

bool DirectoryNodes::TryMove(pid_t thread, KernelNodeId node, const EntryKey& target,
                             TimePoint now) {
  RemoveExpiredMoves(now);
  // A repeated call can find another directory under the same name.
  if (const auto last = moves_.find(thread); last != moves_.end()) {
    last->second.node = {};
    return false;
  }
  // The kernel would fail with ELOOP, after which it does not repeat the call.
  if (MayBeAncestor(node, target.parent)) return false;
  moves_[thread] = {node, target, now};
  locations_.at(node).may_have_moved = true;
  return true;
}

bool DirectoryNodes::MayBeAncestor(KernelNodeId ancestor, KernelNodeId node) const {
  for (size_t depth = 0; depth <= locations_.size() && node != ancestor; ++depth) {
    const auto location = locations_.find(node);
    if (location == locations_.end()) return false;
    if (location->second.may_have_moved) break;
    node = location->second.key.parent;
  }
  return true;
}

std::optional<std::string> DirectoryNodes::FindPath(KernelNodeId node) const {
  std::string path;
  for (size_t depth = 0; node.value != kRootInode.value; ++depth) {
    const auto location = locations_.find(node);
    if (location == locations_.end() || depth > locations_.size() || nodes_.IsRetired(node)) {
      return std::nullopt;
    }
    path.insert(0, location->second.key.name + (path.empty() ? "" : "/"));
    node = location->second.key.parent;
  }
  return path;
}

void DirectoryNodes::RecordRequest(pid_t thread, KernelNodeId node) {
  const auto move = moves_.find(thread);
  if (!node || move == moves_.end()) return;
  if (move->second.node != node) {
    // A later request could reach the node at any other location.
    move->second.node = {};
    return;
  }
  SetLocation(node, move->second.target);
  // Another caller without a thread id may be about to repeat its call.
  move->second.node = {};
  if (thread != 0) moves_.erase(move);
}

void DirectoryNodes::RecordRefusal(pid_t thread, TimePoint now) {
  RemoveExpiredMoves(now);
  moves_[thread] = {.time = now};
}

bool DirectoryNodes::MayBeRepeatingCall(pid_t thread, TimePoint now) const {
  const auto move = moves_.find(thread);
  return move != moves_.end() && !move->second.has_call_ended &&
         now <= move->second.time + kMoveLifetime;
}

void DirectoryNodes::RecordCallEnd(pid_t thread) {
  const auto move = moves_.find(thread);
  if (thread != 0 && move != moves_.end()) move->second.has_call_ended = true;
}

void DirectoryNodes::RemoveExpiredMoves(TimePoint now) {
  std::erase_if(moves_, [now](const auto& item) { return item.second.time + kMoveLifetime < now; });
}

void DirectoryNodes::RecordRename(const EntryKey& source, const EntryKey& target,
                                  bool is_exchange) {
  const KernelNodeId moved = FindNode(source);
  const KernelNodeId replaced = FindNode(target);
  if (moved) SetLocation(moved, target);
  if (replaced && is_exchange) SetLocation(replaced, source);
}

void DirectoryNodes::SetLocation(KernelNodeId node, const EntryKey& key) {
  if (FindNode(key) != node) {
    RemoveNode(node);
    entries_[key] = node;
  }
  locations_[node] = {key};
}

void DirectoryNodes::RemoveNode(KernelNodeId node) {
  const auto location = locations_.extract(node);
  if (location && FindNode(location.mapped().key) == node) entries_.erase(location.mapped().key);
}

KernelNodeId DirectoryNodes::FindNode(const EntryKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? KernelNodeId{} : entry->second;
}

}  // namespace hivefs
