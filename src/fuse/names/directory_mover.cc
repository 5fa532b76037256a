#include "fuse/names/directory_mover.h"

#include <linux/fuse.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// The caller of the waiting request may hold a lock that the mount's call needs.
constexpr Duration kMoveTimeout = 500ms;
// After kMoveTimeout, each further request waits this long for a single attempt.
constexpr Duration kLateMoveTimeout = 25ms;
// A lookup that is no revalidation blocks the mount's own, and waits this long.
constexpr Duration kRevalidationTimeout = 200ms;
constexpr Duration kMoveRetryDelay = 5ms;
// By then the kernel has forgotten a detached directory that no process uses.
constexpr Duration kForgetDelay = 20ms;

}  // namespace

Status DirectoryMover::RestartCall(pid_t thread, std::string_view reason) {
  directories_.RecordRefusal(thread, GetTime());
  return Status::FromErrno(ESTALE, reason);
}

void DirectoryMover::RecordRename(const EntryKey& source, const EntryKey& target,
                                  bool is_exchange) {
  directories_.RecordRename(source, target, is_exchange);
  if (source.parent != target.parent) directories_.RecordCrossDirectoryRename(GetTime());
}

bool DirectoryMover::NeedsMove(KernelNodeId parent, const EntryReply& entry) const {
  return S_ISDIR(entry.target.attributes.mode) &&
         directories_.NeedsMove(entry.target.inode, parent);
}

KernelNodeId DirectoryMover::AddLookup(const RequestHeader& request, const EntryReply& entry,
                                       LookupPurpose purpose) {
  const InodeId inode = entry.target.inode;
  const KernelNodeId old_node = nodes_.GetCurrentNode(inode);
  // After a failed move, the kernel would repeat a mkdir that has taken effect.
  if (request.opcode == FUSE_MKDIR && NeedsMove(request.node, entry)) nodes_.Retire(inode);
  // The mount can try again later, so its own lookup need not retire the node.
  if (NeedsMove(request.node, entry) && kernel_.access().IsOwnThread(request.thread)) {
    directories_.ForgetMove(request.thread);
  }
  const KernelNodeId node =
      directories_.AddLookup(request.thread, inode, {request.node, entry.name}, GetTime(), purpose);
  if (directories_.IsMoveTarget(request.node, GetTime())) entries_.RevokeAttributes(request.node);
  if (nodes_.IsRetired(old_node)) entries_.RevokeNode(old_node);
  return node;
}

Task<LookupPurpose> DirectoryMover::GetLookupPurpose(pid_t thread, std::string name,
                                                     InodeId directory) {
  if (kernel_.is_stopped()) co_return LookupPurpose::kUnknown;
  if (kernel_.access().IsOwnThread(thread)) co_return LookupPurpose::kOther;
  const std::set<std::string> kernel_names = directories_.ListPossibleNames(directory);
  const auto purpose = co_await AwaitFor(
      kMoveTimeout, kernel_.inspector().GetLookupPurpose(thread, name, kernel_names));
  co_return purpose.value_or(LookupPurpose::kUnknown);
}

bool DirectoryMover::MayBeMisplaced(KernelNodeId node) const {
  const auto location = filesystem_.FindKnownLocation(nodes_.GetInode(node));
  return location && directories_.MayBeMisplaced(node, location->parent, location->name);
}

Task<> DirectoryMover::FollowMove(KernelNodeId node, std::optional<pid_t> thread) {
  const InodeId inode = nodes_.GetInode(node);
  while (true) {
    const Result<std::string> path = co_await filesystem_.GetDirectoryPath(inode);
    const auto location = filesystem_.FindKnownLocation(inode);
    if (!path.ok() || !location) co_return;
    // After a data loss, a directory can lack its entry.
    const auto names = co_await filesystem_.ResolveNames(location->parent, {location->name});
    if (!names.ok() || names->front().inode != inode) co_return;
    if (kernel_.is_stopped() || !MayBeMisplaced(node)) co_return;
    const TimePoint deadline = directories_.RecordMisplacement(node, GetTime()) + kMoveTimeout;
    co_await AwaitUntil(std::max(deadline, GetTime() + kLateMoveTimeout),
                        kernel_.access().RefreshPath({*path}));
    if (!MayBeMisplaced(node) || GetTime() >= deadline || thread == 0) co_return;
    // A rename checks permissions under the lock that makes each further attempt fail.
    if (thread) {
      const auto may_be_renaming =
          co_await AwaitUntil(deadline, kernel_.inspector().MayBeRenaming(*thread));
      if (may_be_renaming.value_or(true)) co_return;
    }
    co_await SleepFor(kMoveRetryDelay);
  }
}

Task<> DirectoryMover::FollowMoveToCachedName(EntryKey key) {
  const std::optional<std::string> parent = directories_.FindPath(key.parent);
  if (!parent || kernel_.is_stopped()) co_return;
  const std::string path = parent->empty() ? key.name : *parent + "/" + key.name;
  co_await AwaitFor(kRevalidationTimeout, kernel_.access().RefreshPath({path}));
}

void DirectoryMover::FollowReplacedDirectory(const EntryKey& key, InodeId inode) {
  const KernelNodeId node = directories_.FindNode(key);
  if (!node || nodes_.GetInode(node) == inode || !detached_directories_.insert(node).second) return;
  tasks_.Spawn([this, node]() -> Task<> {
    co_await SleepFor(kForgetDelay);
    if (directories_.FindEntry(node).parent && !nodes_.IsRetired(node))
      co_await FollowMove(node, 0);
    detached_directories_.erase(node);
  });
}

Task<> DirectoryMover::RepeatFailedMove(pid_t thread, EntryKey key) {
  const KernelNodeId node = directories_.FindFailedMove(thread, key);
  if (!node || kernel_.access().IsOwnThread(thread)) co_return;
  co_await ResolveLastMove(thread);
  if (MayBeMisplaced(node)) co_await FollowMove(node, std::nullopt);
}

Task<> DirectoryMover::ResolveLastMove(pid_t thread) {
  const KernelNodeId node = directories_.FindUnconfirmedMove(thread);
  if (!node || kernel_.is_stopped() || kernel_.access().IsOwnThread(thread)) co_return;
  const auto parent = co_await AwaitFor(kMoveTimeout, kernel_.access().GetParent(node));
  if (directories_.FindUnconfirmedMove(thread) == node) {
    directories_.ResolveMove(thread, parent.value_or(InodeId{}));
  }
}

}  // namespace hivefs
