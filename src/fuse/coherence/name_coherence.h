#pragma once

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <set>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "client/filesystem.h"
#include "client/kernel/directory_nodes.h"
#include "client/kernel/kernel_grants.h"
#include "client/kernel/kernel_links.h"
#include "client/kernel/kernel_permissions.h"
#include "fuse/transport/fuse_device.h"

namespace hivefs {

// Keeps the kernel's names and attributes coherent: it reports requests, replies and revocations to
// KernelGrants, KernelPermissions, KernelLinks and DirectoryNodes, and carries out their actions.
class NameCoherence final : public KernelNameCache {
 public:
  using EntryKey = KernelGrants::EntryKey;

  struct Request {
    uint32_t opcode = 0;
    pid_t thread = 0;
    KernelNodeId node;
    LookupPurpose purpose = LookupPurpose::kUnknown;
  };
  struct Grant {
    uint32_t link_count = 0;
    uint8_t marker = 0;  // See KernelPermissions::ChangeReply.
    Duration attribute_timeout{};
    Duration name_timeout{};
  };

  // `count_requests` returns the number of requests on a node whose handlers are running.
  NameCoherence(Filesystem& filesystem, FuseDevice& device,
                std::function<size_t(KernelNodeId)> count_requests,
                std::function<bool(KernelNodeId)> is_open_file);
  ~NameCoherence() override { Stop(); }
  // No further notification starts.
  void Stop();

  Task<> RevokeGroup(InodeId group) override;
  bool MayBeOpenWithoutHandle(InodeId inode) const override;
  Task<> RemoveOwnEntries(std::vector<InodeId> orphans) override;

  // Precedes the handler of each request.
  void RecordRequest(const Request& request);
  void ForgetNode(KernelNodeId node, bool is_last);

  // Returns the node for `entry` in the reply to `request`, and counts the lookup.
  KernelNodeId AddLookup(const Request& request, const EntryReply& entry);
  // False if a listing of `parent` must omit the attributes of `entry`.
  bool MayListEntry(KernelNodeId parent, const EntryReply& entry) const;
  // `entry` is part of the reply to `request`. Without a name, it is only attributes.
  Grant GrantEntry(const Request& request, KernelNodeId node, const EntryReply& entry);
  // For each entry of the reserved directory.
  void RecordOwnEntry(KernelNodeId node, std::string name) {
    own_entries_[node].insert(std::move(name));
  }
  // Replaces GrantEntry for a lookup by the mount whose reply must not be discarded.
  void PrepareOwnEntry(const Request& request, KernelNodeId node, Attributes& attributes);

  // Runs `change` of the entries of `directories`. The kernel's locks only exclude the changes that
  // use the same nodes, and this also excludes those through other nodes of the same inodes.
  Task<Status> ChangeEntries(pid_t thread, std::vector<KernelNodeId> directories,
                             Task<Status> change);
  // Runs `change`, after whose success the kernel decrements the link count of its node for `key`,
  // or marks it as a removed directory. `source` is that of a rename.
  using LinkRemoval = std::function<Task<Status>(InodeId expected_orphan)>;
  Task<Status> RemoveLink(Request request, EntryKey key, InterruptFlag interrupt,
                          LinkRemoval change, std::optional<EntryKey> source = std::nullopt);
  // Returns the node that the caller of `request` has for `key`, or 0 if that is uncertain.
  KernelNodeId FindCheckedNode(const Request& request, const EntryKey& key) const;
  // True if the kernel may have an entry with a node for `key`.
  bool MayHaveEntry(const EntryKey& key) const { return !links_.ListNodes(key).empty(); }
  // For a failed request whose caller holds the directory's lock.
  void RemoveUnusableEntries(const EntryKey& key);
  // While this is true, an invalidation of `node` would discard a reply that the mount needs.
  bool IsRaisingLinkCount(KernelNodeId node) const { return raising_nodes_.contains(node); }
  Task<> WaitForRaisedLinkCount(KernelNodeId node);
  // These directly precede the reply to a successful change.
  void RecordRemoval(const EntryKey& key);
  void RecordRename(const EntryKey& source, const EntryKey& target, bool is_exchange);
  // The kernel updates only the node through which it has changed an inode.
  void RecordInodeChange(KernelNodeId node);

  // Precedes the reply to a GETATTR, after which its caller may use any cached name of the node.
  Task<Status> RemoveOutdatedNames(Request request);
  // Runs `call` for a request whose caller may hold the lock of another directory, as a rename
  // does. While the hive delays it, a wait for such a lock is no sign of a deadlock.
  template <typename T>
  Task<T> TrackHiveCall(Task<T> call) {
    const auto position = hive_call_start_times_.insert(hive_call_start_times_.end(), GetTime());
    const absl::Cleanup end_call = [&] { hive_call_start_times_.erase(position); };
    co_return co_await call;
  }

  // True if the kernel may not have the directory `node` where the host last saw it.
  bool MayBeMisplaced(KernelNodeId node) const;
  // Makes the kernel move its entry, which ".." and getcwd use. The wait for its locks is bounded.
  // `thread` awaits it, or is 0. It is absent if the waiting thread holds no lock.
  Task<> FollowMove(KernelNodeId node, std::optional<pid_t> thread);
  // For a LOOKUP of `key` that has found the directory `inode`. It is kUnknown unless that needs a
  // move.
  Task<LookupPurpose> GetLookupPurpose(pid_t thread, EntryKey key, InodeId inode);
  // Precedes a reply that gives `key` to `inode`. The kernel then detaches any other directory from
  // it, whose getcwd fails until its move is followed.
  void FollowReplacedDirectory(const EntryKey& key, InodeId inode);
  // Precedes the same reply. If that only revalidates another entry, it moves no directory, and the
  // next lookup of `thread` would pass as a repetition. So the mount's own lookup does the move.
  Task<> FollowMoveToCachedName(pid_t thread, EntryKey key, InodeId inode);
  // Precedes a LOOKUP, which must not pass as the repetition of a call whose move has succeeded.
  Task<> ResolveLastMove(pid_t thread);
  // Precedes a GETATTR, or the LOOKUP of `key`. If that starts the repetition of a call whose move
  // has failed, the mount moves the entry before the caller takes its locks again.
  Task<> RepeatFailedMove(pid_t thread, std::optional<EntryKey> key);

  // Precedes a GETATTR, so that the kernel has the mount's entries in `directory` before a walk.
  Task<Status> WaitForOwnLookups(KernelNodeId directory);
  // Precedes a GETATTR, so that its reply need not be discarded for a marker.
  Task<> ConfirmMarkedChange(KernelNodeId node);

  const std::multiset<KernelNodeId>& open_directories() const { return open_directories_; }
  KernelPermissions& permissions() { return permissions_; }
  // Makes `expected` the permissions of the node of `request`, and returns their version once no
  // reply to a change can restore others.
  Task<Result<uint32_t>> PreparePermissions(Request request, Attributes expected);
  // Like that of FileCoherence. It reaches a regular file only by its handle.
  Task<bool> ReloadPermissions(KernelNodeId node, Attributes expected);
  // Follows an installation for `request`. It takes the node's lock, so that the changes of later
  // holders are known to be checked against the new owners.
  Task<> WaitForChecksOfFormerOwners(Request request);
  // Directly precedes the reply to a GETXATTR of an ACL, which the kernel caches without a timeout.
  void RecordAclReply(KernelNodeId node);
  // Invalidates `node` if the kernel may have other ACLs than the host knows. That also discards
  // the attributes of each reply in progress.
  void DropOutdatedAcls(KernelNodeId node);
  // Directly precedes the reply to a GETATTR whose permissions are not installed. Fails with ESTALE
  // unless that reply will install them.
  Status AdmitUnverifiedRequest(const Request& request, const Attributes& attributes);

 private:
  // A request that waits this long for a kernel lock gets ESTALE, since its caller may be the
  // holder.
  static constexpr Duration kKernelWaitTimeout = 10s;
  // A RefreshNode has no effect if an invalidation or another reply overtakes it.
  static constexpr int kMaxReloadCount = 4;

  using NameVersions = std::vector<KernelGrants::NameVersion>;

  struct RemovalCall;
  struct CachingName {
    uint32_t lookup_count = 0;  // Of callers without a thread id.
    bool delays_walks = false;
    bool needs_repetition = false;
  };
  struct NotificationQueue {
    std::deque<KernelGrants::NameNotification> notifications;
    Notifier advanced;
    // These cannot take the directory's lock before the reply to their next GETATTR of it.
    std::set<pid_t> unlocked_threads;
    size_t unlocked_caller_count = 0;  // The same for the restarted callers without a thread id.
    TimePoint last_refusal_time;       // Of a call that may have been a repetition.
  };

  void RunActions();
  Task<> RunTimer();
  void ConfirmExitedThreads();
  std::optional<NodeAccess::NodePath> FindPath(KernelNodeId node) const;
  std::optional<NodeAccess::NodePath> FindEntryPath(const EntryKey& key) const;
  // Calls NodeAccess::RefreshPath with the handle of `node`. Returns nullopt unless that reaches
  // it.
  Task<std::optional<NodeAccess::PathTarget>> RefreshNode(KernelNodeId node,
                                                          std::optional<NodeAccess::NodePath> path,
                                                          Duration timeout);
  // Returns true if it finds within `timeout` that the marked change of `node` is applied.
  Task<bool> ReadMarker(KernelNodeId node, Duration timeout);
  // Returns the expected orphan, after it has made the removal harmless to all other nodes.
  Task<Result<InodeId>> PrepareRemoval(RemovalCall& call, bool needs_refresh);
  Task<Result<InodeId>> ResolveRemovedName(const RemovalCall& call);
  Task<> WaitForNameTimeout(const RemovalCall& call, InodeId inode);
  // Succeeds once the kernel's count is at least 2.
  Task<Status> RaiseLinkCount(const RemovalCall& call, KernelNodeId node);
  // Returns the count for the reply to `request`, or nullopt if the kernel must discard that reply.
  std::optional<uint32_t> ChooseLinkCount(const Request& request, KernelNodeId node,
                                          uint32_t true_count);
  Task<CallKind> GetCallKind(pid_t thread);
  // Makes the kernel forget each of these regular files, unless a descriptor or a mount uses it.
  Task<> PruneOrphans(std::vector<InodeId> orphans);
  Task<> CacheName(EntryKey key);
  Task<> CacheReservedDirectory();
  Status RefuseRequest(const Request& request, std::string_view reason);
  Task<> SendNotifications(KernelNodeId directory);
  // Returns false if `directory` has no notification, or none completes by `deadline`.
  Task<bool> WaitForNotification(KernelNodeId directory, TimePoint deadline);
  Task<> WaitWhileNotificationsAdvance(KernelNodeId directory);
  Task<Result<NameVersions>> FindOutdatedNames(KernelNodeId directory, NameVersions names);
  Task<Status> WaitUntilUnusable(Request request, NameVersions names, bool is_unlocked);
  Duration GetSecondRefusalDelay(const Request& request) const;
  bool IsRepeatable(const Request& request, CallKind kind) const;
  // Cached attributes let a thread take the lock without a GETATTR.
  void ClearUnlockedThreads(KernelNodeId directory);
  bool IsUnlocked(KernelNodeId directory, pid_t thread) const;
  void SetUnlocked(KernelNodeId directory, pid_t thread, bool is_unlocked);

  Filesystem& filesystem_;
  FuseDevice& device_;
  const std::function<size_t(KernelNodeId)> count_requests_;
  const std::function<bool(KernelNodeId)> is_open_file_;
  NodeTable& nodes_ = filesystem_.GetNodeTable();
  KernelGrants grants_;
  KernelPermissions permissions_;
  absl::flat_hash_map<KernelNodeId, std::optional<AclValues>> kernel_acls_;
  KernelLinks links_;
  absl::flat_hash_map<KernelNodeId, std::set<std::string>> own_entries_;
  DirectoryNodes directories_{nodes_};
  std::map<KernelNodeId, NotificationQueue> queues_;
  std::multimap<InodeId, KernelNodeId> changing_directories_;
  std::multimap<KernelNodeId, pid_t> waiting_threads_;  // Those in WaitUntilUnusable.
  std::list<TimePoint> hive_call_start_times_;          // Ascending; see TrackHiveCall.
  std::multiset<KernelNodeId> open_directories_;
  std::map<EntryKey, CachingName> caching_names_;  // Those in CacheName.
  std::multiset<KernelNodeId> raising_nodes_;      // Those in RaiseLinkCount.
  std::set<KernelNodeId> detached_directories_;    // Those in FollowReplacedDirectory.
  TimePoint last_revocation_time_;
  TimePoint reserved_lookup_deadline_;  // Set during CacheReservedDirectory.
  bool has_reserved_entry_ = false;
  // The root's initial mode in the kernel is 0. Its first lookup follows an applied GETATTR.
  bool has_root_permissions_ = false;
  bool is_timer_running_ = false;
  bool is_refreshing_orphans_ = false;
  bool is_stopped_ = false;
  Notifier change_finished_;
  Notifier raise_finished_;
  Notifier own_lookup_finished_;
  TaskScope tasks_;
};

}  // namespace hivefs
