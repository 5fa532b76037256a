#include "fuse/names/orphan_pruner.h"

#include <absl/cleanup/cleanup.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// A node that the kernel keeps for longer is reported as open, until the next query.
constexpr Duration kForgetTimeout = 1s;
// For a node that was in use at the last query, so that it does not slow each one.
constexpr Duration kRepeatedForgetTimeout = 100ms;
constexpr Duration kForgetPollInterval = 5ms;

}  // namespace

bool OrphanPruner::MayBeOpenWithoutHandle(InodeId inode) const {
  const KernelNodeId node = nodes_.GetCurrentNode(inode);
  const uint32_t type = permissions_.GetFileType(node);
  return S_ISFIFO(type) || S_ISCHR(type) || S_ISBLK(type) || links_.IsNameless(node);
}

Task<> OrphanPruner::PruneOrphans(std::vector<InodeId> orphans) {
  co_await PruneEntries(orphans);
  const TimePoint deadline = GetTime() + kForgetTimeout;
  std::vector<KernelNodeId> nodes;
  std::vector<FuseNotification> notifications;
  std::map<KernelNodeId, Future<>> emptied_directories;
  for (const InodeId inode : orphans) {
    const KernelNodeId node = nodes_.GetCurrentNode(inode);
    if (!links_.IsNameless(node) || is_open_file_(node)) continue;
    std::vector<FuseNotification> removals = reserved_directory_.TakeEntries(node);
    if (!removals.empty()) nodes.push_back(node);
    std::ranges::move(removals, std::back_inserter(notifications));
    if (!HasSubdirectory(node)) continue;
    emptied_directories.emplace(node,
                                tasks_.Submit([this, node] { return RemoveSubdirectories(node); }));
  }
  if (!notifications.empty())
    co_await AwaitUntil(deadline, kernel_.SendNotifications(std::move(notifications)));
  for (const auto& [node, removal] : emptied_directories) {
    co_await AwaitUntil(deadline, removal);
    if (!HasSubdirectory(node)) nodes.push_back(node);
  }
  const auto is_in_kernel = [this](KernelNodeId node) { return links_.IsNameless(node); };
  while (std::ranges::any_of(nodes, is_in_kernel) && GetTime() < deadline)
    co_await SleepFor(kForgetPollInterval);
}

Task<> OrphanPruner::PruneEntries(const std::vector<InodeId>& orphans) {
  const auto is_in_kernel = [this](KernelNodeId node) {
    const uint32_t type = permissions_.GetFileType(node);
    return type != 0 && !S_ISDIR(type);
  };
  std::vector<KernelNodeId> nodes;
  std::vector<FuseNotification> notifications;
  Duration timeout = kRepeatedForgetTimeout;
  for (const InodeId inode : orphans) {
    const KernelNodeId node = nodes_.GetCurrentNode(inode);
    if (!is_in_kernel(node) || is_open_file_(node)) continue;
    if (!links_.IsNameless(node)) timeout = kForgetTimeout;
    nodes.push_back(node);
    notifications.push_back(EncodePrune(node.value));
  }
  if (nodes.empty()) co_return;
  const TimePoint deadline = GetTime() + timeout;
  if (co_await AwaitUntil(deadline, kernel_.SendNotifications(std::move(notifications))) != 0)
    co_return;
  while (std::ranges::any_of(nodes, is_in_kernel) && GetTime() < deadline)
    co_await SleepFor(kForgetPollInterval);
  std::erase_if(nodes, std::not_fn(is_in_kernel));
  for (const KernelNodeId node : nodes) links_.RecordPrune(node);
  if (!nodes.empty() && !std::exchange(is_ending_watches_, true))
    tasks_.Spawn(EndWatches(std::move(nodes)));
}

Task<> OrphanPruner::RemoveSubdirectories(KernelNodeId directory) {
  if (!visited_directories_.insert(directory).second) co_return;
  const absl::Cleanup end_removal = [&] { visited_directories_.erase(directory); };
  for (const KernelNodeId node : moves_.directories().ListChildren(directory)) {
    const InodeId inode = nodes_.GetInode(node);
    const Result<AttributeReply> reply = co_await filesystem_.GetAttributes(inode);
    if (!reply.ok() && reply.status().ToErrno() != ESTALE) co_return;
    const bool is_removed = !reply.ok() || reply->attributes.link_count == 0;
    if (!is_removed && !nodes_.IsRetired(node)) {
      co_await moves_.FollowMove(node, 0);
      continue;
    }
    // Detaching `node` would drop the mounts on the moved directories below it.
    if (is_removed) co_await RemoveSubdirectories(node);
    // Once an open directory is detached, nothing removes the entries that it caches later.
    const EntryKey entry = moves_.directories().FindEntry(node);
    if (entry.parent != directory || open_directories_.contains(node) ||
        (is_removed && HasSubdirectory(node)))
      continue;
    moves_.ForgetNode(node);
    co_await kernel_.SendNotifications(std::vector(
        1, EncodeEntryInvalidation(directory.value, entry.name, /*expires_only=*/false)));
  }
}

Task<> OrphanPruner::EndWatches(std::vector<KernelNodeId> nodes) {
  for (const KernelNodeId node : nodes) {
    if (kernel_.is_stopped() || !links_.IsNameless(node)) continue;
    std::ignore = co_await filesystem_.GetAttributes(nodes_.GetInode(node));
    co_await kernel_.RefreshNode(node, kForgetTimeout);
    co_await kernel_.SendNotifications(std::vector(1, EncodePrune(node.value)));
  }
  is_ending_watches_ = false;
}

}  // namespace hivefs
