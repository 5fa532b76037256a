#pragma once

#include <memory>

#include "fuse/caller/caller_inspector.h"
#include "io/isolated_thread_pool.h"

namespace hivefs {

// Reads /proc on `threads`, because a read there can wait for the caller, and so for the mount.
class LinuxCallerInspector final : public CallerInspector {
 public:
  explicit LinuxCallerInspector(IsolatedThreadPool& threads) : threads_(threads) {}

  // `device_number` is that of the mounted filesystem. This precedes all queries.
  void SetDeviceNumber(dev_t device_number) { device_number_ = device_number; }

  CallerProbe GetCallerProbe() override { return ReadCallerState; }
  bool HasExited(pid_t thread_id) const override;
  bool HasProcessExited(pid_t process_id) const override;
  Future<AppendFlag> GetAppendFlag(pid_t thread_id) override;
  Future<bool> HasExplicitOffset(OffsetRequest request) override;
  Future<bool> IsInTruncatingOpen(pid_t thread_id) override;
  Future<std::optional<AppendCall>> FindAppendCall(pid_t thread_id, bool has_append_mode) override;
  Future<pid_t> GetProcessId(pid_t thread_id) override;
  Future<std::optional<std::set<uint32_t>>> GetGroups(pid_t thread_id, uint32_t uid) override;
  Future<PositionHint> GetPositionUse(DirectCall call) override;
  Future<CallKind> GetCallKind(pid_t thread_id) override;
  Future<bool> IsCheckingPermission(pid_t thread_id) override;
  Future<LookupPurpose> GetLookupPurpose(pid_t thread_id, const std::string& name,
                                         const std::set<std::string>& kernel_names) override;
  Future<std::optional<RenameCall>> FindRenameCall(pid_t thread_id) override;
  Future<InodeLockUse> GetInodeLockUse(pid_t thread_id) override;
  Future<bool> MayBeRenaming(pid_t thread_id) override;
  Future<std::optional<ReaderState>> GetReaderState(pid_t thread_id) override;
  bool MayReaderSleepWithPages() const override;
  Future<std::optional<uint64_t>> FindPageWait(pid_t thread_id, InodeId inode) override;
  Future<std::optional<std::vector<pid_t>>> ListRunnableThreads() override;

 private:
  IsolatedThreadPool& threads_;
  dev_t device_number_ = 0;
  // An AppendCall can outlast the mount.
  const std::shared_ptr<Unit> lifetime_ = std::make_shared<Unit>();
};

}  // namespace hivefs
