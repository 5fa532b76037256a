#pragma once

#include <fcntl.h>

#include <functional>

#include "fuse/coherence/node_access.h"
#include "fuse/transport/isolated_thread_pool.h"
#include "io/posix_file.h"

namespace hivefs {

// Reaches the nodes through the mount point. If that no longer leads to this filesystem, each call
// makes a detached mount of the FUSE connection, which needs CAP_SYS_ADMIN and Linux 5.15.
class LinuxNodeAccess final : public NodeAccess {
 public:
  // `descriptor` is a clone of /dev/fuse, and stays open until Detach.
  void Attach(std::string mount_point, int descriptor);
  void Detach();
  bool IsIdle() { return threads_.GetWorkCount() + readahead_threads_.GetWorkCount() == 0; }

  bool IsOwnThread(pid_t thread_id) const override;
  bool HasExited(pid_t thread_id) const override;
  bool HasProcessExited(pid_t process_id) const override;
  bool IsVisible(pid_t thread_id) const override;
  bool IsInInitialPidNamespace() const override { return is_in_initial_pid_namespace_; }
  Future<PathTarget> RefreshPath(const NodePath& path) override;
  Future<> LockPath(const NodePath& path) override;
  Future<InodeId> GetParent(KernelNodeId directory) override;
  Future<bool> MayBeRenaming(pid_t thread_id) override;
  Future<std::optional<Attributes>> GetAttributes(KernelNodeId node, uint32_t mark_count) override;
  Future<std::optional<uint64_t>> GetCachedSize(KernelNodeId node) override;
  Future<> LockNode(KernelNodeId node) override;
  Future<bool> SyncNode(KernelNodeId node) override;
  Future<WritebackResult> WriteBackRange(KernelNodeId node, FileRange range,
                                         std::optional<pid_t> lease_holder) override;
  Future<PageState> EvictPage(KernelNodeId node, FileRange page, bool awaits_lock) override;
  Future<bool> FillPage(KernelNodeId node, uint64_t offset,
                        const std::shared_ptr<RevocableBuffer>& bytes) override;
  Future<AppendFlag> GetAppendFlag(pid_t thread_id) override;
  Future<bool> HasExplicitOffset(OffsetRequest request) override;
  Future<bool> IsInTruncatingOpen(pid_t thread_id) override;
  Future<std::optional<AppendCall>> FindAppendCall(pid_t thread_id, bool has_append_mode) override;
  Future<InodeLockUse> GetInodeLockUse(pid_t thread_id) override;
  Future<pid_t> GetProcessId(pid_t thread_id) override;
  Future<std::optional<std::set<uint32_t>>> GetGroups(pid_t thread_id, uint32_t uid) override;
  Future<PositionHint> GetPositionUse(DirectCall call) override;
  Future<CallKind> GetCallKind(pid_t thread_id) override;
  Future<LookupPurpose> GetLookupPurpose(pid_t thread_id, const std::string& name,
                                         const std::set<std::string>& kernel_names) override;
  Future<std::optional<ReaderState>> GetReaderState(pid_t thread_id) override;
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
  bool is_in_initial_pid_namespace_ = false;
  IsolatedThreadPool threads_{"fuse-access", 16};
  IsolatedThreadPool readahead_threads_{"fuse-readahead", 2};
  // An AppendCall can outlast the mount.
  const std::shared_ptr<Unit> lifetime_ = std::make_shared<Unit>();
};

}  // namespace hivefs
