#include "fuse/names/kernel_channel.h"

#include "async/wait.h"

namespace hivefs {

Future<int> KernelChannel::SendNotifications(std::vector<FuseNotification> notifications) {
  if (is_stopped_) return MakeReadyFuture(int{ENOTCONN});
  return device_.SendNotifications(std::move(notifications));
}

Task<std::optional<NodeAccess::PathTarget>> KernelChannel::RefreshNode(KernelNodeId node,
                                                                       Duration timeout) {
  if (is_stopped_) co_return std::nullopt;
  const auto actual = co_await AwaitFor(timeout, access().RefreshPath({.node = node}));
  co_return actual && actual->inode == nodes_.GetInode(node) ? actual : std::nullopt;
}

Future<> KernelChannel::LockNode(KernelNodeId node, bool is_directory) {
  if (is_stopped_) return MakeReadyFuture(Unit{});
  // A lookup in the reserved directory would move the only entry of a directory.
  if (is_directory) return access().LockPath({.node = node});
  return access().LockPath(
      {NodeAccess::GetDirectoryName() + "/" + NodeAccess::FormatNodeName(node)});
}

}  // namespace hivefs
