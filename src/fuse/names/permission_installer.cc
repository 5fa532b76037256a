#include "fuse/names/permission_installer.h"

#include <linux/fuse.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kLockPollInterval = 25ms;
constexpr Duration kMarkerPollInterval = 1ms;
// The caller of the waiting GETATTR may hold the lock.
constexpr Duration kFormerOwnerLockTimeout = 250ms;
// A RefreshNode has no effect if an invalidation or another reply overtakes it.
constexpr int kMaxReloadCount = 4;
constexpr pid_t kNoThread = -1;

}  // namespace

void PermissionInstaller::ForgetNode(KernelNodeId node, bool is_last) {
  state_.ForgetNode(node, is_last);
  if (is_last) kernel_acls_.erase(node);
}

Task<Result<bool>> PermissionInstaller::InstallPermissions(RequestHeader request,
                                                           AttributeReply& reply) {
  const KernelNodeId node = request.node;
  while (!state_.AreInstalled(node, reply.attributes)) {
    const Attributes expected = reply.attributes;
    state_.RecordReply(node, expected);
    const uint32_t version = state_.GetVersion(node);
    HIVEFS_CO_TRY(co_await WaitForConflictingChanges(request));
    if (state_.AreInstalled(node, expected)) break;
    if (co_await ReloadPermissions(node, expected)) {
      state_.ConfirmVersion(node, version);
      if (!state_.HasFormerOwners(node)) break;
      // Once the lock has had a holder, later changes are known to be checked against the new
      // owners. The caller of any other request holds the lock itself.
      if (request.opcode == FUSE_GETATTR)
        co_await AwaitFor(kFormerOwnerLockTimeout, LockNode(node));
      // The reply must not restore permissions that have changed during that wait.
      const auto known = co_await filesystem_.GetKnownAttributes(reply.inode);
      if (!known.ok() || known->HasSamePermissions(expected)) break;
      reply = HIVEFS_CO_TRY(co_await filesystem_.GetAttributes(reply.inode));
      continue;
    }
    const bool was_discarded = state_.FindMarkedChange(node).has_value();
    reply = HIVEFS_CO_TRY(co_await filesystem_.GetAttributes(reply.inode));
    if (!was_discarded && reply.attributes.HasSamePermissions(expected) &&
        state_.GetVersion(node) == version) {
      co_return state_.AreInstalled(node, expected);
    }
  }
  co_return true;
}

// After an error, the next lookup or poll tries again.
Task<> PermissionInstaller::InstallKnownPermissions(KernelNodeId node) {
  const InodeId inode = nodes_.GetInode(node);
  const Result<Attributes> known = co_await filesystem_.GetKnownAttributes(inode);
  DropOutdatedAcls(node);
  if (!known.ok() || !state_.LacksRemoteChange(node, *known)) co_return;
  AttributeReply reply{inode, *known};
  std::ignore = co_await InstallPermissions({FUSE_GETATTR, kNoThread, node}, reply);
}

Task<Status> PermissionInstaller::WaitForConflictingChanges(RequestHeader request) {
  const KernelNodeId node = request.node;
  const TimePoint deadline = GetTime() + kKernelWaitTimeout;
  while (true) {
    entries_.ConfirmExitedThreads();
    if (state_.FindMarkedChange(node)) {
      if (co_await ReadMarker(node, kKernelWaitTimeout)) continue;
      if (GetTime() >= deadline) state_.RemoveMarker(node);
      co_await SleepFor(kMarkerPollInterval);
      continue;
    }
    const KernelNodeId locked_node = state_.FindConflictingChange(node);
    if (!locked_node) co_return Status();
    const std::shared_ptr<const SentReply> reply = entries_.grants().FindLockedReply(locked_node);
    const Future<> lock = LockNode(locked_node);
    // The holder may be waiting for a GETATTR, so any other confirmation ends the wait too.
    while (!co_await AwaitFor(kLockPollInterval, lock) && GetTime() < deadline) {
      entries_.ConfirmExitedThreads();
      if (reply && reply->IsApplied()) break;
    }
    if (!reply || !reply->IsApplied()) {
      co_return moves_.RestartCall(request.thread,
                                   "an unconfirmed reply can restore the old permissions");
    }
  }
}

Task<bool> PermissionInstaller::ReadMarker(KernelNodeId node, Duration timeout) {
  const auto change = state_.FindMarkedChange(node);
  if (!change) co_return true;
  const TimePoint deadline = GetTime() + timeout;
  const auto actual = co_await kernel_.RefreshNode(node, timeout);
  if (!actual) {
    if (GetTime() < deadline) state_.RemoveMarker(node);  // The kernel or the hive lacks the node.
    co_return false;
  }
  const bool is_applied =
      actual->block_size == GetBlockSize(actual->attributes.mode, change->marker);
  if (is_applied) state_.ConfirmChange(node, *change->reply);
  co_return is_applied;
}

Task<bool> PermissionInstaller::ReloadPermissions(KernelNodeId node, Attributes expected) {
  const bool is_file = S_ISREG(expected.mode);
  for (int attempt = 0; attempt < (is_file ? 1 : kMaxReloadCount); ++attempt) {
    const auto actual = co_await kernel_.RefreshNode(node, kKernelWaitTimeout);
    if (!actual) break;
    if (expected.HasSamePermissions(actual->attributes)) co_return true;
  }
  if (!is_file) co_return false;
  // The file's path can need the lock of the root, under which link(2) may be checking the file.
  co_return (co_await AwaitFor(kKernelWaitTimeout, reload_file_(node, expected))).value_or(false);
}

void PermissionInstaller::RecordAclReply(KernelNodeId node) {
  DropOutdatedAcls(node);
  kernel_acls_[node] = filesystem_.FindKnownAcls(nodes_.GetInode(node));
}

void PermissionInstaller::DropOutdatedAcls(KernelNodeId node) {
  const auto found = kernel_acls_.find(node);
  if (found == kernel_acls_.end()) return;
  if (found->second && found->second == filesystem_.FindKnownAcls(nodes_.GetInode(node))) return;
  kernel_acls_.erase(found);
  state_.RecordAclChange(node);
  kernel_.InvalidateAttributes(node);
}

}  // namespace hivefs
