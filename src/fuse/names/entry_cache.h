#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "client/inodes/filesystem_types.h"
#include "fuse/names/kernel_channel.h"

namespace hivefs {

// Grants and revokes the timeouts of the kernel's cached names and attributes. Each method reports
// an event to KernelGrants, and then sends the invalidations and notifications that follow from it.
class EntryCache {
 public:
  using NameVersions = std::vector<KernelGrants::NameVersion>;

  // The unsent notifications of a directory. Each needs the directory's lock.
  struct NotificationQueue {
    std::deque<KernelGrants::NameNotification> notifications;
    Notifier advanced;
    // Threads that cannot take the lock before the reply to their next GETATTR of the directory.
    std::set<pid_t> unlocked_threads;
    TimePoint last_refusal_time;  // The last ESTALE for a call that may have been a repetition.
  };

  // `on_timer` runs periodically while any grant is unconfirmed or unexpired.
  EntryCache(KernelChannel& kernel, const KernelInodeTable& nodes, std::function<void()> on_timer)
      : kernel_(kernel), nodes_(nodes), on_timer_(std::move(on_timer)) {}

  // These return the timeout for the reply to `thread`, which is 0 if a revocation has overtaken
  // it.
  Duration GrantAttributes(pid_t thread, KernelNodeId node, KernelNodeId parent,
                           const AttributeReply& reply);
  Duration GrantName(pid_t thread, const EntryKey& key, const EntryReply& entry,
                     bool may_revalidate);

  // True if the name of `entry` has been valid from its read until now.
  bool IsLeased(const EntryReply& entry) const {
    return entry.target.read_time > last_revocation_time_ && GetTime() < entry.valid_until;
  }

  // `request` proves that its thread, and the last holder of a lock that it has, applied their
  // replies.
  void ConfirmReplies(const RequestHeader& request, bool holds_node_lock);
  void ConfirmExitedThreads();
  void ConfirmLockedReply(KernelNodeId node) { grants_.ConfirmLockedReply(node, GetTime()); }
  // Returns the reply that `thread` is about to get, and will apply under the lock of `node`.
  std::shared_ptr<SentReply> AddLockedReply(pid_t thread, KernelNodeId node) {
    return grants_.GetLockedReply(thread, node);
  }

  // Implements KernelNameCache::RevokeGroup. `entry` names the group's inode, if that is a
  // directory.
  Task<> RevokeGroup(InodeId group, EntryKey entry);
  void RevokeNode(KernelNodeId node);
  void RevokeAttributes(KernelNodeId node);
  // The kernel updates only the node through which it has changed an inode. So if `node` is
  // retired, this revokes the current node.
  void RecordInodeChange(KernelNodeId node);
  void RecordDirectoryChange(KernelNodeId directory);
  void RemoveName(const EntryKey& key) { grants_.RemoveName(key); }
  void MoveName(const EntryKey& source, const EntryKey& target, bool is_exchange);
  void ForgetNode(KernelNodeId node) { grants_.RemoveNode(node, GetTime()); }

  NameVersions ListUnverifiedNames(KernelNodeId directory) {
    return grants_.ListUnverifiedNames(directory, GetTime());
  }
  void RecordCorrectName(const KernelGrants::NameVersion& name, TimePoint valid_until) {
    grants_.RecordCorrectName(name, valid_until);
  }
  // Starts to remove `names` from the kernel.
  void ExpireOutdatedNames(const NameVersions& names);
  // Waits until no unapplied reply can create a node with revoked attributes in `directory`.
  Task<> WaitForLateNodes(KernelNodeId directory);

  const KernelGrants& grants() const { return grants_; }
  // Returns null if `directory` has no notification in progress.
  NotificationQueue* FindQueue(KernelNodeId directory);
  // Returns false if `directory` has no notification, or none completes by `deadline`.
  Task<bool> WaitForNotification(KernelNodeId directory, TimePoint deadline);

 private:
  void RunActions();
  Task<> RunTimer();
  Task<> SendNotifications(KernelNodeId directory);

  KernelChannel& kernel_;
  const KernelInodeTable& nodes_;
  const std::function<void()> on_timer_;
  KernelGrants grants_;
  std::map<KernelNodeId, NotificationQueue> queues_;
  TimePoint last_revocation_time_;
  // The root's initial mode in the kernel is 0. Its first lookup follows an applied GETATTR.
  bool has_root_permissions_ = false;
  bool is_timer_running_ = false;
  TaskScope tasks_;
};

}  // namespace hivefs
