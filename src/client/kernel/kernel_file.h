#pragma once

#include <sys/types.h>

#include <map>
#include <ranges>

#include "client/kernel/kernel_pages.h"
#include "client/kernel/kernel_size.h"

namespace hivefs {

// Decides how the kernel's pages and size of one regular file follow the file
// (docs/development/kernel.md). No I/O: its owner reports events and runs TakeAction's results.
//
// The kernel pads a short READ reply with zeros, and zeroes the rest of the last page when a reply
// changes its size. These rules keep such zeros from readers:
// 1. No READ reply ends below a size that the kernel may have (MayReplyToRead).
// 2. No LOOKUP or GETATTR reply to an application changes the size (MayApplySize).
// 3. The size is raised only after the pages of all shorter versions are gone or filled.
// 4. The size is lowered only while the page at the new size is absent.
class KernelFile {
 public:
  // What remains of a file that has no handle, request or action.
  struct Summary {
    uint64_t size = 0;
    KernelSize kernel_size{size};
    bool may_have_pages = false;
    bool has_outdated_pages = false;
    pid_t unconfirmed_thread_id = 0;
  };

  struct Handle {
    bool is_readable = true;
    bool is_writable = false;
    bool is_direct = false;
    bool is_executable = false;
    bool is_open = false;  // The open is answered.
    bool appends = false;  // It has had O_APPEND.
    // Each read call beyond the size sends a request, because the node has no cached attributes.
    bool is_tracked = false;
    // It is direct only because a cached reader was open, so sendfile must stay exact beside it.
    bool bypasses_page_readers = false;

    auto operator<=>(const Handle&) const = default;
    bool ReadsPages() const { return is_readable && !is_direct; }
    bool IsOpenPageReader() const { return is_open && ReadsPages(); }
    bool IsTrackedReader() const { return IsOpenPageReader() && is_tracked; }
    bool IsUntrackedReader() const { return IsOpenPageReader() && !is_tracked; }
    bool WritesPages() const { return is_writable && !is_direct; }
    bool MayDirtyPages() const { return is_readable && WritesPages(); }  // Through a mapping.
    bool AppendsToPages() const { return appends && WritesPages(); }
    bool WritesDirectly() const { return is_writable && is_direct; }
  };

  struct Action {
    enum class Kind : uint8_t {
      kRemovePages,   // Drops `range`, but evicts or fills `padded_page` if it can.
      kRaiseSize,     // To `size`, which the kernel lacks unless `may_have_size`.
      kDropLastPage,  // The page at `size`, unless a READ request has locked it.
      kProbeSize,     // Reads the kernel's size.
      kLowerSize,     // kProbeSize, after a lookup whose reply has GetLoweredSize.
      kLockInode,     // Causes RecordLockAcquired, and then keeps the lock while HoldsLock.
      kBackOff,       // Sleeps, for longer with a higher `attempt_count`.
    };

    Kind kind;
    FileRange range;
    std::optional<FileRange> padded_page;
    uint64_t size = 0;
    uint64_t ticket = 0;
    uint32_t epoch = 0;
    uint32_t attempt_count = 0;  // Of the preceding attempts to lower the size.
    uint32_t lookup_count = 0;   // Of the kLowerSize actions in progress, if this is one.
    bool may_have_size = false;
  };

  explicit KernelFile(const Summary& summary);
  Summary Summarize() const;

  std::optional<Action> TakeAction();
  // `observed_size` is the result of kProbeSize or kLowerSize, unless the node was unreachable.
  void CompleteAction(const Action& action, std::optional<uint64_t> observed_size = std::nullopt);
  // Permits another kProbeSize or kLowerSize. The previous one may be blocked by a READ request,
  // after it has lowered the size.
  void AllowNextProbe(const Action& previous);
  // Returns false if no kLockInode awaits the lock.
  bool RecordLockAcquired();
  // The holder of the inode lock may be waiting for the update, which then proceeds without it.
  void RecordLockTimeout();
  // Counts the unanswered requests whose callers hold that lock, and are in no write call. Beside a
  // cached writer, a higher size needs one of them too.
  void ChangeBlockedHolderCount(int delta) { blocked_holder_count_ += delta; }
  bool HasBlockedHolder() const { return blocked_holder_count_ > 0; }
  // Set while the caller of an unanswered cached write holds that lock, if no page has its bytes,
  // and no further request of its call can follow at an outdated size. The size may then rise.
  void SetWaitingWrite(bool is_waiting) { has_waiting_write_ = is_waiting; }
  // While set, SetWaitingWrite has no effect, because each size store may block one more thread.
  void SetStoreLimitReached(bool is_reached) { is_store_limit_reached_ = is_reached; }
  bool AwaitsLockToGrow() const;
  bool HoldsLock() const { return lock_ == LockState::kHeld; }
  bool HasLockFailed() const { return lock_ == LockState::kFailed; }
  // The inode lock is taken, and kept while the sum of `delta` is positive.
  void ChangeLockDemand(int delta);

  // Starts to apply all earlier changes to the kernel. Returns a ticket for the next methods.
  uint64_t RequestUpdate();
  bool HasUpdatedPages(uint64_t ticket) const { return dropped_ticket_ >= ticket; }
  bool IsUpdated(uint64_t ticket) const { return applied_ticket_ >= ticket; }
  // The kernel keeps too high a size, and the update has ended.
  bool IsRefused(uint64_t ticket) const { return refused_ticket_ >= ticket; }
  bool IsUpdateRequested() const;
  bool HasCurrentPages() const { return !pages_.HasOutdatedRange() && !removal_size_; }
  bool IsCurrent() const { return HasCurrentPages() && GetKnownSize() == size_; }
  // Returns the kernel's size, if only one value is possible.
  std::optional<uint64_t> GetKnownSize() const;
  // True if a thread that has lowered the size may still be dropping pages.
  bool MayBeTruncatingPages() const;
  bool IsStoringSize() const { return is_storing_; }

  // `handle` replaces an earlier one with that `id`.
  void SetHandle(uint64_t id, Handle handle);
  void RecordAppendMode(uint64_t id);
  // A thread can splice the last page of a tracked handle without a request. After this call,
  // growth that follows a drop of that page waits for all threads.
  void StopTrackingReadOnlyHandles();
  void RemoveHandle(uint64_t id);
  const std::map<uint64_t, Handle>& handles() const { return handles_; }
  template <typename Predicate>
  bool HasHandle(Predicate predicate) const {
    return std::ranges::any_of(std::views::keys(handle_counts_), predicate);
  }

  // The bytes of `range` have changed, but not in the pages. The file now has `size` bytes.
  void RecordChange(FileRange range, uint64_t size);
  // Any bytes may have changed, without a request of this kernel.
  void RecordRemoteChange(uint64_t size, bool is_rewritten);
  // Any bytes may have changed. The kernel lacks `size`, although it may have made the change.
  void RecordUnseenChange(uint64_t size);
  // True if a dirty page may have bytes that another host has replaced since.
  bool MayWriteBackOldBytes() const { return dropped_ticket_ < rewrite_ticket_; }
  // A request has written up to `end`, at the offset that the kernel chose.
  void RecordExtension(uint64_t end);
  // The kernel has sent an append as `request`, whose offset was not the file's size.
  void RecordMisplacedAppend(FileRange request);
  // True if the kernel's size may omit such an append.
  bool MayLackOwnAppend() const { return kernel_size_.min() < std::min(own_append_end_, size_); }
  // Precedes a reply that raises the kernel's size to at least `end`.
  void RecordWriteReply(uint64_t end, bool is_direct);
  // The reply is an error after all, so it does not raise the size.
  void RecordFailedWriteReply();
  // A cached write copies into the pages before it sends its request. If they are dropped and read
  // again before the host applies that request, they lack its bytes.
  bool MayLackCachedWrite(FileRange range = kWholeFile) const;
  // Precedes a reply whose `size` the kernel applies unconditionally.
  void RecordAssignment(uint64_t size);
  // `thread_id` receives the last reply that sets a size. It is 0 if unknown, or if its call is
  // asynchronous.
  void SetUnconfirmedThread(pid_t thread_id) { unconfirmed_thread_id_ = thread_id; }
  bool IsUnconfirmedThread(pid_t id) const { return id != 0 && id == unconfirmed_thread_id_; }
  // The threads that received the replies to writes and assignments have released the inode lock.
  void ConfirmReplies();
  // ConfirmReplies for a WRITE under the inode lock, unless `range` may continue the last write.
  void ConfirmRepliesBeforeWrite(FileRange range);
  bool IsLastWriteEnd(uint64_t offset) const { return offset != 0 && offset == last_write_end_; }
  // These enclose a request, other than a cached write, whose caller holds the inode lock.
  void BeginLockedRequest() { ++locked_request_count_; }
  void EndLockedRequest();
  bool HasLockedRequest() const { return locked_request_count_ > 0; }

  // Returns false if the kernel must discard a LOOKUP or GETATTR reply that has `size`.
  bool MayApplySize(uint64_t size) const;
  // The kernel has evicted the node, and creates it again from a reply of unknown age.
  void RecordRecreation();
  std::optional<uint64_t> GetLoweredSize() const;
  bool MayReplyToRead(FileRange range, uint64_t data_end) const;

  // The kernel sends an append as a write at its own size. These track the sizes, other than the
  // true one, that a write call in progress may have taken.
  bool HasOutdatedSizes() const { return !outdated_sizes_.empty(); }
  bool IsOutdatedSize(uint64_t offset) const;
  void AddOutdatedSizes(FileRange sizes);
  // Call while the caller of a request holds the inode lock. Each later call then takes the size
  // that the kernel has now.
  void ClearOutdatedSizesIfCurrent() {
    if (GetKnownSize() == size_) outdated_sizes_.clear();
  }
  // Forgets the outdated sizes, except those that the kernel may still have.
  void ResetOutdatedSizes() {
    outdated_sizes_.clear();
    RecordPossibleAppendOffsets();
  }
  // False if `offset` is beyond the end, or if only this host has written since it emptied the
  // file.
  bool MayHaveRemoteBytesFrom(uint64_t offset) const {
    return may_have_remote_bytes_ && offset < size_;
  }

  uint64_t size() const { return size_; }
  const KernelSize& kernel_size() const { return kernel_size_; }
  KernelPages& pages() { return pages_; }

 private:
  enum class LockState : uint8_t { kFree, kRequested, kTimedOut, kHeld, kReleasing, kFailed };

  struct Lowering {
    uint64_t size = 0;
    uint32_t epoch = 0;
    bool is_last_page_dropped = false;
  };

  void EraseHandle(uint64_t id);
  std::optional<Action> TakePageAction();
  std::optional<Action> TakeLoweringAction();
  std::optional<Action> TakeRaisingAction();
  std::optional<Action> TakeLockAction();
  Action StartProbe(Action::Kind kind);
  void CompleteProbe(const Action& action, std::optional<uint64_t> observed_size);
  void CancelLowering();
  void RestartLowering();
  void RefuseUpdate();
  void RecordPossibleAppendOffsets();
  bool MayBeTooLong() const;
  bool NeedsLockToResize() const;
  bool MayResize() const;
  bool MayExposeAppend() const;
  bool MayRaiseSize() const;

  uint64_t size_;  // The true one.
  KernelSize kernel_size_;
  KernelPages pages_;
  pid_t unconfirmed_thread_id_;
  std::map<uint64_t, Handle> handles_;
  std::map<Handle, size_t> handle_counts_;  // Of equal elements of `handles_`.
  std::vector<FileRange> outdated_sizes_;
  bool may_have_remote_bytes_ = true;

  uint64_t last_write_end_ = 0;
  uint64_t own_append_end_ = 0;
  uint64_t requested_ticket_ = 0;
  uint64_t dropped_ticket_ = 0;  // The pages that were outdated at this ticket are gone.
  uint64_t applied_ticket_ = 0;  // The kernel also has a size that the file has had since.
  uint64_t refused_ticket_ = 0;
  uint64_t rewrite_ticket_ = 0;

  // Set during kRemovePages: the lowest size that the file has had since its start.
  std::optional<uint64_t> removal_size_;
  uint64_t unpadded_size_ = 0;  // No page has padding below this offset.
  std::optional<Lowering> lowering_;
  uint32_t lowering_lookup_count_ = 0;  // Each may still zero the last page.
  uint32_t attempt_count_ = 0;
  uint32_t failure_count_ = 0;  // Of the attempts that have observed too high a size.
  uint64_t probe_count_ = 0;
  bool is_probing_ = false;
  bool has_backed_off_ = false;
  bool is_storing_ = false;
  bool has_unconfirmed_direct_write_ = false;

  LockState lock_ = LockState::kFree;
  int blocked_holder_count_ = 0;
  bool has_waiting_write_ = false;
  bool is_store_limit_reached_ = false;
  int lock_demand_ = 0;
  uint32_t locked_request_count_ = 0;
};

}  // namespace hivefs
