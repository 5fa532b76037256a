#include "fuse/names/orphan_pruner.h"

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
  std::vector<KernelNodeId> nodes;
  std::vector<FuseNotification> notifications;
  for (const InodeId inode : orphans) {
    const KernelNodeId node = nodes_.GetCurrentNode(inode);
    if (!links_.IsNameless(node) || is_open_file_(node)) continue;
    std::vector<FuseNotification> removals = reserved_directory_.TakeEntries(node);
    if (!removals.empty()) nodes.push_back(node);
    std::ranges::move(removals, std::back_inserter(notifications));
  }
  if (nodes.empty()) co_return;
  const TimePoint deadline = GetTime() + kForgetTimeout;
  co_await AwaitUntil(deadline, kernel_.SendNotifications(std::move(notifications)));
  const auto is_in_kernel = [this](KernelNodeId node) { return links_.IsNameless(node); };
  while (std::ranges::any_of(nodes, is_in_kernel) && GetTime() < deadline)
    co_await SleepFor(kForgetPollInterval);
}

Task<> OrphanPruner::PruneEntries(const std::vector<InodeId>& orphans) {
  const auto is_in_kernel = [this](KernelNodeId node) {
    return S_ISREG(permissions_.GetFileType(node));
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
