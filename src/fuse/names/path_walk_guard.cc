#include "fuse/names/path_walk_guard.h"

#include <linux/fuse.h>

#include "async/wait.h"
#include "protocol/metadata.h"

namespace hivefs {
namespace {

// A notification that takes longer may be waiting for the caller of a GETATTR.
constexpr Duration kNotificationTimeout = 5ms;
// A thread that has just got a directory's lock sends its request within this time.
constexpr Duration kLockHolderDelay = 25ms;
// A call that the kernel may not repeat is refused only once the shorter timeouts have ended.
constexpr Duration kUncertainRefusalDelay = KernelGrants::kContendedNameTimeout + 100ms;
constexpr Duration kMaxKernelTimeout = kLeaseDuration + 30ms;
// Shorter calls do not restart kKernelWaitTimeout, which would never end on a busy mount.
constexpr Duration kStalledHiveCallAge = 1s;

}  // namespace

void PathWalkGuard::RecordRequest(const RequestHeader& request) {
  if (request.opcode == FUSE_OPENDIR) open_directories_.insert(request.node);
  if (request.opcode == FUSE_RELEASEDIR) open_directories_.extract(request.node);
}

Task<Status> PathWalkGuard::ChangeEntries(pid_t thread, std::vector<KernelNodeId> directories,
                                          Task<Status> change) {
  const auto is_excluded = [this](KernelNodeId node) {
    const auto other = changing_directories_.find(nodes_.GetInode(node));
    return other != changing_directories_.end() && other->second != node;
  };
  while (std::ranges::any_of(directories, is_excluded)) co_await change_finished_.Wait();
  std::vector<decltype(changing_directories_)::iterator> positions;
  for (const KernelNodeId node : directories) {
    positions.push_back(changing_directories_.emplace(nodes_.GetInode(node), node));
    entries_.RecordDirectoryChange(node);
  }
  const Status status = co_await TrackHiveCall(std::move(change));
  for (const auto position : positions) {
    SetUnlocked(position->second, thread, true);
    changing_directories_.erase(position);
  }
  moves_.RecordCallEnd(thread);
  change_finished_.NotifyAll();
  co_return status.ToErrno() == ESTALE ? moves_.RestartCall(thread, status.message()) : status;
}

Task<Status> PathWalkGuard::RemoveOutdatedNames(RequestHeader request) {
  // A name that becomes outdated after this was current during the caller's system call.
  NameVersions names = entries_.ListUnverifiedNames(request.node);
  const bool is_unlocked = changing_directories_.contains(nodes_.GetInode(request.node));
  if (entries_.FindQueue(request.node) != nullptr) {
    if (is_unlocked) SetUnlocked(request.node, request.thread, true);
    co_await WaitWhileNotificationsAdvance(request.node);
  }
  EraseUnusableNames(names, GetTime());
  if (!names.empty())
    names = HIVEFS_CO_TRY(co_await FindOutdatedNames(request.node, std::move(names)));
  if (!names.empty())
    HIVEFS_CO_TRY(co_await WaitUntilUnusable(request, std::move(names), is_unlocked));
  co_await entries_.WaitForLateNodes(request.node);
  SetUnlocked(request.node, request.thread, false);
  co_return Status();
}

void PathWalkGuard::EraseUnusableNames(NameVersions& names, TimePoint now) const {
  std::erase_if(names, [&](const KernelGrants::NameVersion& name) {
    return entries_.grants().GetNameState(name, now) == KernelGrants::NameState::kUnusable;
  });
}

Task<Result<EntryCache::NameVersions>> PathWalkGuard::FindOutdatedNames(KernelNodeId directory,
                                                                        NameVersions names) {
  std::vector<std::string> texts;
  texts.reserve(names.size());
  for (const KernelGrants::NameVersion& name : names) texts.push_back(name.key.name);
  const std::vector<ResolvedName> current = HIVEFS_CO_TRY(co_await TrackHiveCall(
      filesystem_.ResolveNames(nodes_.GetInode(directory), std::move(texts))));
  NameVersions outdated;
  for (size_t index = 0; index < names.size(); ++index) {
    if (current[index].inode == names[index].inode) {
      entries_.RecordCorrectName(names[index], current[index].valid_until);
    } else {
      outdated.push_back(std::move(names[index]));
    }
  }
  co_return outdated;
}

// If the caller of a waiting GETATTR holds the directory's lock, no notification completes. The
// wait then ends with the timeouts of the names, or with the refusal of that caller. `is_unlocked`
// means that another caller has held the lock during `request`.
Task<Status> PathWalkGuard::WaitUntilUnusable(RequestHeader request, NameVersions names,
                                              bool is_unlocked) {
  const auto position = waiting_threads_.emplace(request.node, request.thread);
  const absl::Cleanup end_wait = [&] { waiting_threads_.erase(position); };
  const TimePoint start_time = GetTime();
  const bool is_first_attempt =
      !moves_.directories().MayBeRepeatingCall(request.thread, start_time);
  TimePoint refusal_time = kNoDeadline;
  TimePoint deadline = start_time + kKernelWaitTimeout;
  std::optional<CallKind> call_kind;
  const auto is_endless = std::bind_front(&KernelGrants::HasUnconfirmedReply, &entries_.grants());
  while (true) {
    entries_.ExpireOutdatedNames(names);
    const TimePoint now = GetTime();
    EraseUnusableNames(names, now);
    // A caller that took the lock before the other names have expired could block them again.
    const bool awaits_other_names =
        IsUnlocked(request.node, request.thread) && now < start_time + kMaxKernelTimeout;
    if (names.empty() && !awaits_other_names) break;
    EntryCache::NotificationQueue* queue = entries_.FindQueue(request.node);
    HIVEFS_CHECK(queue != nullptr);
    is_unlocked |= changing_directories_.contains(nodes_.GetInode(request.node));
    const bool are_all_waiting =
        count_requests_(request.node) == waiting_threads_.count(request.node);
    refusal_time = are_all_waiting ? std::min(refusal_time, now + kLockHolderDelay) : kNoDeadline;
    const bool may_hold_lock =
        now >= refusal_time && !is_unlocked && !IsUnlocked(request.node, request.thread);
    if (may_hold_lock && !call_kind) {
      const auto hint =
          co_await AwaitFor(kCallerQueryTimeout, kernel_.inspector().GetCallKind(request.thread));
      call_kind = hint.value_or(CallKind::kUnknown);
      continue;
    }
    if (call_kind == CallKind::kDescriptorChange) co_return Status();
    if (!hive_call_start_times_.empty() &&
        now >= hive_call_start_times_.front() + kStalledHiveCallAge) {
      deadline = now + kKernelWaitTimeout;
    }
    // A second ESTALE reaches the application, which is risked only if no timeout ends the wait.
    const bool may_refuse =
        is_first_attempt ||
        (now >= std::max(start_time, queue->last_refusal_time) + kUncertainRefusalDelay &&
         std::ranges::any_of(names, is_endless));
    if ((may_hold_lock && may_refuse && IsRepeatable(request.node, *call_kind)) ||
        now >= std::max(refusal_time, deadline)) {
      if (!is_first_attempt) queue->last_refusal_time = now;
      // The kernel releases the lock, and repeats the call from its path walk.
      SetUnlocked(request.node, request.thread, true);
      co_return moves_.RestartCall(request.thread,
                                   "the caller's lock blocks the expiry of an outdated name");
    }
    co_await entries_.WaitForNotification(request.node, now + kNotificationTimeout);
    moves_.RecordCallDelay(request.thread, GetTime() - now);
  }
  co_await WaitWhileNotificationsAdvance(request.node);
  co_return Status();
}

// This keeps a caller without the directory's lock from taking it while names can become outdated.
Task<> PathWalkGuard::WaitWhileNotificationsAdvance(KernelNodeId directory) {
  while (co_await entries_.WaitForNotification(directory, GetTime() + kNotificationTimeout)) {
  }
}

// The kernel repeats no fstat. So if `kind` is unknown, as for io_uring, and `directory` is open,
// the caller must be the only possible holder of the lock.
bool PathWalkGuard::IsRepeatable(KernelNodeId directory, CallKind kind) const {
  if (kind != CallKind::kUnknown) return kind == CallKind::kPathChange;
  const auto [begin, end] = waiting_threads_.equal_range(directory);
  const auto may_hold_lock = [&](const auto& item) { return !IsUnlocked(directory, item.second); };
  return !open_directories_.contains(directory) || std::count_if(begin, end, may_hold_lock) == 1;
}

bool PathWalkGuard::IsUnlocked(KernelNodeId directory, pid_t thread) const {
  const EntryCache::NotificationQueue* queue = entries_.FindQueue(directory);
  return queue != nullptr && queue->unlocked_threads.contains(thread);
}

void PathWalkGuard::SetUnlocked(KernelNodeId directory, pid_t thread, bool is_unlocked) {
  EntryCache::NotificationQueue* queue = entries_.FindQueue(directory);
  if (queue == nullptr) return;
  queue->unlocked_threads.erase(thread);
  if (is_unlocked) queue->unlocked_threads.insert(thread);
}

}  // namespace hivefs
