#include "client/kernel/kernel_permissions.h"

namespace hivefs {
namespace {

constexpr size_t kOwnerIndex = 1;
constexpr size_t kGroupIndex = 2;

std::array<uint32_t, 3> GetModeAndOwners(const Attributes& attributes) {
  return {attributes.mode, attributes.uid, attributes.gid};
}

}  // namespace

// cp, stdio and Python size their buffers by st_blksize, and each call is one request.
uint32_t GetBlockSize(uint32_t mode, uint8_t marker) {
  return static_cast<uint32_t>(S_ISREG(mode) ? kMiB : 4 * kKiB) >> marker;
}

bool KernelPermissions::AreInstalled(KernelNodeId node, const Attributes& attributes) {
  if (FindConflictingChange(node)) return false;
  const auto found = nodes_.find(node);
  return found == nodes_.end() ||
         (found->second.is_installed && found->second.permissions == GetModeAndOwners(attributes));
}

uint32_t KernelPermissions::GetFileType(KernelNodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? 0 : found->second.permissions.front() & S_IFMT;
}

uint32_t KernelPermissions::GetVersion(KernelNodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? 0 : found->second.version;
}

void KernelPermissions::RecordReply(KernelNodeId node, const Attributes& attributes,
                                    KernelNodeId parent) {
  const ModeAndOwners permissions = GetModeAndOwners(attributes);
  const auto [position, is_new] = nodes_.try_emplace(node, Node{permissions});
  if (is_new) return;
  Node& state = position->second;
  // Only a lookup in another directory can overtake the reply that creates a node.
  if (const auto creation = changes_.find(node);
      std::exchange(state.has_one_reply, false) && creation != changes_.end() &&
      (!parent || parent == creation->second.front().locked_node)) {
    changes_.erase(creation);
  }
  if (const uint32_t owner = state.permissions[kOwnerIndex]; owner != attributes.uid) {
    former_owners_[node].insert(owner);
    if (owner != 0) former_removers_[node][owner] = {};
  }
  if (state.permissions[kGroupIndex] != attributes.gid) former_owners_[node].insert(kFormerGroup);
  if (std::exchange(state.permissions, permissions) == permissions) return;
  ++state.version;
  state.current_thread = 0;
  state.is_installed = false;
}

uint8_t KernelPermissions::RecordChangeReply(KernelNodeId node, const Attributes& attributes,
                                             ChangeReply change) {
  RecordReply(node, attributes);
  RemoveAppliedChanges(node);
  RemoveMarker(node);
  if (change.locked_node == node) {
    uint8_t& last_marker = nodes_.at(node).last_marker;
    change.marker = last_marker = last_marker == 1 ? 2 : 1;
    former_owners_.erase(node);
  }
  std::vector<Change>& changes = changes_[node];
  changes.push_back(
      {std::move(change), GetModeAndOwners(attributes), changes.empty() ? GetVersion(node) : 0});
  return changes.back().marker;
}

std::optional<KernelPermissions::ChangeReply> KernelPermissions::FindMarkedChange(
    KernelNodeId node) {
  RemoveAppliedChanges(node);
  const auto found = changes_.find(node);
  if (found == changes_.end() || found->second.back().marker == 0) return std::nullopt;
  return found->second.back();
}

void KernelPermissions::RemoveMarker(KernelNodeId node) {
  const auto found = changes_.find(node);
  if (found != changes_.end()) found->second.back().marker = 0;
}

bool KernelPermissions::LacksRemoteChange(KernelNodeId node, const Attributes& attributes) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return false;
  const Node& state = found->second;
  return state.permissions != GetModeAndOwners(attributes) ||
         (!state.is_installed && (former_owners_.contains(node) || !changes_.contains(node)));
}

std::set<uint32_t> KernelPermissions::TakeFormerOwners(KernelNodeId node) {
  const auto found = former_owners_.find(node);
  if (found == former_owners_.end()) return {};
  // The next holder of the lock can see them too, unless the new owner is installed.
  if (!nodes_.at(node).is_installed) return found->second;
  return std::move(former_owners_.extract(found).mapped());
}

bool KernelPermissions::MayHaveSeenOwner(KernelNodeId node, uint32_t uid, KernelNodeId directory) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end() || found->second.permissions[kOwnerIndex] == uid) return true;
  const auto removers = former_removers_.find(node);
  if (removers == former_removers_.end() || !removers->second.contains(uid)) return false;
  return !found->second.is_installed ||
         std::exchange(removers->second.at(uid), directory) != directory;
}

bool KernelPermissions::MayHaveSeenOtherPermissions(KernelNodeId directory, pid_t thread,
                                                    const Attributes& current) {
  const auto found = nodes_.find(directory);
  if (found == nodes_.end()) return false;
  // The next holder's GETATTR installs `current`, which must not restart that call again.
  if (found->second.permissions != GetModeAndOwners(current)) RecordReply(directory, current);
  const std::optional<pid_t> current_thread = std::exchange(found->second.current_thread, {});
  return current_thread && thread != *current_thread;
}

void KernelPermissions::RecordAclChange(KernelNodeId node) {
  if (const auto found = nodes_.find(node); found != nodes_.end()) found->second.current_thread = 0;
}

void KernelPermissions::RecordCheckingThread(KernelNodeId node, pid_t thread) {
  const auto found = nodes_.find(node);
  if (found != nodes_.end() && found->second.current_thread) found->second.current_thread = thread;
}

KernelNodeId KernelPermissions::FindConflictingChange(KernelNodeId node) {
  RemoveAppliedChanges(node);
  const auto found = changes_.find(node);
  if (found == changes_.end()) return {};
  for (const Change& change : found->second) {
    if (change.permissions != nodes_.at(node).permissions) return change.locked_node;
  }
  return {};
}

void KernelPermissions::ConfirmVersion(KernelNodeId node, uint32_t version) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end() || found->second.version != version) return;
  found->second.is_installed = true;
}

void KernelPermissions::ForgetNode(KernelNodeId node, bool is_last) {
  RemoveMarker(node);
  if (is_last) {
    former_owners_.erase(node);
    former_removers_.erase(node);
    nodes_.erase(node);
    changes_.erase(node);
  } else if (GetVersion(node) > 0) {
    nodes_.at(node).is_installed = false;
  }
}

void KernelPermissions::RemoveAppliedChanges() {
  for (auto next = changes_.begin(); next != changes_.end();) RemoveAppliedChanges((next++)->first);
}

void KernelPermissions::RemoveAppliedChanges(KernelNodeId node, const SentReply* applied_reply) {
  const auto found = changes_.find(node);
  if (found == changes_.end()) return;
  std::vector<Change>& changes = found->second;
  std::erase_if(changes, [&](const Change& change) {
    const bool is_applied = change.reply->IsApplied() || change.reply.get() == applied_reply;
    if (is_applied) ConfirmVersion(node, change.version);
    return is_applied;
  });
  if (changes.empty()) changes_.erase(found);
}

}  // namespace hivefs
