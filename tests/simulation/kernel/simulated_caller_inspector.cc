#include "simulation/kernel/simulated_caller_inspector.h"

#include "simulation/kernel/simulated_node_access.h"

namespace hivefs::kernel_model {
namespace {

const PageWaiter* FindPageWaiter(const Kernel& kernel, pid_t thread_id) {
  const auto found = kernel.page_waiters.find(thread_id);
  return found != kernel.page_waiters.end() && found->second.IsAsleep() ? &found->second : nullptr;
}

}  // namespace

CallerProbe SimulatedCallerInspector::GetCallerProbe() {
  return [this](pid_t thread_id) {
    const auto found = kernel_.threads.find(thread_id);
    if (found == kernel_.threads.end()) return CallerState::kUnknown;
    return found->second->is_killed ? CallerState::kDying : CallerState::kAlive;
  };
}

bool SimulatedCallerInspector::HasExited(pid_t thread_id) const {
  return thread_id < SimulatedNodeAccess::kFirstThreadId && !kernel_.threads.contains(thread_id);
}

// The workloads do not use RWF_APPEND, but /proc shows nothing of thread 0.
Future<AppendFlag> SimulatedCallerInspector::GetAppendFlag(pid_t thread_id) {
  return kernel_.RunMountThread([thread_id]() -> Task<AppendFlag> {
    co_return thread_id != 0 ? AppendFlag::kNone : AppendFlag::kMayAppend;
  });
}

// The model has neither io_uring nor O_DIRECT, so each call has chosen its offset.
Future<bool> SimulatedCallerInspector::HasExplicitOffset(OffsetRequest /*request*/) {
  return kernel_.RunMountThread([]() -> Task<bool> { co_return true; });
}

Future<bool> SimulatedCallerInspector::IsInTruncatingOpen(pid_t thread_id) {
  return kernel_.RunMountThread([this, thread_id]() -> Task<bool> {
    co_return kernel_.truncating_open_ids.contains(thread_id);
  });
}

// The model repeats each call that checks a directory, so none needs to be told apart.
Future<CallKind> SimulatedCallerInspector::GetCallKind(pid_t thread_id) {
  return kernel_.RunMountThread([this, thread_id]() -> Task<CallKind> {
    co_return kernel_.ftruncate_ids.contains(thread_id) ? CallKind::kFtruncate
                                                        : CallKind::kPathChange;
  });
}

Future<bool> SimulatedCallerInspector::IsCheckingPermission(pid_t thread_id) {
  return kernel_.RunMountThread([this, thread_id]() -> Task<bool> {
    co_return kernel_.permission_check_ids.contains(thread_id);
  });
}

Future<LookupPurpose> SimulatedCallerInspector::GetLookupPurpose(
    pid_t thread_id, const std::string& name, const std::set<std::string>& /*kernel_names*/) {
  return kernel_.RunMountThread([this, thread_id, name]() -> Task<LookupPurpose> {
    const auto found = kernel_.created_names.find(thread_id);
    const bool is_creation = found != kernel_.created_names.end() && found->second == name;
    co_return is_creation ? LookupPurpose::kCreation : LookupPurpose::kOther;
  });
}

// The workloads sleep between their calls.
Future<std::optional<ReaderState>> SimulatedCallerInspector::GetReaderState(pid_t thread_id) {
  return kernel_.RunMountThread([this, thread_id]() -> Task<std::optional<ReaderState>> {
    co_return ReaderState{.may_be_reading = kernel_.page_reader_ids.contains(thread_id) &&
                                            !kernel_.connection.AwaitsReply(thread_id) &&
                                            FindPageWaiter(kernel_, thread_id) == nullptr};
  });
}

Future<std::optional<uint64_t>> SimulatedCallerInspector::FindPageWait(pid_t thread_id,
                                                                       InodeId inode) {
  return kernel_.RunMountThread([this, thread_id, inode]() -> Task<std::optional<uint64_t>> {
    const PageWaiter* waiter = FindPageWaiter(kernel_, thread_id);
    if (waiter == nullptr || waiter->inode.attributes.ino != inode.value) co_return std::nullopt;
    co_return waiter->sleep_count;
  });
}

Future<std::optional<std::vector<pid_t>>> SimulatedCallerInspector::ListRunnableThreads() {
  return kernel_.RunMountThread([this]() -> Task<std::optional<std::vector<pid_t>>> {
    co_return std::vector(kernel_.page_reader_ids.begin(), kernel_.page_reader_ids.end());
  });
}

}  // namespace hivefs::kernel_model
