#include "fuse/names/entry_cache.h"

#include <linux/fuse.h>

#include "async/wait.h"
#include "protocol/metadata.h"

namespace hivefs {
namespace {

// Hosts that change one directory hold its kernel lock while they wait for each other's
// revocations, which therefore cannot wait indefinitely for that lock.
constexpr Duration kRevocationTimeout = 20ms;
constexpr size_t kNotificationBatchSize = 64;

// A later check is overdue at worst when the next request restarts the timer.
bool NeedsTimer(const KernelGrants& grants) {
  return grants.GetNextCheckTime() < GetTime() + 2 * kLeaseDuration;
}

}  // namespace

Duration EntryCache::GrantAttributes(pid_t thread, KernelNodeId node, KernelNodeId parent,
                                     const AttributeReply& reply) {
  // A handler can be suspended between its read of `reply` and this call.
  if (reply.read_time <= last_revocation_time_ || nodes_.IsRetired(node)) return {};
  if (node == kRootNode && !has_root_permissions_) return {};
  const Duration timeout = grants_.GrantAttributes(thread, node, parent, reply.cache_group,
                                                   reply.valid_until, GetTime());
  // Cached attributes let a thread take the lock without a GETATTR.
  if (NotificationQueue* queue = FindQueue(node); queue != nullptr && timeout > 0s)
    queue->unlocked_threads.clear();
  RunActions();
  return timeout;
}

Duration EntryCache::GrantName(pid_t thread, const EntryKey& key, const EntryReply& entry,
                               bool may_revalidate) {
  if (entry.target.read_time <= last_revocation_time_ || nodes_.IsRetired(key.parent)) return {};
  const Duration timeout = grants_.GrantName(
      thread, key, {entry.target.inode, entry.valid_until, may_revalidate}, GetTime());
  RunActions();
  return timeout;
}

void EntryCache::ConfirmReplies(const RequestHeader& request, bool holds_node_lock) {
  if (request.opcode == FUSE_LOOKUP && request.node == kRootNode) has_root_permissions_ = true;
  if (holds_node_lock) grants_.ConfirmLockedReply(request.node, GetTime());
  grants_.ConfirmReply(request.thread, GetTime());
  RunActions();
}

void EntryCache::ConfirmExitedThreads() {
  grants_.ConfirmExitedThreads(std::bind_front(&CallerInspector::HasExited, &kernel_.inspector()),
                               GetTime());
}

Task<> EntryCache::RevokeGroup(InodeId group, EntryKey entry) {
  last_revocation_time_ = GetTime();
  const InodeId inode = GetGroupInode(group);
  const KernelNodeId node = nodes_.GetCurrentNode(inode);
  if (!IsNarrowGroup(group)) grants_.RecordRemoteChange(node, GetTime());
  // Until the revocation is acknowledged, the names are valid and delay no holder of the lock.
  grants_.ExpireNames(node, GetTime());
  // The kernel checks a directory's owner without a GETATTR, so only a lookup gives it a new one.
  const bool has_cached_name = grants_.FindUsableInode(entry, GetTime()) == inode;
  if (has_cached_name) grants_.ExpireName(entry, GetTime());
  RunActions();
  const TimePoint deadline = GetTime() + kRevocationTimeout;
  const std::array directories{node, has_cached_name ? entry.parent : KernelNodeId{}};
  for (const KernelNodeId directory : directories) {
    while (co_await WaitForNotification(directory, deadline)) {
    }
  }
  grants_.RevokeNode(nodes_.GetCurrentNode(inode), GetTime());
  grants_.RevokeGroup(group, GetTime());
  RunActions();
}

void EntryCache::RevokeNode(KernelNodeId node) {
  grants_.RevokeNode(node, GetTime());
  RunActions();
}

void EntryCache::RevokeAttributes(KernelNodeId node) {
  grants_.RevokeAttributes(node, GetTime());
  RunActions();
}

void EntryCache::RecordInodeChange(KernelNodeId node) {
  if (!nodes_.IsRetired(node)) return;
  last_revocation_time_ = GetTime();
  RevokeNode(nodes_.GetCurrentNode(nodes_.GetInode(node)));
}

void EntryCache::RecordDirectoryChange(KernelNodeId directory) {
  grants_.RecordChange(directory, GetTime());
  RunActions();
}

void EntryCache::MoveName(const EntryKey& source, const EntryKey& target, bool is_exchange) {
  grants_.MoveName(source, target, is_exchange, GetTime());
  RunActions();
}

void EntryCache::ExpireOutdatedNames(const NameVersions& names) {
  for (const KernelGrants::NameVersion& name : names) grants_.RecordOutdatedName(name, GetTime());
  RunActions();
}

// The caller that has not applied its reply holds the directory's lock, and waits for nothing.
Task<> EntryCache::WaitForLateNodes(KernelNodeId directory) {
  while (grants_.HasLateNodes(directory)) {
    co_await SleepFor(1ms);
    grants_.AdvanceTime(GetTime());
    RunActions();
  }
}

EntryCache::NotificationQueue* EntryCache::FindQueue(KernelNodeId directory) {
  const auto queue = queues_.find(directory);
  return queue == queues_.end() ? nullptr : &queue->second;
}

Task<bool> EntryCache::WaitForNotification(KernelNodeId directory, TimePoint deadline) {
  NotificationQueue* queue = FindQueue(directory);
  co_return queue != nullptr && (co_await AwaitUntil(deadline, queue->advanced.Wait())).has_value();
}

void EntryCache::RunActions() {
  while (true) {
    KernelGrants::Actions actions = grants_.TakeActions();
    if (actions.invalidations.empty() && actions.notifications.empty()) break;
    for (const KernelNodeId node : actions.invalidations) {
      if (NotificationQueue* queue = FindQueue(node)) queue->unlocked_threads.clear();
      const TimePoint start_time = GetTime();
      grants_.CompleteInvalidation(node, kernel_.InvalidateAttributes(node), start_time);
    }
    std::vector<KernelNodeId> idle_directories;
    for (KernelGrants::NameNotification& notification : actions.notifications) {
      const auto [queue, is_new] = queues_.try_emplace(notification.version.key.parent);
      if (is_new) idle_directories.push_back(queue->first);
      queue->second.notifications.push_back(std::move(notification));
    }
    for (const KernelNodeId node : idle_directories) tasks_.Spawn(SendNotifications(node));
  }
  if (NeedsTimer(grants_) && !std::exchange(is_timer_running_, true)) tasks_.Spawn(RunTimer());
}

Task<> EntryCache::RunTimer() {
  while (NeedsTimer(grants_)) {
    co_await SleepFor(KernelGrants::kTimerInterval);
    ConfirmExitedThreads();
    on_timer_();
    grants_.AdvanceTime(GetTime());
    RunActions();
  }
  is_timer_running_ = false;
}

Task<> EntryCache::SendNotifications(KernelNodeId directory) {
  NotificationQueue& queue = queues_.at(directory);
  while (!queue.notifications.empty()) {
    std::vector<KernelGrants::NameNotification> batch;
    std::vector<FuseNotification> messages;
    for (; !queue.notifications.empty() && batch.size() < kNotificationBatchSize;
         queue.notifications.pop_front()) {
      KernelGrants::NameNotification& next = queue.notifications.front();
      if (grants_.GetNameState(next.version, GetTime()) == KernelGrants::NameState::kUnusable)
        continue;
      messages.push_back(EncodeEntryInvalidation(directory.value, next.version.key.name,
                                                 /*expires_only=*/!next.detaches));
      batch.push_back(std::move(next));
    }
    if (kernel_.is_stopped()) co_return;
    if (!batch.empty()) co_await kernel_.SendNotifications(std::move(messages));
    for (const auto& notification : batch) grants_.CompleteNotification(notification);
    queue.advanced.NotifyAll();
  }
  queues_.erase(directory);
}

}  // namespace hivefs
