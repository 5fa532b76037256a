#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <sys/types.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "client/kernel/kernel_inode_table.h"
#include "client/kernel/pending_replies.h"
#include "protocol/inode.h"

namespace hivefs {

// The names and attributes that the kernel may use without a request (docs/development/kernel.md).
// It does no I/O: its owner reports events, and carries out the result of TakeActions after each.
//
// Attributes can be invalidated without a kernel lock, and names cannot. But the kernel checks a
// directory's permissions before it uses any of its names. Hence the invariant: a directory's
// attributes are granted only until the first `valid_until` that a usable name in it can outlast.
// Any later path walk sends a GETATTR, whose handler first checks ListUnverifiedNames.
class KernelGrants {
 public:
  // A name's timeout while threads are likely to queue for its directory's lock. It bounds the wait
  // of a lock holder whose GETATTR finds the name outdated.
  static constexpr Duration kShortNameTimeout = 30ms;
  // The same bound while other hosts change the directory, for a holder that cannot be restarted.
  static constexpr Duration kContendedNameTimeout = 200ms;

  struct EntryKey {
    KernelNodeId parent;
    std::string name;

    auto operator<=>(const EntryKey&) const = default;
  };
  struct NameGrant {
    InodeId inode;  // 0 for an absent name.
    TimePoint valid_until;
    bool may_revalidate = false;  // The kernel may apply the reply without the directory's lock.
  };
  // One state of a name. A later grant or local change of the name makes it obsolete.
  struct NameVersion {
    EntryKey key;
    InodeId inode;
    uint64_t serial = 0;
  };
  enum class NameState : uint8_t {
    kUnusable,
    kRenewable,  // It has been expired, but a revalidation that is applied late would renew it.
    kUsable,
  };
  struct NameNotification {
    NameVersion version;
    bool detaches = false;
    bool is_final = false;  // No reply can renew the name afterwards.
  };
  struct Actions {
    std::vector<KernelNodeId> invalidations;      // Each is followed by CompleteInvalidation.
    std::vector<NameNotification> notifications;  // Each is followed by CompleteNotification.
  };

  Actions TakeActions() { return std::exchange(actions_, {}); }

  // These return the timeout for a part of the reply that `thread` is about to get. `parent` is set
  // if the attributes are part of an entry.
  Duration GrantAttributes(pid_t thread, KernelNodeId node, KernelNodeId parent, InodeId group,
                           TimePoint valid_until, TimePoint now);
  Duration GrantName(pid_t thread, const EntryKey& key, const NameGrant& grant, TimePoint now);
  // `thread` has sent another request, and so has applied its last reply.
  void ConfirmReply(pid_t thread, TimePoint now);
  void ConfirmExitedThreads(const std::function<bool(pid_t)>& has_exited, TimePoint now);
  // A request's caller holds the lock of `node`, so the last holder has applied its reply.
  void ConfirmLockedReply(KernelNodeId node, TimePoint now);
  // These return the reply that `thread` is about to get. It applies the second under the lock of
  // `node`.
  std::shared_ptr<SentReply> GetReply(pid_t thread);
  std::shared_ptr<SentReply> GetLockedReply(pid_t thread, KernelNodeId node);
  // Returns the last result of GetLockedReply for `node`. It may be null once that is applied.
  std::shared_ptr<SentReply> FindLockedReply(KernelNodeId node) const;

  // The kernel has forgotten `node`.
  void RemoveNode(KernelNodeId node, TimePoint now);

  // A request is about to change the entries of `directory`.
  void RecordChange(KernelNodeId directory, TimePoint now);
  void RecordRemoteChange(KernelNodeId directory, TimePoint now);
  // The kernel replaces or removes its entry when it applies the current reply.
  void RemoveName(const EntryKey& key);
  // The kernel moves entries together with their timeouts.
  void MoveName(const EntryKey& source, const EntryKey& target, bool is_exchange, TimePoint now);

  // Starts to expire the names in `directory`, which are still valid.
  void ExpireNames(KernelNodeId directory, TimePoint now);
  void ExpireName(const EntryKey& key, TimePoint now);
  // After the invalidations of these, the kernel uses nothing of `node`, or no attributes of
  // `group`, without a request.
  void RevokeNode(KernelNodeId node, TimePoint now);
  void RevokeGroup(InodeId group, TimePoint now);
  void RevokeAttributes(KernelNodeId id, TimePoint now);
  void CompleteInvalidation(KernelNodeId node, bool is_effective, TimePoint now);
  void CompleteNotification(const NameNotification& notification);

  // Returns the usable names that may be outdated, or that would prevent a grant of attributes.
  std::vector<NameVersion> ListUnverifiedNames(KernelNodeId directory, TimePoint now);
  // The name was found to be correct, and stays so until `valid_until`, which may be in the past.
  void RecordCorrectName(const NameVersion& version, TimePoint valid_until);
  void RecordOutdatedName(const NameVersion& version, TimePoint now);
  NameState GetNameState(const NameVersion& version, TimePoint now) const;
  // Returns the inode that the kernel may find for `key` without a request, or 0.
  InodeId FindUsableInode(const EntryKey& key, TimePoint now) const;
  // True if `key` was granted for `inode`, and the lease of that grant has not ended.
  bool IsLeasedName(const EntryKey& key, InodeId inode, TimePoint now) const;
  // True while a reply is unconfirmed, so that no timeout ends the name.
  bool HasUnconfirmedReply(const NameVersion& version) const;
  // True while an unapplied reply can create a node with revoked attributes in `directory`.
  bool HasLateNodes(KernelNodeId directory) const;

  // While GetNextCheckTime is near, the owner calls AdvanceTime at least this often.
  static constexpr Duration kTimerInterval = 50ms;
  void AdvanceTime(TimePoint now);
  TimePoint GetNextCheckTime() const {
    return checks_.empty() ? kNoDeadline : checks_.begin()->first;
  }

 private:
  struct Name {
    bool MayBeRenewed() const { return grant.may_revalidate && !replies.AreApplied(); }

    NameGrant grant;
    PendingReplies replies;
    TimePoint expiry;  // Of the last reply, if it was applied at once.
    uint64_t serial = 0;
    bool is_expiring = false;
    bool is_expired = false;
    bool is_detaching = false;
  };
  struct Node {
    // The grant of the attributes, unless `replies` is empty.
    PendingReplies replies;
    TimePoint expiry;
    InodeId group;
    absl::InlinedVector<KernelNodeId, 2> entry_parents;

    std::map<std::string, Name> names;
    TimePoint name_limit = kNoDeadline;  // A lower bound of the result of GetNameLimit.
    TimePoint last_change_time;
    TimePoint contention_end;
    uint32_t absent_name_count = 0;  // Granted since the last change.
    TimePoint check_time = kNoDeadline;
  };

  const Name* FindName(const EntryKey& key) const;
  const Name* FindName(const NameVersion& version) const;
  Name* FindMutableName(const auto& key) { return const_cast<Name*>(FindName(key)); }
  void InsertName(const EntryKey& key, Name name, TimePoint now);
  static TimePoint GetNameLimit(Node& directory, TimePoint now);
  void NotifyName(const EntryKey& key, Name& name, bool is_outdated, TimePoint now);
  void EndAttributeGrant(KernelNodeId id, Node& node);
  void ScheduleCheck(KernelNodeId id, Node& node, TimePoint time);
  void CheckNode(KernelNodeId id, TimePoint now);

  absl::node_hash_map<KernelNodeId, Node> nodes_;
  absl::btree_set<std::pair<InodeId, KernelNodeId>> group_members_;
  absl::btree_set<std::pair<TimePoint, KernelNodeId>> checks_;  // One for each node.
  // Revoked nodes that the kernel lacked. Their invalidation is repeated until it is effective.
  absl::btree_set<KernelNodeId> late_nodes_;
  absl::flat_hash_map<pid_t, std::weak_ptr<SentReply>> last_replies_;
  absl::flat_hash_map<KernelNodeId, std::weak_ptr<SentReply>> locked_replies_;
  uint64_t last_serial_ = 0;
  Actions actions_;
};

}  // namespace hivefs
