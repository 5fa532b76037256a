// Moves the kernel's entry of a directory that another host has renamed.

#include "async/wait.h"
#include "fuse/coherence/name_coherence.h"

namespace hivefs {
namespace {

// The caller of the waiting request may hold a lock that the mount's call needs.
constexpr Duration kMoveTimeout = 500ms;
// For the single attempt of each later request.
constexpr Duration kLateMoveTimeout = 25ms;
// A lookup that is no revalidation blocks the mount's own, and waits this long.
constexpr Duration kRevalidationTimeout = 200ms;
constexpr Duration kMoveRetryDelay = 5ms;
// By then the kernel has forgotten a detached directory that no process uses.
constexpr Duration kForgetDelay = 20ms;

}  // namespace

bool NameCoherence::MayBeMisplaced(KernelNodeId node) const {
  const auto location = filesystem_.FindKnownLocation(nodes_.GetInode(node));
  return location && directories_.MayBeMisplaced(node, location->parent, location->name);
}

Task<> NameCoherence::FollowMove(KernelNodeId node, std::optional<pid_t> thread) {
  const InodeId inode = nodes_.GetInode(node);
  while (true) {
    const Result<std::string> path = co_await filesystem_.GetDirectoryPath(inode);
    const auto location = filesystem_.FindKnownLocation(inode);
    if (!path.ok() || !location) co_return;
    // After a data loss, a directory can lack its entry.
    const auto names = co_await filesystem_.ResolveNames(location->parent, {location->name});
    if (!names.ok() || names->front().inode != inode || is_stopped_ || !MayBeMisplaced(node))
      co_return;
    const TimePoint deadline = directories_.RecordMisplacement(node, GetTime()) + kMoveTimeout;
    co_await AwaitUntil(std::max(deadline, GetTime() + kLateMoveTimeout),
                        device_.GetNodeAccess().RefreshPath({*path}));
    if (!MayBeMisplaced(node) || GetTime() >= deadline) co_return;
    // A rename checks permissions under the lock that makes each further attempt fail.
    if (thread) {
      const auto may_be_renaming =
          co_await AwaitUntil(deadline, device_.GetNodeAccess().MayBeRenaming(*thread));
      if (may_be_renaming.value_or(true)) co_return;
    }
    co_await SleepFor(kMoveRetryDelay);
  }
}

Task<LookupPurpose> NameCoherence::GetLookupPurpose(pid_t thread, EntryKey key, InodeId inode) {
  NodeAccess& access = device_.GetNodeAccess();
  if (thread == 0 || !directories_.NeedsMove(inode, key.parent) || is_stopped_)
    co_return LookupPurpose::kUnknown;
  if (access.IsOwnThread(thread)) co_return LookupPurpose::kOther;
  const auto purpose = co_await AwaitFor(
      kMoveTimeout,
      access.GetLookupPurpose(thread, key.name, directories_.ListPossibleNames(inode)));
  co_return purpose.value_or(LookupPurpose::kUnknown);
}

void NameCoherence::FollowReplacedDirectory(const EntryKey& key, InodeId inode) {
  const KernelNodeId node = directories_.FindNode(key);
  if (!node || nodes_.GetInode(node) == inode || !detached_directories_.insert(node).second) return;
  tasks_.Spawn([this, node]() -> Task<> {
    co_await SleepFor(kForgetDelay);
    if (directories_.FindEntry(node).parent && !nodes_.IsRetired(node))
      co_await FollowMove(node, 0);
    detached_directories_.erase(node);
  });
}

Task<> NameCoherence::FollowMoveToCachedName(pid_t thread, EntryKey key, InodeId inode) {
  if (!directories_.NeedsMove(inode, key.parent) || is_stopped_ ||
      device_.GetNodeAccess().IsOwnThread(thread)) {
    co_return;
  }
  const auto is_other_inode = [&](KernelNodeId node) { return nodes_.GetInode(node) != inode; };
  const std::optional<NodeAccess::NodePath> path = FindEntryPath(key);
  if (!path || std::ranges::none_of(links_.ListNodes(key, thread), is_other_inode)) co_return;
  co_await AwaitFor(kRevalidationTimeout, device_.GetNodeAccess().RefreshPath({path->text}));
}

Task<> NameCoherence::RepeatFailedMove(pid_t thread, std::optional<EntryKey> key) {
  const KernelNodeId node = directories_.FindFailedMove(thread, key.value_or(EntryKey{}));
  if (!node || device_.GetNodeAccess().IsOwnThread(thread)) co_return;
  co_await ResolveLastMove(thread);
  if (MayBeMisplaced(node)) co_await FollowMove(node, std::nullopt);
}

Task<> NameCoherence::ResolveLastMove(pid_t thread) {
  const KernelNodeId node = directories_.FindUnconfirmedMove(thread);
  if (!node || is_stopped_ || device_.GetNodeAccess().IsOwnThread(thread)) co_return;
  const auto parent = co_await AwaitFor(kMoveTimeout, device_.GetNodeAccess().GetParent(node));
  if (directories_.FindUnconfirmedMove(thread) == node) {
    directories_.ResolveMove(thread, parent.value_or(InodeId{}));
  }
}

}  // namespace hivefs
