// The installation of a node's new mode, owners and ACLs, which precedes the reply to its GETATTR.

#include <linux/fuse.h>

#include <cerrno>

#include "async/wait.h"
#include "fuse/coherence/name_coherence.h"

namespace hivefs {
namespace {

constexpr Duration kLockPollInterval = 25ms;
constexpr Duration kMarkerPollInterval = 1ms;
// The caller of the waiting GETATTR may hold the lock.
constexpr Duration kFormerOwnerLockTimeout = 250ms;

}  // namespace

Task<> NameCoherence::ConfirmMarkedChange(KernelNodeId node) {
  if (permissions_.FindMarkedChange(node)) co_await ReadMarker(node, kLockPollInterval);
}

void NameCoherence::RecordAclReply(KernelNodeId node) {
  DropOutdatedAcls(node);
  kernel_acls_[node] = filesystem_.FindKnownAcls(nodes_.GetInode(node));
}

void NameCoherence::DropOutdatedAcls(KernelNodeId node) {
  const auto found = kernel_acls_.find(node);
  if (found == kernel_acls_.end()) return;
  if (found->second && found->second == filesystem_.FindKnownAcls(nodes_.GetInode(node))) return;
  kernel_acls_.erase(found);
  permissions_.RecordAclChange(node);
  if (!is_stopped_) device_.InvalidateAttributes(node.value);
}

Task<Result<uint32_t>> NameCoherence::PreparePermissions(Request request, Attributes expected) {
  const KernelNodeId node = request.node;
  permissions_.RecordReply(node, expected);
  const uint32_t version = permissions_.GetVersion(node);
  const TimePoint deadline = GetTime() + kKernelWaitTimeout;
  while (true) {
    ConfirmExitedThreads();
    if (permissions_.FindMarkedChange(node)) {
      if (co_await ReadMarker(node, kKernelWaitTimeout)) continue;
      if (GetTime() >= deadline) permissions_.RemoveMarker(node);
      co_await SleepFor(kMarkerPollInterval);
      continue;
    }
    const KernelNodeId locked_node = permissions_.FindConflictingChange(node);
    if (!locked_node) co_return version;
    const std::shared_ptr<const SentReply> reply = grants_.FindLockedReply(locked_node);
    const auto path = FindPath(locked_node);
    const Future<> lock = path ? device_.GetNodeAccess().LockPath(*path) : MakeReadyFuture(Unit{});
    // The holder may be waiting for a GETATTR, so any other confirmation ends the wait too.
    while (!co_await AwaitFor(kLockPollInterval, lock) && GetTime() < deadline) {
      ConfirmExitedThreads();
      if (reply && reply->IsApplied()) break;
    }
    if (!reply || !reply->IsApplied()) {
      co_return RefuseRequest(request, "an unconfirmed reply can restore the old permissions");
    }
  }
}

// This needs no lock of `node`, whose holder may be waiting for a GETATTR.
Task<bool> NameCoherence::ReadMarker(KernelNodeId node, Duration timeout) {
  const auto change = permissions_.FindMarkedChange(node);
  if (!change) co_return true;
  const TimePoint deadline = GetTime() + timeout;
  const auto actual = co_await RefreshNode(node, FindPath(node), timeout);
  if (!actual) {
    if (GetTime() < deadline) permissions_.RemoveMarker(node);  // The node is unreachable.
    co_return false;
  }
  const bool is_applied =
      actual->block_size == GetBlockSize(actual->attributes.mode, change->marker);
  if (is_applied) permissions_.ConfirmChange(node, *change->reply);
  co_return is_applied;
}

void NameCoherence::PrepareOwnEntry(const Request& request, KernelNodeId node,
                                    Attributes& attributes) {
  permissions_.RemoveMarker(node);
  DropOutdatedAcls(node);
  uint32_t& count = attributes.link_count;
  count = ChooseLinkCount(request, node, count).value_or(count);
}

Task<std::optional<NodeAccess::PathTarget>> NameCoherence::RefreshNode(
    KernelNodeId node, std::optional<NodeAccess::NodePath> path, Duration timeout) {
  if (is_stopped_) co_return std::nullopt;
  const NodeAccess::NodePath target{path ? path->text : "", node};
  const auto actual = co_await AwaitFor(timeout, device_.GetNodeAccess().RefreshPath(target));
  // A path leads to the current node.
  if (!actual || actual->inode != nodes_.GetInode(node) || (path && nodes_.IsRetired(node))) {
    co_return std::nullopt;
  }
  co_return actual;
}

Task<bool> NameCoherence::ReloadPermissions(KernelNodeId node, Attributes expected) {
  const bool is_file = S_ISREG(expected.mode);
  for (int attempt = 0; attempt < (is_file ? 1 : kMaxReloadCount); ++attempt) {
    const auto path = is_file ? std::nullopt : FindPath(node);
    const auto actual = co_await RefreshNode(node, path, kKernelWaitTimeout);
    if (!actual) break;
    if (expected.HasSamePermissions(actual->attributes)) co_return true;
  }
  co_return false;
}

Task<> NameCoherence::WaitForChecksOfFormerOwners(Request request) {
  // The caller of a change holds the lock itself.
  if (request.opcode != FUSE_GETATTR && request.opcode != 0) co_return;
  if (!permissions_.HasFormerOwners(request.node)) co_return;
  if (const auto path = FindPath(request.node)) {
    co_await AwaitFor(kFormerOwnerLockTimeout, device_.GetNodeAccess().LockPath(*path));
  }
}

Status NameCoherence::AdmitUnverifiedRequest(const Request& request, const Attributes& attributes) {
  using enum KernelPermissions::Verdict;
  permissions_.RemoveMarker(request.node);
  if (!ChooseLinkCount(request, request.node, attributes.link_count)) {
    return RefuseRequest(request, "the kernel must discard the reply during a removal");
  }
  const auto verdict = permissions_.AdmitUnverifiedRequest(request.node, request.thread);
  if (verdict == kInvalidateAndRefuse) device_.InvalidateAttributes(request.node.value);
  if (verdict != kAnswer) return RefuseRequest(request, "the new permissions cannot be verified");
  permissions_.RecordChangeReply(request.node, attributes, {grants_.GetReply(request.thread)});
  return {};
}

// A lookup in the reserved directory would move the only entry of a directory.
std::optional<NodeAccess::NodePath> NameCoherence::FindPath(KernelNodeId node) const {
  if (is_stopped_) return std::nullopt;
  if (!S_ISDIR(permissions_.GetFileType(node))) {
    return NodeAccess::NodePath{NodeAccess::GetDirectoryName() + "/" +
                                NodeAccess::FormatNodeName(node)};
  }
  const std::optional<std::string> path = directories_.FindPath(node);
  return path ? std::optional(NodeAccess::NodePath{*path, node}) : std::nullopt;
}

std::optional<NodeAccess::NodePath> NameCoherence::FindEntryPath(const EntryKey& key) const {
  const auto parent = FindPath(key.parent);
  if (!parent) return std::nullopt;
  return NodeAccess::NodePath{parent->text.empty() ? key.name : parent->text + "/" + key.name};
}

}  // namespace hivefs
