#pragma once

#include "fuse/own_calls/node_access.h"
#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

// Makes the system calls of LinuxNodeAccess through the model, each on a thread of its own.
class SimulatedNodeAccess final : public NodeAccess {
 public:
  static constexpr pid_t kFirstThreadId = 20'000'000;

  explicit SimulatedNodeAccess(Kernel& kernel) : kernel_(kernel) {}

  bool IsOwnThread(pid_t thread_id) const override { return thread_id >= kFirstThreadId; }
  Future<PathTarget> RefreshPath(const NodePath& path) override;
  Future<> LockPath(const NodePath& path) override;
  Future<InodeId> GetParent(KernelNodeId directory) override;
  Future<std::optional<Attributes>> GetAttributes(KernelNodeId node, uint32_t mark_count) override;
  Future<std::optional<uint64_t>> GetCachedSize(KernelNodeId node) override;
  Future<> LockNode(KernelNodeId node) override;
  Future<bool> SyncNode(KernelNodeId node) override;
  Future<WritebackResult> WriteBackRange(KernelNodeId node, FileRange range,
                                         std::optional<pid_t> lease_holder) override;
  Future<PageState> EvictPage(KernelNodeId node, FileRange page, bool awaits_lock) override;
  Future<bool> FillPage(KernelNodeId node, uint64_t offset,
                        const std::shared_ptr<RevocableBuffer>& bytes) override;

 private:
  // Returns the result of the coroutine `calls(process)`.
  template <typename Calls>
  auto RunThread(Calls calls);

  Kernel& kernel_;
  pid_t next_thread_id_ = kFirstThreadId;
};

}  // namespace hivefs::kernel_model
