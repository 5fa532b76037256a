// Keeps the kernel's decrement of a link count from reaching 0 while the file has a name.

#include <linux/fuse.h>

#include "async/wait.h"
#include "fuse/coherence/name_coherence.h"

namespace hivefs {
namespace {

using RemovalState = KernelLinks::RemovalState;

constexpr uint32_t kSafeLinkCount = 2;
// Unlike a file handle, a path may need a lock that the removal's caller holds.
constexpr Duration kPathTimeout = 100ms;
// Most callers confirm their reply by then, with another request.
constexpr Duration kConfirmationDelay = 5ms;

}  // namespace

Task<Status> NameCoherence::RemoveLink(Request request, EntryKey key, Task<Status> change) {
  const auto removal = std::make_shared<KernelLinks::Removal>();
  std::map<KernelNodeId, bool> is_raised;
  const auto raise_link_counts = [&](uint32_t min_count, bool has_entry) -> Task<> {
    for (const KernelNodeId node : links_.ListNodes(key)) {
      const auto known = co_await filesystem_.GetKnownAttributes(nodes_.GetInode(node));
      if (!known.ok() || known->link_count < min_count || permissions_.GetFileType(node) == 0)
        continue;
      if (!is_raised.contains(node)) links_.AddRemoval(node, removal);
      if (is_raised[node]) continue;
      const auto path = has_entry ? FindEntryPath(key) : FindPath(node);
      is_raised[node] = co_await RaiseLinkCount(node, path);
    }
  };
  co_await raise_link_counts(2, /*has_entry=*/true);
  const Status status = co_await change;
  // Another host may have added a link, or given the name to another file.
  if (status.ok()) co_await raise_link_counts(1, /*has_entry=*/false);
  if (is_raised.empty()) co_return status;
  for (const auto& item : is_raised) grants_.RevokeNode(item.first, GetTime());
  RunActions();
  removal->reply = status.ok() ? grants_.GetLockedReply(request.thread, request.node)
                               : std::make_shared<SentReply>(GetTime());
  tasks_.Spawn([this, removal, directory = request.node]() -> Task<> {
    co_await SleepFor(kConfirmationDelay);
    if (!removal->reply->IsApplied()) ConfirmExitedThreads();
    if (removal->reply->IsApplied()) co_return;
    if (const auto path = FindPath(directory)) co_await device_.GetNodeAccess().LockPath(*path);
  });
  co_return status;
}

// The result stays valid, since the kernel then discards the replies to all earlier requests.
Task<bool> NameCoherence::RaiseLinkCount(KernelNodeId node,
                                         std::optional<NodeAccess::NodePath> path) {
  const auto position = raising_nodes_.insert(node);
  const absl::Cleanup end_raise = [&] {
    raising_nodes_.erase(position);
    raise_finished_.NotifyAll();
  };
  for (int attempt = 0; attempt < kMaxReloadCount; ++attempt) {
    auto actual = co_await RefreshNode(node, std::nullopt, kKernelWaitTimeout);
    if (!actual && path) actual = co_await RefreshNode(node, path, kPathTimeout);
    if (!actual) break;
    if (actual->attributes.link_count >= kSafeLinkCount) co_return true;
  }
  co_return false;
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
