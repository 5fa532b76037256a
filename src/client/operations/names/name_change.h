#pragma once

// The steps that all changes of names share. A change is a journal record if the host owns every
// inode that it changes, all on one shard, and it certainly succeeds. Any other change is a request
// to the hive, which decides its outcome. Both kinds become visible in the order of NameOrder.

#include <vector>

#include "client/inodes/metadata_reader.h"
#include "client/inodes/ownership_manager.h"
#include "client/operations/names/name_order.h"
#include "client/operations/ownership_prefetcher.h"

namespace hivefs {

struct NameChangeContext {
  HostContext& host;
  MetadataReader& reader;
  RequestExecutor& executor;
  OwnershipManager& ownership;
  InodeLocks locks;
  OwnershipPrefetcher prefetcher{host.inodes, locks, reader, ownership};
  NameOrder order{*host.router, *host.pipeline};
  // See StartCommitBeforeRename.
  TimePoint rename_prediction_end_time;
  TaskScope predicted_commits;
};

// The existing inodes that an operation changes. An absent one is nullptr.
struct NameParticipants {
  HostInodePointer parent;
  HostInodePointer new_parent;  // Only a rename has one. It can equal `parent`.
  HostInodePointer target;      // The inode that is linked, unlinked or moved.
  HostInodePointer replaced;    // The inode that has a rename's new name.

  // These omit the absent inodes, and keep the order of the fields.
  std::vector<HostInodePointer> ListInodes() const;
  std::vector<InodeId> ListInodeIds() const;
  // A record of these replaces a request, so NameOrder::MayDefer can forbid it.
  bool IsAnyAcquiredAhead() const;
};

// One attempt at a change of names. It locks every inode that it changes, from its checks until it
// is destroyed, when the host's caches have its result. So no record rests on a state that an
// unanswered request may change, whichever locks the caller holds.
class NameChange {
 public:
  // Whether a request first waits for the commit of its directories' records.
  enum class Order : uint8_t { kAfterDirectoryRecords, kAheadOfDirectoryRecords };

  NameChange(NameChangeContext& context, InterruptFlag interrupt, NameConditions conditions)
      : context_(context),
        host_(context.host),
        interrupt_(std::move(interrupt)),
        conditions_(std::move(conditions)) {}

  // These validate `operation` and set the participants. LockNames finds them by the names of an
  // unlink or a rename. If a name leads to another inode of this host by the time of SendRequest,
  // that fails with kFailedPrecondition.
  Task<Status> LockInodes(Operation operation, NameParticipants participants);
  Task<Status> LockNames(Operation operation);

  const NameParticipants& participants() const { return participants_; }
  const NameConditions& conditions() const { return conditions_; }
  NameOrder& order() const { return context_.order; }
  ShardId GetParentShard() const { return host_.GetShardOf(participants_.parent->id()); }
  bool IsOnOneShard() const;
  bool CanJournal() const { return CanJournal(participants_); }
  // True if the removal of a name of `inode`, which may be null, meets the caller's condition.
  bool MatchesOrphan(const HostInode* inode) const;

  // May acquire `file`, which is about to lose `name` in the participant `directory`, so that the
  // change can be a record.
  Task<> PrepareRemoval(HostInodePointer directory, HostInodePointer file, std::string name);
  // Returns false if the operation must be a request. Otherwise the caller applies it at once.
  Task<Result<bool>> TryAppendRecord(Operation operation);
  // Journals `operation`, which changes only the parent, without the caller's permission check.
  Task<Result<bool>> TryAppendParentRecord(SetAttributesOperation operation);
  Task<Result<ExecuteReply>> SendRequest(Operation operation,
                                         Order order = Order::kAfterDirectoryRecords);

 private:
  Status CheckOperation(const Operation& operation) const;
  Task<Result<HostInodePointer>> ResolveName(HostInodePointer parent, std::string name);
  bool CanJournal(const NameParticipants& participants) const;
  Task<Result<bool>> TryAppendRecord(Operation operation, NameParticipants participants,
                                     std::optional<PermissionCheck> permission_check);
  Task<Status> WaitForDeferredChanges(const Operation& operation, bool is_record);
  Task<Status> WaitForEarlierRecords(HostInodePointer inode, Order order);
  Task<Result<ExecuteReply>> StartAttempt(Operation operation);

  NameChangeContext& context_;
  HostContext& host_;
  const InterruptFlag interrupt_;
  const NameConditions conditions_;
  InodeLocks::Guard guard_{context_.locks};
  NameParticipants participants_;
};

// True if the host knows that `name` leads to `target`, or is available if `target` is null.
bool IsKnownEntry(const HostInode& parent, const std::string& name, const HostInode* target);

// Gives the owned `file` a record that changes nothing, and that follows all earlier ones of its
// shard. A recall or a release of the file then waits for those, and an eviction exports it.
void AddOrderingRecord(HostInode& file);

// Repeats an attempt that fails with kFailedPrecondition, because its names were outdated.
Task<Status> RetryOutdatedResolution(std::function<Task<Status>()> start_attempt);

}  // namespace hivefs
