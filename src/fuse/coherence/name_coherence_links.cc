// Keeps the kernel's decrement of a link count from reaching 0 while the file has a name.

#include <linux/fuse.h>

#include "async/wait.h"
#include "fuse/coherence/name_coherence.h"
#include "protocol/metadata.h"
#include "protocol/shard_map.h"

namespace hivefs {
namespace {

using RemovalState = KernelLinks::RemovalState;

constexpr uint32_t kSafeLinkCount = 2;
constexpr int kMaxAttemptCount = 8;
// Unlike a file handle, a path may need a lock that the removal's caller holds.
constexpr Duration kPathTimeout = 100ms;
constexpr Duration kRepeatedCallPathTimeout = 3s;
// Most callers confirm their reply by then, with another request.
constexpr Duration kConfirmationDelay = 5ms;

}  // namespace

struct NameCoherence::RemovalCall {
  Request request;
  EntryKey key;
  std::vector<KernelNodeId> nodes;
  std::set<KernelNodeId> raised_nodes;
  std::shared_ptr<KernelLinks::Removal> removal = std::make_shared<KernelLinks::Removal>();
};

Task<Status> NameCoherence::RemoveLink(Request request, EntryKey key, InterruptFlag interrupt,
                                       LinkRemoval change, std::optional<EntryKey> source) {
  RemovalCall call{request, key, links_.ListNodes(key, request.thread)};
  // The kernel looks the target up after the source, and sends no request if it finds the same
  // node.
  if (source && !call.nodes.empty() && !nodes_.IsRetired(key.parent)) {
    std::set<InodeId> moved_inodes;
    for (const KernelNodeId node : links_.ListNodes(*source))
      moved_inodes.insert(nodes_.GetInode(node));
    std::erase_if(call.nodes, [&](KernelNodeId node) {
      return S_ISDIR(permissions_.GetFileType(node)) &&
             moved_inodes == std::set{nodes_.GetInode(node)};
    });
  }
  // The hive can ask whether the file is open before it answers.
  const KernelNodeId removed_node = FindCheckedNode(request, key);
  links_.SetLastEntryRemoved(removed_node, true);
  Status status;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const auto orphan = co_await PrepareRemoval(call, attempt > 0 || call.nodes.size() > 1);
    status = orphan.status();
    if (!status.ok()) break;
    status = co_await change(*orphan);
    if (!*orphan || status.ToErrno() != ESTALE) break;
  }
  links_.SetLastEntryRemoved(removed_node, status.ok());
  if (status.ok()) {
    for (const KernelNodeId node : call.nodes) links_.RecordDecrement(node);
  } else if (!interrupt->IsCancelled()) {
    RemoveUnusableEntries(key);
  }
  if (call.raised_nodes.empty()) co_return status;
  for (const KernelNodeId node : call.raised_nodes) grants_.RevokeNode(node, GetTime());
  RunActions();
  call.removal->reply = status.ok() ? grants_.GetLockedReply(request.thread, request.node)
                                    : std::make_shared<SentReply>(GetTime());
  tasks_.Spawn([this, removal = call.removal, directory = request.node]() -> Task<> {
    co_await SleepFor(kConfirmationDelay);
    if (!removal->reply->IsApplied()) ConfirmExitedThreads();
    if (removal->reply->IsApplied()) co_return;
    if (const auto path = FindPath(directory)) co_await device_.GetNodeAccess().LockPath(*path);
  });
  co_return status;
}

Task<Result<InodeId>> NameCoherence::PrepareRemoval(RemovalCall& call, bool needs_refresh) {
  InodeId named_inode;
  if (needs_refresh) named_inode = HIVEFS_CO_TRY(co_await ResolveRemovedName(call));
  InodeId orphan;
  for (const KernelNodeId node : call.nodes) {
    if (call.raised_nodes.contains(node) || permissions_.GetFileType(node) == 0) continue;
    const InodeId inode = nodes_.GetInode(node);
    Result<Attributes> attributes = Attributes();
    if (needs_refresh) {
      const Status status = co_await filesystem_.RefreshFile(inode);
      if (!status.ok()) attributes = status;
    }
    if (attributes.ok()) attributes = co_await filesystem_.GetKnownAttributes(inode);
    if (attributes.status().ToErrno() == ESTALE) continue;
    HIVEFS_CO_TRY(attributes.status());
    // The kernel cannot have forgotten the node that the caller has.
    if (attributes->link_count == 0 || permissions_.GetFileType(node) == 0) continue;
    const bool is_directory = S_ISDIR(attributes->mode);
    if ((!needs_refresh || inode == named_inode) && (is_directory || attributes->link_count == 1)) {
      orphan = inode;
    } else if (is_directory) {
      if (call.request.thread == 0) co_await WaitForNameTimeout(call, inode);
      co_return RefuseRequest(call.request, "another host has moved the directory");
    } else {
      call.raised_nodes.insert(node);
      links_.AddRemoval(node, call.removal);
      HIVEFS_CO_TRY(co_await RaiseLinkCount(call, node));
    }
  }
  co_return orphan;
}

Task<Result<InodeId>> NameCoherence::ResolveRemovedName(const RemovalCall& call) {
  const std::vector<ResolvedName> names = HIVEFS_CO_TRY(
      co_await filesystem_.ResolveNames(nodes_.GetInode(call.key.parent), {call.key.name}));
  if (!names[0].inode &&
      (call.request.opcode == FUSE_UNLINK || call.request.opcode == FUSE_RMDIR)) {
    co_return Status::FromErrno(ENOENT);
  }
  co_return names[0].inode;
}

// Nothing identifies the lookup of a restarted call without a thread id. That call succeeds only if
// RemoveUnusableEntries has removed the node of `inode`.
Task<> NameCoherence::WaitForNameTimeout(const RemovalCall& call, InodeId inode) {
  const TimePoint deadline = GetTime() + 2 * kLeaseDuration;
  while (grants_.FindUsableInode(call.key, GetTime()) == inode && GetTime() < deadline) {
    co_await SleepFor(kConfirmationDelay);
  }
}

KernelNodeId NameCoherence::FindCheckedNode(const Request& request, const EntryKey& key) const {
  const std::vector<KernelNodeId> nodes = links_.ListNodes(key, request.thread);
  return nodes.size() == 1 ? nodes.front() : KernelNodeId{};
}

// The next holder of the lock looks `key` up again, and gets its node from a later reply unless the
// name is cached.
void NameCoherence::RemoveUnusableEntries(const EntryKey& key) {
  const InodeId usable_inode = grants_.FindUsableInode(key, GetTime());
  for (const KernelNodeId node : links_.ListNodes(key)) {
    if (nodes_.GetInode(node) != usable_inode) links_.RemoveEntry(key, node);
  }
}

// The result stays valid, since the kernel then discards the replies to all earlier requests.
Task<Status> NameCoherence::RaiseLinkCount(const RemovalCall& call, KernelNodeId node) {
  const auto position = raising_nodes_.insert(node);
  const absl::Cleanup end_raise = [&] {
    raising_nodes_.erase(position);
    raise_finished_.NotifyAll();
  };
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const Duration timeout = attempt == 0 ? kPathTimeout : kRepeatedCallPathTimeout;
    co_await ReadMarker(node, timeout);  // Until then, the kernel must discard the count.
    auto actual = co_await RefreshNode(node, std::nullopt, kKernelWaitTimeout);
    if (!actual) {
      const InodeId named_inode = HIVEFS_CO_TRY(co_await ResolveRemovedName(call));
      if (named_inode == nodes_.GetInode(node)) {
        actual = co_await RefreshNode(node, FindEntryPath(call.key), timeout);
      }
    }
    if (!actual) actual = co_await RefreshNode(node, FindPath(node), timeout);
    if (!actual) {
      if (attempt == 0 && directories_.MayBeRepeatingCall(call.request.thread, GetTime())) continue;
      break;
    }
    if (actual->attributes.link_count >= kSafeLinkCount) co_return Status();
    co_await SleepFor(1ms * (1 << attempt));  // An update of the size may have discarded the reply.
  }
  if (permissions_.GetFileType(node) == 0 || links_.HasSecondLink(node)) co_return Status();
  // A restarted call finds no retired node.
  if (nodes_.IsRetired(node) && directories_.MayBeRepeatingCall(call.request.thread, GetTime())) {
    co_return Status();
  }
  // If the mount can reach no node, the restarted call gets a new one with the current count. The
  // users of a FIFO or socket, and the descriptors of a file, must share one node.
  if (!co_await RefreshNode({kRootInode.value}, std::nullopt, kKernelWaitTimeout)) {
    const uint32_t type = permissions_.GetFileType(node);
    if ((S_ISREG(type) || S_ISLNK(type)) && !nodes_.IsRetired(node) && !is_open_file_(node)) {
      nodes_.Retire(nodes_.GetInode(node));
    }
  }
  co_return RefuseRequest(call.request, "the kernel's link count cannot be raised");
}

Task<> NameCoherence::WaitForRaisedLinkCount(KernelNodeId node) {
  const TimePoint deadline = GetTime() + kKernelWaitTimeout;
  while (raising_nodes_.contains(node) && GetTime() < deadline) {
    co_await AwaitUntil(deadline, raise_finished_.Wait());
  }
}

std::optional<uint32_t> NameCoherence::ChooseLinkCount(const Request& request, KernelNodeId node,
                                                       uint32_t true_count) {
  const RemovalState state = links_.GetRemovalState(node);
  if (true_count != 1 || state == RemovalState::kNone) return true_count;
  // Only a GETATTR shows its reply to the caller. After the decrement, a raised count would last.
  if ((state == RemovalState::kRunning && request.opcode != FUSE_GETATTR) ||
      device_.GetNodeAccess().IsOwnThread(request.thread)) {
    return kSafeLinkCount;
  }
  return std::nullopt;
}

}  // namespace hivefs
