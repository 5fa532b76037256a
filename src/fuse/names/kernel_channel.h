#pragma once

#include "client/kernel/kernel_grants.h"
#include "fuse/transport/fuse_device.h"
#include "protocol/shard_map.h"

namespace hivefs {

// A request that waits this long for a kernel lock gets ESTALE, since its caller may be the holder.
inline constexpr Duration kKernelWaitTimeout = 10s;
// The query of a caller in execve can wait for the reply to that caller.
inline constexpr Duration kCallerQueryTimeout = 100ms;
inline constexpr KernelNodeId kRootNode{kRootInode.value};

using EntryKey = KernelGrants::EntryKey;

struct RequestHeader {
  uint32_t opcode = 0;
  pid_t thread = 0;
  KernelNodeId node;
};

// Sends the notifications, and makes the system calls on the mount's own nodes, for the classes of
// this directory. After Stop, its methods start neither.
class KernelChannel {
 public:
  KernelChannel(FuseDevice& device, const KernelInodeTable& nodes)
      : device_(device), nodes_(nodes) {}

  void Stop() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }
  NodeAccess& access() const { return device_.GetNodeAccess(); }
  CallerInspector& inspector() const { return device_.GetCallerInspector(); }

  // Returns false if the kernel lacks `node`.
  bool InvalidateAttributes(KernelNodeId node) {
    return is_stopped_ || device_.InvalidateAttributes(node.value);
  }
  // Returns the errno of the last notification, or 0.
  Future<int> SendNotifications(std::vector<FuseNotification> notifications);
  // Makes the kernel send a GETATTR of `node`, which needs no lock, and returns the attributes that
  // it has afterwards. Returns nullopt if the kernel lacks `node`, or after `timeout`.
  Task<std::optional<NodeAccess::PathTarget>> RefreshNode(KernelNodeId node, Duration timeout);
  // Makes the kernel send a request while it holds the lock of `node`.
  Future<> LockNode(KernelNodeId node, bool is_directory);

 private:
  FuseDevice& device_;
  const KernelInodeTable& nodes_;
  bool is_stopped_ = false;
};

}  // namespace hivefs
