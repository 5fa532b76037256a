#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "base/status.h"
#include "client/filesystem_types.h"
#include "client/kernel/kernel_cache.h"

namespace hivefs {

struct ThreadProgress {
  bool is_idle = false;  // It sleeps interruptibly, is stopped, or has exited.
  bool is_runnable = false;
  Duration cpu_time{};
};

struct NameGrant {
  InodeId inode;  // 0 for an absent name.
  TimePoint expiry;
};

// The kernel applies a reply, and starts its timeouts, only when the calling thread next runs. A
// delayed reply could therefore undo an invalidation or outlast its lease. This class follows each
// reply until it is known to be applied, and withdraws those that may be late.
//
// While a withdrawal is incomplete, the entry's directory is *guarded*: the kernel may not cache
// its attributes, so each path walk through it sends a GETATTR, at which the host checks the entry.
class ReplyTracker {
 public:
  using ThreadProbe = std::function<ThreadProgress(pid_t)>;

  // A shorter grant could expire before a late reply is withdrawn.
  static constexpr Duration kMinGrantDuration = 150ms;
  // A withdrawal that takes longer guards its directory.
  static constexpr Duration kGuardDelay = 10ms;

  struct GuardedEntry {
    EntryReply reply;
    bool is_instantiated = false;  // A late reply can now only renew the name.
    bool is_applied = false;       // Its timeout has started, and bounds the withdrawal.
    bool is_withdrawn = false;
    Notifier changed;
  };
  using GuardedEntryPointer = std::shared_ptr<GuardedEntry>;

  // `revoke_directory` ends the kernel's caching of a directory's attributes.
  explicit ReplyTracker(std::function<void(InodeId)> revoke_directory)
      : revoke_directory_(std::move(revoke_directory)) {}

  void SetKernelCache(KernelCache* cache) { cache_ = cache; }
  void SetThreadProbe(ThreadProbe probe) { probe_ = std::move(probe); }

  // `entry` is part of the reply that `thread` is about to get. Without a name, it is attributes.
  void RecordReply(pid_t thread, const EntryReply& entry);
  // `thread` has sent another request, and so has applied its last reply.
  void ConfirmReply(pid_t thread);
  // The kernel may move its entry for `inode` to this name, where a late reply would renew it.
  void RecordMove(InodeId inode, InodeId parent, const std::string& name);
  // After this, no unconfirmed or late reply about the inode or cache group `id` can be used.
  Task<> WithdrawReplies(InodeId id);

  // Guards `directory` until the applied `grants` have `expired` or timed out.
  void GuardNames(InodeId directory, const std::map<std::string, NameGrant>& grants,
                  Future<> expired);
  bool IsGuarded(InodeId directory) const { return guarded_entries_.contains(directory); }
  std::vector<GuardedEntryPointer> ListGuardedEntries(InodeId directory) const;
  // Returns once the kernel cannot use what differs between `entry` and `current`, the inode that
  // has its name now, if any. Fails with ESTALE if that may need a lock that `thread` holds.
  Task<Status> CorrectEntry(GuardedEntryPointer entry, const Inode* current, pid_t thread);

 private:
  struct Reply {
    pid_t thread = 0;
    TimePoint send_time = GetTime();
    TimePoint first_expiry = kNoDeadline;
    std::vector<EntryReply> entries;
    bool is_applied = false;
    std::optional<Duration> cpu_time;
    int cpu_advance_count = 0;
    bool is_revoked = false;
    bool is_withdrawing = false;
    bool is_harmless = false;  // It is withdrawn, or its directory is guarded.
    Notifier became_harmless;
  };
  using ReplyPointer = std::shared_ptr<Reply>;

  bool CheckApplied(Reply& reply);
  std::vector<ReplyPointer> StartWithdrawals(const std::function<bool(const Reply&)>& matches);
  Task<> WithdrawAgeingReplies();
  Task<> WithdrawReply(ReplyPointer reply);
  Task<> GuardEntries(std::vector<GuardedEntryPointer> entries, Future<> expired);
  Future<> StartExpiry(ReplyPointer reply, std::vector<GuardedEntryPointer> entries);
  Task<> ExpireNames(ReplyPointer reply, std::vector<GuardedEntryPointer> entries);
  void InvalidateAttributes(const AttributeReply& reply);

  const std::function<void(InodeId)> revoke_directory_;
  KernelCache* cache_ = nullptr;
  ThreadProbe probe_;
  absl::btree_map<pid_t, ReplyPointer> unconfirmed_replies_;
  std::list<ReplyPointer> late_replies_;
  // By directory, the replies that grant it a name. One exists until it is confirmed or withdrawn.
  absl::flat_hash_map<InodeId, std::vector<std::weak_ptr<Reply>>> naming_replies_;
  std::map<InodeId, std::vector<GuardedEntryPointer>> guarded_entries_;
  std::vector<pid_t> refused_threads_;
  bool is_timer_running_ = false;
  TaskScope scope_;
};

}  // namespace hivefs
