// The installation of a node's new mode and owners, which precedes the reply to its GETATTR.

#include <cerrno>

#include "async/wait.h"
#include "fuse/coherence/name_coherence.h"

namespace hivefs {
namespace {

// An attempt fails if an invalidation or an earlier reply overtakes it.
constexpr int kMaxReloadCount = 4;
constexpr Duration kLockPollInterval = 25ms;
// The waiting LOOKUP may hold that lock itself.
constexpr Duration kPendingLockTimeout = 1s;

}  // namespace

Task<Result<uint32_t>> NameCoherence::PreparePermissions(Request request, Attributes expected) {
  const KernelNodeId node = request.node;
  permissions_.RecordReply(node, expected);
  const uint32_t version = permissions_.GetVersion(node);
  ConfirmExitedThreads();
  for (KernelNodeId locked_node; (locked_node = permissions_.FindConflictingChange(node));) {
    const std::shared_ptr<const SentReply> reply = grants_.FindLockedReply(locked_node);
    const auto path = FindPath(locked_node);
    const Future<> lock = path ? device_.GetNodeAccess().LockPath(*path) : MakeReadyFuture(Unit{});
    const TimePoint start_time = GetTime();
    std::optional<CallKind> kind;
    // The holder may be waiting for a GETATTR, so any other confirmation ends the wait too.
    while (!co_await AwaitFor(kLockPollInterval, lock) &&
           GetTime() < start_time + kKernelWaitTimeout) {
      if (!kind && locked_node == node) kind = co_await GetCallKind(request.thread);
      ConfirmExitedThreads();
      if (reply && reply->IsApplied()) break;
      if (kind == CallKind::kDescriptorChange) co_return version;
      if (kind == CallKind::kPathChange &&
          !directories_.MayBeRepeatingCall(request.thread, GetTime())) {
        pending_locks_.insert_or_assign(request.thread, lock);
        break;
      }
    }
    if (!reply || !reply->IsApplied()) {
      co_return RefuseRequest(request, "an unconfirmed reply can restore the old permissions");
    }
  }
  co_return version;
}

Task<> NameCoherence::WaitForPendingLock(pid_t thread) {
  if (const auto lock = pending_locks_.extract(thread))
    co_await AwaitFor(kPendingLockTimeout, lock.mapped());
}

Task<bool> NameCoherence::ReloadPermissions(KernelNodeId node, Attributes expected) {
  for (int attempt = 0; attempt < kMaxReloadCount; ++attempt) {
    const auto path = FindPath(node);
    if (!path) break;
    const auto actual =
        co_await AwaitFor(kKernelWaitTimeout, device_.GetNodeAccess().RefreshPath(*path));
    if (!actual) break;
    if (actual->inode == nodes_.GetInode(node) && !nodes_.IsRetired(node) &&
        expected.HasSamePermissions(actual->attributes)) {
      co_return true;
    }
  }
  co_return false;
}

Status NameCoherence::AdmitUnverifiedRequest(const Request& request, const Attributes& attributes) {
  using enum KernelPermissions::Verdict;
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

}  // namespace hivefs
