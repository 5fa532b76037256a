#pragma once

#include "fuse/caller/caller_inspector.h"
#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

// Answers from the model's state what LinuxCallerInspector reads from /proc.
class SimulatedCallerInspector final : public CallerInspector {
 public:
  explicit SimulatedCallerInspector(Kernel& kernel) : kernel_(kernel) {}

  CallerProbe GetCallerProbe() override;
  bool HasExited(pid_t thread_id) const override;
  Future<AppendFlag> GetAppendFlag(pid_t thread_id) override;
  Future<bool> HasExplicitOffset(OffsetRequest request) override;
  Future<bool> IsInTruncatingOpen(pid_t thread_id) override;
  Future<CallKind> GetCallKind(pid_t thread_id) override;
  Future<bool> IsCheckingPermission(pid_t thread_id) override;
  Future<LookupPurpose> GetLookupPurpose(pid_t thread_id, const std::string& name,
                                         const std::set<std::string>& kernel_names) override;
  Future<std::optional<ReaderState>> GetReaderState(pid_t thread_id) override;
  bool MayReaderSleepWithPages() const override { return kernel_.SleepsWithPages(); }
  Future<std::optional<uint64_t>> FindPageWait(pid_t thread_id, InodeId inode) override;
  Future<std::optional<std::vector<pid_t>>> ListRunnableThreads() override;

 private:
  Kernel& kernel_;
};

}  // namespace hivefs::kernel_model
