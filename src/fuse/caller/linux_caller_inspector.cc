#include "fuse/caller/linux_caller_inspector.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "fuse/caller/caller_hints.h"
#include "fuse/caller/caller_mounts.h"
#include "fuse/caller/reader_threads.h"
#include "io/posix_file.h"

namespace hivefs {

bool LinuxCallerInspector::HasExited(pid_t thread_id) const { return HasThreadExited(thread_id); }

// A pidfd is readable once all threads of its process have exited. Unlike /proc, it cannot block.
bool LinuxCallerInspector::HasProcessExited(pid_t process_id) const {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  pollfd state{.fd = process.get(), .events = POLLIN};
  return poll(&state, 1, 0) > 0 || HasExited(process_id);
}

Future<AppendFlag> LinuxCallerInspector::GetAppendFlag(pid_t thread_id) {
  return threads_.Submit([thread_id] { return ReadAppendFlag(thread_id); });
}

Future<bool> LinuxCallerInspector::HasExplicitOffset(OffsetRequest request) {
  return threads_.Submit([request] { return IsInCallWithOffset(request); });
}

Future<bool> LinuxCallerInspector::IsInTruncatingOpen(pid_t thread_id) {
  return threads_.Submit([thread_id] { return (ReadOpenFlags(thread_id) & O_TRUNC) != 0; });
}

Future<std::optional<AppendCall>> LinuxCallerInspector::FindAppendCall(pid_t thread_id,
                                                                       bool has_append_mode) {
  const std::weak_ptr<Unit> lifetime = lifetime_;
  return threads_.Submit([=, this]() -> std::optional<AppendCall> {
    if (!IsInSynchronousAppend(thread_id, has_append_mode)) return std::nullopt;
    const std::optional<uint64_t> count = ReadWriteCallCount(thread_id);
    if (!count) return std::nullopt;
    const auto is_running = [=, this] {
      if (lifetime.expired()) return MakeReadyFuture(false);
      return threads_.Submit([=] { return ReadWriteCallCount(thread_id) == count; });
    };
    return AppendCall{thread_id, *count, is_running};
  });
}

Future<pid_t> LinuxCallerInspector::GetProcessId(pid_t thread_id) {
  return threads_.Submit([thread_id] { return ReadProcessId(thread_id); });
}

Future<std::optional<std::set<uint32_t>>> LinuxCallerInspector::GetGroups(pid_t thread_id,
                                                                          uint32_t uid) {
  return threads_.Submit([thread_id, uid] { return ReadGroups(thread_id, uid); });
}

Future<PositionHint> LinuxCallerInspector::GetPositionUse(DirectCall call) {
  return threads_.Submit([call] { return ReadPositionUse(call); });
}

Future<CallKind> LinuxCallerInspector::GetCallKind(pid_t thread_id) {
  return threads_.Submit([thread_id] { return ReadCallKind(thread_id); });
}

Future<bool> LinuxCallerInspector::IsCheckingPermission(pid_t thread_id) {
  return threads_.Submit([thread_id] { return IsInPermissionCheck(thread_id); });
}

Future<LookupPurpose> LinuxCallerInspector::GetLookupPurpose(
    pid_t thread_id, const std::string& name, const std::set<std::string>& kernel_names) {
  return threads_.Submit([=, this] {
    const LookupPurpose purpose = ReadLookupPurpose(thread_id, name);
    if (purpose != LookupPurpose::kCreation) return purpose;
    return MayHaveMountBelow(thread_id, device_number_, kernel_names) ? LookupPurpose::kOther
                                                                      : purpose;
  });
}

Future<std::optional<RenameCall>> LinuxCallerInspector::FindRenameCall(pid_t thread_id) {
  return threads_.Submit([thread_id] { return ReadRenameCall(thread_id); });
}

Future<InodeLockUse> LinuxCallerInspector::GetInodeLockUse(pid_t thread_id) {
  return threads_.Submit([thread_id] { return ReadInodeLockUse(thread_id); });
}

Future<bool> LinuxCallerInspector::MayBeRenaming(pid_t thread_id) {
  return threads_.Submit([thread_id] { return MayBeInRename(thread_id); });
}

Future<std::optional<ReaderState>> LinuxCallerInspector::GetReaderState(pid_t thread_id) {
  return threads_.Submit([thread_id] { return ReadReaderState(thread_id); });
}

bool LinuxCallerInspector::MayReaderSleepWithPages() const {
  static const bool kResult = DoesKernelSleepWithPages();
  return kResult;
}

Future<std::optional<uint64_t>> LinuxCallerInspector::FindPageWait(pid_t thread_id, InodeId inode) {
  return threads_.Submit([thread_id, inode] { return ReadPageWait(thread_id, inode); });
}

Future<std::optional<std::vector<pid_t>>> LinuxCallerInspector::ListRunnableThreads() {
  return threads_.Submit(&ScanRunnableThreads);
}

}  // namespace hivefs
