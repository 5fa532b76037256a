#pragma once

#include <fcntl.h>

#include <functional>

#include "fuse/own_calls/node_access.h"
#include "io/isolated_thread_pool.h"
#include "io/posix_file.h"

namespace hivefs {

// Reaches the nodes through the mount point. If that no longer leads to this filesystem, each call
// makes a detached mount of the FUSE connection.
class LinuxNodeAccess final : public NodeAccess {
 public:
  explicit LinuxNodeAccess(IsolatedThreadPool& threads) : threads_(threads) {}

  // `descriptor` is a clone of /dev/fuse, and stays open until Detach.
  void Attach(std::string mount_point, int descriptor);
  void Detach();
  bool IsIdle();
  dev_t device_number() const { return device_number_; }

  bool IsOwnThread(pid_t thread_id) const override;
  Future<PathTarget> RefreshPath(const NodePath& path) override;
  Future<> LockPath(const NodePath& path) override;
  Future<InodeId> GetParent(KernelNodeId directory) override;
  Future<std::optional<Attributes>> GetAttributes(KernelNodeId node, uint32_t mark_count) override;
  Future<std::optional<uint64_t>> GetCachedSize(KernelNodeId node) override;
  Future<> LockNode(KernelNodeId node) override;
  Future<bool> SyncNode(KernelNodeId node) override;
  Future<WritebackResult> WriteBackRange(KernelNodeId node, FileRange range,
                                         std::optional<pid_t> lease_holder) override;
  Future<> SendEmptyRequest() override;
  Future<> RetainSuperblock(std::future<void>&& release) override;
  Future<PageState> EvictPage(KernelNodeId node, FileRange page, bool awaits_lock) override;
  Future<bool> FillPage(KernelNodeId node, uint64_t offset,
                        const std::shared_ptr<RevocableBuffer>& bytes) override;
  bool StartReadahead(KernelNodeId node, pid_t reader, FileRange range,
                      uint64_t step_bytes) override;
  bool StartWriteback(KernelNodeId node, pid_t reader, FileRange range) override;

 private:
  // Calls `system_call` with the arguments of an "at" call for `node_name`. Returns its result.
  int CallOnNode(const std::string& node_name,
                 const std::function<int(int directory, const char* path)>& system_call) const;
  FileDescriptor OpenPath(const std::string& path) const;
  FileDescriptor OpenByHandle(KernelNodeId node) const;
  FileDescriptor OpenNode(KernelNodeId node, int flags = O_RDONLY) const;
  bool StartFileJob(KernelNodeId node, pid_t reader, std::function<void(int descriptor)> job);

  std::string mount_point_;
  int descriptor_ = -1;
  dev_t device_number_ = 0;
  IsolatedThreadPool& threads_;
  IsolatedThreadPool readahead_threads_{"fuse-readahead", 2};
  IsolatedThreadPool superblock_threads_{"fuse-superblock", 1};
};

}  // namespace hivefs
