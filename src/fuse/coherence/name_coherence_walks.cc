// The check of a directory's cached names that precedes each path walk after a revocation.

#include <cerrno>

#include "async/wait.h"
#include "fuse/coherence/name_coherence.h"
#include "protocol/metadata.h"

namespace hivefs {
namespace {

using NameState = KernelGrants::NameState;

// A notification that takes longer may be waiting for the caller of a GETATTR.
constexpr Duration kNotificationTimeout = 5ms;
// A thread that has just got a directory's lock sends its request within this time.
constexpr Duration kLockHolderDelay = 25ms;
// A call that the kernel may not repeat is refused only once the shorter timeouts have ended.
constexpr Duration kUncertainRefusalDelay = KernelGrants::kContendedNameTimeout + 100ms;
// If each waiter appears to be a restarted call, a descheduled thread is the likelier cause.
constexpr Duration kUnlikelyHolderDelay = 3s;
constexpr Duration kMaxKernelTimeout = kLeaseDuration + 30ms;
// The query of a caller in execve can wait for the reply to that caller.
constexpr Duration kCallKindTimeout = 100ms;
// Shorter calls do not restart kKernelWaitTimeout, which would never end on a busy mount.
constexpr Duration kStalledHiveCallAge = 1s;

}  // namespace

Task<Status> NameCoherence::RemoveOutdatedNames(Request request) {
  const InodeId inode = nodes_.GetInode(request.node);
  // A name that becomes outdated after this was current during the caller's system call.
  NameVersions names = grants_.ListUnverifiedNames(request.node, GetTime());
  const bool is_unlocked = changing_directories_.contains(inode);
  if (queues_.contains(request.node)) {
    if (is_unlocked) SetUnlocked(request.node, request.thread, true);
    co_await WaitWhileNotificationsAdvance(request.node);
  }
  if (!names.empty()) {
    names = HIVEFS_CO_TRY(co_await FindOutdatedNames(request.node, std::move(names)));
    if (!names.empty())
      HIVEFS_CO_TRY(co_await WaitUntilUnusable(request, std::move(names), is_unlocked));
  }
  // The caller that has not applied its reply holds the directory's lock, and waits for nothing.
  while (grants_.HasLateNodes(request.node)) {
    co_await SleepFor(1ms);
    grants_.AdvanceTime(GetTime());
    RunActions();
  }
  SetUnlocked(request.node, request.thread, false);
  co_return Status();
}

Task<Result<NameCoherence::NameVersions>> NameCoherence::FindOutdatedNames(KernelNodeId directory,
                                                                           NameVersions names) {
  std::erase_if(names, [this, now = GetTime()](const KernelGrants::NameVersion& name) {
    return grants_.GetNameState(name, now) == NameState::kUnusable;
  });
  if (names.empty()) co_return names;
  std::vector<std::string> texts;
  texts.reserve(names.size());
  for (const KernelGrants::NameVersion& name : names) texts.push_back(name.key.name);
  const std::vector<ResolvedName> current = HIVEFS_CO_TRY(co_await TrackHiveCall(
      filesystem_.ResolveNames(nodes_.GetInode(directory), std::move(texts))));
  NameVersions outdated;
  for (size_t index = 0; index < names.size(); ++index) {
    if (current[index].inode == names[index].inode) {
      grants_.RecordCorrectName(names[index], current[index].valid_until);
    } else {
      outdated.push_back(std::move(names[index]));
    }
  }
  co_return outdated;
}

// If the caller of a waiting GETATTR holds the directory's lock, no notification completes. The
// wait then ends with the timeouts of the names, or with the refusal of that caller. `is_unlocked`
// means that another caller has held the lock during `request`.
Task<Status> NameCoherence::WaitUntilUnusable(Request request, NameVersions names,
                                              bool is_unlocked) {
  const auto position = waiting_threads_.emplace(request.node, request.thread);
  const absl::Cleanup end_wait = [&] { waiting_threads_.erase(position); };
  const TimePoint start_time = GetTime();
  const bool is_first_attempt = !directories_.MayBeRepeatingCall(request.thread, start_time);
  TimePoint refusal_time = kNoDeadline;
  TimePoint deadline = start_time + kKernelWaitTimeout;
  std::optional<CallKind> call_kind;
  // The recipient of a locked reply may be the holder itself. Callers without a thread id would
  // then be refused again and again.
  const auto is_endless = [&](const KernelGrants::NameVersion& name) {
    return grants_.HasUnconfirmedReply(name, /*needs_revalidation=*/request.thread == 0);
  };
  while (true) {
    const TimePoint now = GetTime();
    std::erase_if(names, [&](const KernelGrants::NameVersion& name) {
      grants_.RecordOutdatedName(name, now);
      return grants_.GetNameState(name, now) == NameState::kUnusable;
    });
    RunActions();
    // A caller that took the lock before the other names have expired could block them again.
    const bool awaits_other_names =
        IsUnlocked(request.node, request.thread) && now < start_time + kMaxKernelTimeout;
    if (names.empty() && !awaits_other_names) break;
    HIVEFS_CHECK(queues_.contains(request.node));
    is_unlocked |= changing_directories_.contains(nodes_.GetInode(request.node));
    const bool are_all_waiting =
        count_requests_(request.node) == waiting_threads_.count(request.node);
    refusal_time = are_all_waiting ? std::min(refusal_time, now + kLockHolderDelay) : kNoDeadline;
    const bool may_hold_lock =
        now >= refusal_time && !is_unlocked && !IsUnlocked(request.node, request.thread);
    if (may_hold_lock && !call_kind) {
      call_kind = co_await GetCallKind(request.thread);
      continue;
    }
    if (call_kind == CallKind::kDescriptorChange) co_return Status();
    if (!hive_call_start_times_.empty() &&
        now >= hive_call_start_times_.front() + kStalledHiveCallAge) {
      deadline = now + kKernelWaitTimeout;
    }
    // A second ESTALE reaches the application, which is risked only if no timeout ends the wait.
    TimePoint& last_refusal_time = queues_.at(request.node).last_refusal_time;
    const bool may_refuse =
        is_first_attempt
            ? request.thread != 0 || now >= start_time + kUncertainRefusalDelay
            : now >= std::max(start_time, last_refusal_time) + GetSecondRefusalDelay(request) &&
                  std::ranges::any_of(names, is_endless);
    if ((may_hold_lock && may_refuse && IsRepeatable(request, *call_kind)) ||
        now >= std::max(refusal_time, deadline)) {
      if (!is_first_attempt) last_refusal_time = now;
      if (is_first_attempt && request.thread == 0) ++queues_.at(request.node).unlocked_caller_count;
      // The kernel releases the lock, and repeats the call from its path walk.
      SetUnlocked(request.node, request.thread, true);
      co_return RefuseRequest(request, "the caller's lock blocks the expiry of an outdated name");
    }
    co_await WaitForNotification(request.node, now + kNotificationTimeout);
    directories_.RecordCallDelay(request.thread, GetTime() - now);
  }
  co_await WaitWhileNotificationsAdvance(request.node);
  co_return Status();
}

Duration NameCoherence::GetSecondRefusalDelay(const Request& request) const {
  const auto [begin, end] = waiting_threads_.equal_range(request.node);
  const auto count = std::count_if(begin, end, [](const auto& item) { return item.second == 0; });
  const bool may_be_holder =
      request.thread != 0 ||
      std::cmp_greater(count, queues_.at(request.node).unlocked_caller_count);
  return may_be_holder ? kUncertainRefusalDelay : kUnlikelyHolderDelay;
}

Task<CallKind> NameCoherence::GetCallKind(pid_t thread) {
  const std::optional<CallKind> hint =
      co_await AwaitFor(kCallKindTimeout, device_.GetNodeAccess().GetCallKind(thread));
  co_return hint.value_or(CallKind::kUnknown);
}

// The kernel repeats no fstat. So if `kind` is unknown and the directory is open, `request` must be
// the only possible holder of the lock.
bool NameCoherence::IsRepeatable(const Request& request, CallKind kind) const {
  if (kind != CallKind::kUnknown) return kind == CallKind::kPathChange;
  const auto [begin, end] = waiting_threads_.equal_range(request.node);
  const auto may_hold_lock = [&](const auto& waiter) {
    return !IsUnlocked(request.node, waiter.second);
  };
  return !open_directories_.contains(request.node) || std::count_if(begin, end, may_hold_lock) == 1;
}

void NameCoherence::ClearUnlockedThreads(KernelNodeId directory) {
  const auto queue = queues_.find(directory);
  if (queue == queues_.end()) return;
  queue->second.unlocked_threads.clear();
  queue->second.unlocked_caller_count = 0;
}

bool NameCoherence::IsUnlocked(KernelNodeId directory, pid_t thread) const {
  const auto queue = queues_.find(directory);
  return queue != queues_.end() && queue->second.unlocked_threads.contains(thread);
}

void NameCoherence::SetUnlocked(KernelNodeId directory, pid_t thread, bool is_unlocked) {
  const auto queue = queues_.find(directory);
  if (thread == 0 || queue == queues_.end()) return;
  if (is_unlocked) {
    queue->second.unlocked_threads.insert(thread);
  } else {
    queue->second.unlocked_threads.erase(thread);
  }
}

// This keeps a caller without the directory's lock from taking it while names can become outdated.
Task<> NameCoherence::WaitWhileNotificationsAdvance(KernelNodeId directory) {
  while (co_await WaitForNotification(directory, GetTime() + kNotificationTimeout)) {
  }
}

}  // namespace hivefs
