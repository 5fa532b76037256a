#include "fuse/names/link_count_guard.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr uint32_t kSafeLinkCount = 2;
constexpr int kMaxAttemptCount = 8;
// Most callers confirm their reply by then, with another request.
constexpr Duration kConfirmationDelay = 5ms;

}  // namespace

struct LinkCountGuard::RemovalCall {
  RequestHeader request;
  EntryKey key;
  std::vector<KernelNodeId> nodes;
  std::set<KernelNodeId> raised_nodes;
  std::shared_ptr<KernelLinks::Removal> removal = std::make_shared<KernelLinks::Removal>();
};

Task<Status> LinkCountGuard::RemoveLink(RequestHeader request, EntryKey key,
                                        InterruptFlag interrupt, Removal removal,
                                        std::optional<EntryKey> source) {
  RemovalCall call{request, key, state_.ListNodes(key, request.thread)};
  // The kernel looks the target up after the source, and sends no request if both have one node.
  if (source && !call.nodes.empty() && !nodes_.IsRetired(key.parent)) {
    std::set<InodeId> moved_inodes;
    for (const KernelNodeId node : state_.ListNodes(*source))
      moved_inodes.insert(nodes_.GetInode(node));
    std::erase_if(call.nodes, [&](KernelNodeId node) {
      return S_ISDIR(GetFileType(node)) && moved_inodes == std::set{nodes_.GetInode(node)};
    });
  }
  // The hive can ask whether the file is open before it answers.
  const KernelNodeId removed_node = FindCheckedNode(request.thread, key);
  state_.SetLastEntryRemoved(removed_node, true);
  Status status;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const auto orphan = co_await PrepareRemoval(call, attempt > 0 || call.nodes.size() > 1);
    status = orphan.status();
    if (!status.ok()) break;
    status = co_await removal(*orphan);
    if (!*orphan || status.ToErrno() != ESTALE) break;
  }
  state_.SetLastEntryRemoved(removed_node, status.ok());
  if (!status.ok() && !interrupt->IsCancelled()) RemoveUnusableEntries(key);
  if (call.raised_nodes.empty()) co_return status;
  for (const KernelNodeId node : call.raised_nodes) entries_.RevokeNode(node);
  call.removal->reply = status.ok() ? entries_.AddLockedReply(request.thread, request.node)
                                    : std::make_shared<SentReply>(GetTime());
  tasks_.Spawn([this, reply = call.removal->reply, directory = request.node]() -> Task<> {
    co_await SleepFor(kConfirmationDelay);
    if (!reply->IsApplied()) entries_.ConfirmExitedThreads();
    if (!reply->IsApplied()) co_await kernel_.LockNode(directory, /*is_directory=*/true);
  });
  co_return status;
}

Task<Result<InodeId>> LinkCountGuard::PrepareRemoval(RemovalCall& call, bool needs_refresh) {
  InodeId named_inode;
  if (needs_refresh) {
    const std::vector<ResolvedName> names = HIVEFS_CO_TRY(
        co_await filesystem_.ResolveNames(nodes_.GetInode(call.key.parent), {call.key.name}));
    named_inode = names[0].inode;
    const uint32_t opcode = call.request.opcode;
    if (!named_inode && (opcode == FUSE_UNLINK || opcode == FUSE_RMDIR))
      co_return Status::FromErrno(ENOENT);
  }
  InodeId orphan;
  for (const KernelNodeId node : call.nodes) {
    if (call.raised_nodes.contains(node) || GetFileType(node) == 0) continue;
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
    if (attributes->link_count == 0 || GetFileType(node) == 0) continue;
    const bool is_directory = S_ISDIR(attributes->mode);
    if ((!needs_refresh || inode == named_inode) && (is_directory || attributes->link_count == 1)) {
      orphan = inode;
    } else if (is_directory) {
      co_return moves_.RestartCall(call.request.thread, "another host has moved the directory");
    } else {
      call.raised_nodes.insert(node);
      state_.AddRemoval(node, call.removal);
      HIVEFS_CO_TRY(co_await RaiseLinkCount(call.request.thread, node));
    }
  }
  co_return orphan;
}

KernelNodeId LinkCountGuard::FindCheckedNode(pid_t thread, const EntryKey& key) const {
  const std::vector<KernelNodeId> nodes = state_.ListNodes(key, thread);
  return nodes.size() == 1 ? nodes.front() : KernelNodeId{};
}

void LinkCountGuard::RemoveUnusableEntries(const EntryKey& key) {
  const InodeId usable_inode = entries_.grants().FindUsableInode(key, GetTime());
  for (const KernelNodeId node : state_.ListNodes(key)) {
    if (nodes_.GetInode(node) != usable_inode) state_.RemoveEntry(key, node);
  }
}

// The result stays valid, since the kernel then discards the replies to all earlier requests.
Task<Status> LinkCountGuard::RaiseLinkCount(pid_t thread, KernelNodeId node) {
  const auto position = raising_nodes_.insert(node);
  const absl::Cleanup end_raise = [&] {
    raising_nodes_.erase(position);
    raise_finished_.NotifyAll();
  };
  const TimePoint deadline = GetTime() + kKernelWaitTimeout;
  for (int attempt = 0; attempt < kMaxAttemptCount && GetTime() < deadline; ++attempt) {
    // Until the marker is read, the kernel must discard the count.
    co_await permissions_.ReadMarker(node, kKernelWaitTimeout);
    const auto actual = co_await kernel_.RefreshNode(node, kKernelWaitTimeout);
    if (actual && actual->attributes.link_count >= kSafeLinkCount) co_return Status();
    // The caller holds a reference to its node, so a node that the kernel lacks is another one.
    if (!actual && !kernel_.InvalidateAttributes(node)) co_return Status();
    co_await SleepFor(1ms * (1 << attempt));  // An update of the size may have discarded the reply.
  }
  // A restarted call finds no retired node.
  if (GetFileType(node) == 0 ||
      (nodes_.IsRetired(node) && moves_.directories().MayBeRepeatingCall(thread, GetTime()))) {
    co_return Status();
  }
  co_return moves_.RestartCall(thread, "the kernel's link count cannot be raised");
}

Task<> LinkCountGuard::WaitForRaisedLinkCount(KernelNodeId node) {
  const TimePoint deadline = GetTime() + kKernelWaitTimeout;
  while (raising_nodes_.contains(node) && GetTime() < deadline) {
    co_await AwaitUntil(deadline, raise_finished_.Wait());
  }
}

std::optional<uint32_t> LinkCountGuard::ChooseLinkCount(const RequestHeader& request,
                                                        KernelNodeId node, uint32_t true_count) {
  using enum KernelLinks::RemovalState;
  const KernelLinks::RemovalState state = state_.GetRemovalState(node);
  if (true_count != 1 || state == kNone) return true_count;
  // Only a GETATTR shows its reply to the caller. After the decrement, a raised count would last.
  if ((state == kRunning && request.opcode != FUSE_GETATTR) ||
      kernel_.access().IsOwnThread(request.thread)) {
    return kSafeLinkCount;
  }
  return std::nullopt;
}

}  // namespace hivefs
