#include "client/kernel/kernel_permissions.h"

namespace hivefs {
namespace {

std::array<uint32_t, 3> GetModeAndOwners(const Attributes& attributes) {
  return {attributes.mode, attributes.uid, attributes.gid};
}

}  // namespace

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
  if (std::exchange(state.permissions, permissions) == permissions) return;
  ++state.version;
  state.is_installed = false;
  refused_threads_.erase(node);
}

void KernelPermissions::RecordChangeReply(KernelNodeId node, const Attributes& attributes,
                                          ChangeReply change) {
  RecordReply(node, attributes);
  RemoveAppliedChanges(node);
  std::vector<Change>& changes = changes_[node];
  changes.push_back(
      {std::move(change), GetModeAndOwners(attributes), changes.empty() ? GetVersion(node) : 0});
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
  refused_threads_.erase(node);
}

void KernelPermissions::ForgetNode(KernelNodeId node, bool is_last) {
  refused_threads_.erase(node);
  if (is_last) {
    nodes_.erase(node);
    changes_.erase(node);
  } else if (GetVersion(node) > 0) {
    nodes_.at(node).is_installed = false;
  }
}

void KernelPermissions::RemoveAppliedChanges() {
  for (auto next = changes_.begin(); next != changes_.end();) RemoveAppliedChanges((next++)->first);
}

void KernelPermissions::RemoveAppliedChanges(KernelNodeId node) {
  const auto found = changes_.find(node);
  if (found == changes_.end()) return;
  std::vector<Change>& changes = found->second;
  std::erase_if(changes, [&](const Change& change) {
    if (change.reply->IsApplied()) ConfirmVersion(node, change.version);
    return change.reply->IsApplied();
  });
  if (changes.empty()) changes_.erase(found);
}

KernelPermissions::Verdict KernelPermissions::AdmitUnverifiedRequest(KernelNodeId node,
                                                                     pid_t thread) {
  const auto [threads, is_first] = refused_threads_.try_emplace(node);
  if (thread != 0 && !threads->second.insert(thread).second) return Verdict::kAnswer;
  return is_first ? Verdict::kInvalidateAndRefuse : Verdict::kRefuse;
}

}  // namespace hivefs
