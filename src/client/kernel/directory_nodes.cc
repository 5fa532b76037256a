#include "client/kernel/directory_nodes.h"

#include "protocol/shard_map.h"

namespace hivefs {
namespace {

// The kernel repeats a call at once, but its lookups may wait for the hive.
constexpr Duration kMoveLifetime = 10s;
// For this long after a rename, the next one is assumed to hold the kernel's rename mutex.
constexpr Duration kRenameActivityWindow = 1s;

}  // namespace

bool DirectoryNodes::NeedsMove(InodeId directory, KernelNodeId parent) const {
  const auto location = locations_.find(nodes_.GetCurrentNode(directory));
  return location != locations_.end() &&
         (location->second.MayHaveMoved() || location->second.key.parent != parent);
}

KernelNodeId DirectoryNodes::AddLookup(pid_t thread, InodeId directory, const EntryKey& key,
                                       TimePoint now, LookupPurpose purpose) {
  KernelNodeId node = FindNode(key);
  if (node && nodes_.GetInode(node) != directory) node = {};
  const bool needs_move = NeedsMove(directory, key.parent);
  const KernelNodeId current_node = nodes_.GetCurrentNode(directory);
  if (nodes_.IsRetired(key.parent) && (node ? nodes_.IsRetired(node) : needs_move)) {
    node = nodes_.AddRetiredLookup(directory, node);
  } else if (needs_move && purpose == LookupPurpose::kCreation &&
             !locations_.at(current_node).move_targets.contains(key)) {
    // A temporary node needs no move. It would detach the current one if that were at `key`.
    return nodes_.AddRetiredLookup(directory, {});
  } else if (needs_move && TryMove(thread, current_node, key, now, purpose)) {
    return nodes_.AddLookup(directory);
  } else {
    if (needs_move) nodes_.Retire(directory);
    node = nodes_.AddLookup(directory);
  }
  SetLocation(node, key);
  return node;
}

bool DirectoryNodes::TryMove(pid_t thread, KernelNodeId node, const EntryKey& target, TimePoint now,
                             LookupPurpose purpose) {
  RemoveExpiredMoves(now);
  const auto last = moves_.find(thread);
  const bool is_same_call = last != moves_.end() && !last->second.has_call_ended;
  if (is_same_call) {
    // The revalidation of another entry moves nothing, and the lookup follows it directly.
    Move& move = last->second;
    move.node = {};
    if (move.replied_node != node || move.target != target || move.request_count != 1 ||
        move.follows_revalidation) {
      return false;
    }
    // A concurrent rename fails the move with ESTALE, and the kernel does not repeat a mkdir.
    if (purpose != LookupPurpose::kOther && last_rename_time_ &&
        now < *last_rename_time_ + kRenameActivityWindow) {
      return false;
    }
  }
  // The kernel would fail with ELOOP, after which it does not repeat the call.
  if (MayBeAncestor(node, target.parent)) return false;
  moves_[thread] = {.node = node,
                    .target = target,
                    .time = now,
                    .unresolved_node = node,
                    .replied_node = node,
                    .follows_revalidation = is_same_call};
  Location& location = locations_.at(node);
  const bool is_first = !location.MayHaveMoved();
  location.move_targets.insert(target);
  if (!is_same_call || is_first)
    location.sole_mover = is_first ? std::optional(thread) : std::nullopt;
  return true;
}

bool DirectoryNodes::IsMoveTarget(KernelNodeId directory, TimePoint now) const {
  return std::ranges::any_of(moves_, [&](const auto& item) {
    const Move& move = item.second;
    return move.target.parent == directory && move.request_count == 0 &&
           now <= move.time + kMoveLifetime;
  });
}

KernelNodeId DirectoryNodes::FindFailedMove(pid_t thread, const EntryKey& key) const {
  const auto move = moves_.find(thread);
  if (move == moves_.end() || move->second.request_count != 1 || move->second.target == key)
    return {};
  const auto location = locations_.find(move->second.replied_node);
  return location != locations_.end() && location->second.MayHaveMoved() ? location->first
                                                                         : KernelNodeId{};
}

KernelNodeId DirectoryNodes::FindUnconfirmedMove(pid_t thread) const {
  const auto move = moves_.find(thread);
  if (move == moves_.end()) return {};
  const auto location = locations_.find(move->second.unresolved_node);
  if (location == locations_.end() || location->second.sole_mover != thread) return {};
  return location->first;
}

void DirectoryNodes::ResolveMove(pid_t thread, InodeId parent) {
  const KernelNodeId node = FindUnconfirmedMove(thread);
  if (!node) return;
  Move& move = moves_.at(thread);
  move.unresolved_node = {};
  // An inode does not tell two nodes of one directory apart.
  if (parent != nodes_.GetInode(move.target.parent) ||
      parent == nodes_.GetInode(locations_.at(node).key.parent)) {
    return;
  }
  move.node = node;
  RecordRequest(thread, node);
}

bool DirectoryNodes::MayBeMisplaced(KernelNodeId node, InodeId parent,
                                    const std::string& name) const {
  const auto found = locations_.find(node);
  if (found == locations_.end() || nodes_.IsRetired(node)) return false;
  const Location& location = found->second;
  return location.MayHaveMoved() || nodes_.GetInode(location.key.parent) != parent ||
         location.key.name != name;
}

TimePoint DirectoryNodes::RecordMisplacement(KernelNodeId node, TimePoint now) {
  TimePoint& time = locations_.at(node).misplacement_time;
  return time = std::min(time, now);
}

bool DirectoryNodes::MayBeAncestor(KernelNodeId ancestor, KernelNodeId node) const {
  for (size_t depth = 0; depth <= locations_.size() && node != ancestor; ++depth) {
    const auto location = locations_.find(node);
    if (location == locations_.end()) return false;
    if (location->second.MayHaveMoved()) break;
    node = location->second.key.parent;
  }
  return true;
}

std::vector<KernelNodeId> DirectoryNodes::ListChildren(KernelNodeId parent) const {
  std::vector<KernelNodeId> children;
  for (auto entry = entries_.lower_bound({parent});
       entry != entries_.end() && entry->first.parent == parent; ++entry) {
    children.push_back(entry->second);
  }
  return children;
}

std::set<std::string> DirectoryNodes::ListPossibleNames(InodeId directory) const {
  const auto location = locations_.find(nodes_.GetCurrentNode(directory));
  if (location == locations_.end()) return {};
  std::set<std::string> names{location->second.key.name};
  for (const EntryKey& target : location->second.move_targets) names.insert(target.name);
  return names;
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
  ++move->second.request_count;
  if (move->second.node != node) {
    // A later request could reach the node at any other location.
    move->second.node = {};
    return;
  }
  SetLocation(node, move->second.target);
  moves_.erase(move);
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

void DirectoryNodes::RecordCallDelay(pid_t thread, Duration delay) {
  const auto move = moves_.find(thread);
  if (move != moves_.end()) move->second.time += delay;
}

void DirectoryNodes::RecordCallEnd(pid_t thread) {
  const auto move = moves_.find(thread);
  if (move != moves_.end()) move->second.has_call_ended = true;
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

DirectoryNodes::EntryKey DirectoryNodes::FindEntry(KernelNodeId node) const {
  const auto location = locations_.find(node);
  return location == locations_.end() ? EntryKey{} : location->second.key;
}

KernelNodeId DirectoryNodes::FindNode(const EntryKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? KernelNodeId{} : entry->second;
}

}  // namespace hivefs
