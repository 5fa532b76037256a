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
constexpr Duration kDetachTimeout = 50ms;
constexpr Duration kMaxKernelTimeout = kLeaseDuration + 30ms;
// The query of a caller in execve can wait for the reply to that caller.
constexpr Duration kCallKindTimeout = 100ms;
constexpr size_t kMaxOutdatedTargetCount = 1024;

}  // namespace

Task<Status> NameCoherence::RemoveOutdatedNames(Request request) {
  const InodeId inode = nodes_.GetInode(request.node);
  if (const auto targets = outdated_targets_.extract(request.thread);
      targets && std::ranges::count(targets.mapped(), inode) > 0) {
    directories_.RecordRefusal(request.thread, GetTime());
    co_return Status::FromErrno(ESTALE, "the path walk may have used an outdated name");
  }
  // A name that becomes outdated after this was current during the caller's system call.
  NameVersions names = grants_.ListUnverifiedNames(request.node, GetTime());
  if (queues_.contains(request.node)) {
    if (changing_directories_.contains(inode)) SetUnlocked(request.node, request.thread, true);
    co_await WaitWhileNotificationsAdvance(request.node);
  }
  if (!names.empty()) {
    names = HIVEFS_CO_TRY(co_await FindOutdatedNames(request.node, std::move(names)));
    if (!names.empty()) HIVEFS_CO_TRY(co_await WaitUntilUnusable(request, std::move(names)));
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

Status NameCoherence::CheckDirectoryMode(const Request& request, const Attributes& attributes) {
  if (!S_ISDIR(attributes.mode) || open_directories_.contains(request.node) ||
      grants_.GetOldPermissionTime(request.node, attributes) <= request.arrival_time) {
    return {};
  }
  directories_.RecordRefusal(request.thread, GetTime());
  return Status::FromErrno(ESTALE, "the kernel would discard the directory's new permissions");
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
  const std::vector<ResolvedName> current = HIVEFS_CO_TRY(
      co_await filesystem_.ResolveNames(nodes_.GetInode(directory), std::move(texts)));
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
// replies that need that lock were then applied earlier, so their timeouts bound the wait.
Task<Status> NameCoherence::WaitUntilUnusable(Request request, NameVersions names) {
  const auto position = waiting_threads_.emplace(request.node, request.thread);
  const absl::Cleanup end_wait = [&] { waiting_threads_.erase(position); };
  const TimePoint start_time = GetTime();
  TimePoint refusal_time = kNoDeadline;
  std::optional<CallKind> call_kind;
  while (true) {
    const TimePoint now = GetTime();
    Duration timeout = kDetachTimeout;
    std::erase_if(names, [&](const KernelGrants::NameVersion& name) {
      grants_.RecordOutdatedName(name, now);
      const NameState state = grants_.GetNameState(name, now);
      if (state == NameState::kUsable) timeout = kMaxKernelTimeout;
      return state == NameState::kUnusable;
    });
    RunActions();
    // A caller that took the lock before the other names have expired could block them again.
    if (IsUnlocked(request.node, request.thread)) {
      timeout = kMaxKernelTimeout;
    } else if (names.empty()) {
      break;
    }
    if (now >= start_time + timeout) {
      // Only a late revalidation can have renewed these names, and not their targets' attributes.
      if (outdated_targets_.size() >= kMaxOutdatedTargetCount) outdated_targets_.clear();
      for (const auto& name : names) outdated_targets_[request.thread].push_back(name.inode);
      co_return Status();
    }
    HIVEFS_CHECK(queues_.contains(request.node));
    refusal_time =
        MayRefuse(request) ? std::min(refusal_time, now + kLockHolderDelay) : kNoDeadline;
    if (now >= refusal_time && !call_kind) {
      const std::optional<CallKind> hint =
          co_await AwaitFor(kCallKindTimeout, device_.GetNodeAccess().GetCallKind(request.thread));
      call_kind = hint.value_or(CallKind::kUnknown);
      continue;
    }
    if (now >= refusal_time && IsRepeatable(request, *call_kind)) {
      // The kernel releases the lock, and repeats the call from its path walk.
      directories_.RecordRefusal(request.thread, GetTime());
      SetUnlocked(request.node, request.thread, true);
      co_return Status::FromErrno(ESTALE,
                                  "the caller's lock blocks the expiry of an outdated name");
    }
    co_await WaitForNotification(request.node, now + kNotificationTimeout);
  }
  co_await WaitWhileNotificationsAdvance(request.node);
  co_return Status();
}

// True if only a waiting GETATTR can hold the lock, and `request` may be that one, in the first
// attempt of its call.
bool NameCoherence::MayRefuse(const Request& request) const {
  return request.thread != 0 && !IsUnlocked(request.node, request.thread) &&
         !directories_.MayBeRepeatingCall(request.thread, GetTime()) &&
         count_requests_(request.node) == waiting_threads_.count(request.node);
}

// The kernel repeats no fstat. So if `kind` is unknown and the directory is open, `request` must be
// the only possible holder of the lock.
bool NameCoherence::IsRepeatable(const Request& request, CallKind kind) const {
  if (kind != CallKind::kUnknown) return kind == CallKind::kEntryChange;
  const auto [begin, end] = waiting_threads_.equal_range(request.node);
  const auto may_hold_lock = [&](const auto& waiter) {
    return !IsUnlocked(request.node, waiter.second);
  };
  return !open_directories_.contains(request.node) || std::count_if(begin, end, may_hold_lock) == 1;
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
