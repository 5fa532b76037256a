#pragma once

#include <map>
#include <vector>

#include "client/inodes/metadata_reader.h"
#include "client/inodes/ownership_manager.h"
#include "client/operations/tree_removal.h"

namespace hivefs {

// Changes names. An operation is a journal record if the host owns every inode that it changes, all
// on one shard, and it certainly succeeds. Any other goes to the hive, which decides its outcome.
// The methods return once the operation is durable.
//
// An operation locks every inode that it changes, from its checks until the host's caches have its
// result. So no record rests on a state that an unanswered request may change, whichever locks the
// caller holds.
class NamespaceWriter {
 public:
  NamespaceWriter(HostContext& host, MetadataReader& reader, RequestExecutor& executor,
                  OwnershipManager& ownership)
      : host_(host), reader_(reader), executor_(executor), ownership_(ownership) {}

  // With `is_opening`, the host owns the new file, and only a SyncMode makes the record durable.
  Task<Result<HostInodePointer>> Create(CreateOperation operation, uint32_t umask, bool is_opening,
                                        InterruptFlag interrupt, NameConditions conditions);
  Task<Result<HostInodePointer>> Link(LinkOperation operation, InterruptFlag interrupt,
                                      NameConditions conditions);
  Task<Status> Unlink(UnlinkOperation operation, InterruptFlag interrupt,
                      NameConditions conditions);
  Task<Status> Rename(RenameOperation operation, InterruptFlag interrupt,
                      NameConditions conditions);

 private:
  // The inodes that an operation changes; the first is its `parent`. An absent one is nullptr.
  using Participants = std::vector<HostInodePointer>;

  struct SerialRange {
    uint64_t next = 0;
    uint64_t end = 0;
  };

  // These fail with kFailedPrecondition if a name has come to lead to another inode of this host.
  Task<Status> TryUnlink(UnlinkOperation operation, InterruptFlag interrupt,
                         NameConditions conditions);
  Task<Status> TryRename(RenameOperation operation, InterruptFlag interrupt,
                         NameConditions conditions);
  // Locks and returns the directories of the operation's names, followed by the names' targets.
  Task<Result<Participants>> LockNames(InodeLocks::Guard& guard, Operation operation);
  Task<Result<HostInodePointer>> ResolveName(HostInodePointer parent, std::string name);
  Task<Result<InodeId>> AllocateInodeId(InodeId parent);
  Task<Result<HostInodePointer>> CreateInHive(HostInodePointer parent, CreateOperation operation,
                                              InterruptFlag interrupt, NameConditions conditions);
  Task<Status> UnlinkAheadOfRecords(UnlinkOperation operation, Participants participants,
                                    InterruptFlag interrupt, NameConditions conditions);
  bool IsOnOneShard(const Participants& participants) const;
  Status CheckOperation(const Operation& operation) const;
  // Returns false if the rename must wait for the commit.
  Task<Result<bool>> TryRenameEarly(RenameOperation operation, Participants participants,
                                    HostInodePointer source, InterruptFlag interrupt,
                                    NameConditions conditions);
  bool CanJournal(const Participants& participants) const;
  // Returns false if the operation must be a request. Otherwise the caller applies it at once.
  Task<Result<bool>> TryAppendRecord(Operation operation, Participants participants,
                                     InterruptFlag interrupt, NameConditions conditions);
  Task<Result<ExecuteReply>> SendRequest(Operation operation, Participants participants,
                                         InterruptFlag interrupt, NameConditions conditions,
                                         bool awaits_directories = true);

  HostContext& host_;
  MetadataReader& reader_;
  RequestExecutor& executor_;
  OwnershipManager& ownership_;
  InodeLocks locks_;
  TreeRemovalDetector tree_removal_{host_, reader_, ownership_};
  std::map<ShardId, SerialRange> serial_ranges_;
};

}  // namespace hivefs
