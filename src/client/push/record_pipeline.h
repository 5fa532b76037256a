#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "async/task_scope.h"
#include "client/journal/journal.h"
#include "client/push/write_through.h"
#include "protocol/control_host_status.h"
#include "protocol/metadata.h"
#include "rpc/shard_router.h"

namespace hivefs {

class PushSession;

struct RecordPipelineOptions {
  std::string journal_path;
  uint64_t journal_size = kDefaultJournalBytes;
  uint64_t memory_bytes = 192 * kMiB;  // For write buffers, uploads and uncommitted records.
  bool detects_journal_copies = false;
};

// Journals a host's changes and commits each exactly once, in append order per shard. It belongs to
// the main loop, and outlives the tasks that it returns. No wait has a timeout, and each may be
// cancelled. Waits for the hive end with the error of the session in which they began.
class RecordPipeline {
 public:
  // Recovers the journal. The caller must then call ReplaceSession.
  static Task<Result<std::unique_ptr<RecordPipeline>>> Open(Environment& environment,
                                                            ShardRouter& router,
                                                            RecordPipelineOptions options);
  explicit RecordPipeline(std::unique_ptr<Journal> journal);
  ~RecordPipeline();

  Journal& journal() { return *journal_; }
  // The current session. A replaced one keeps its error, which ends its waits. It stays valid until
  // its successor is replaced too; a user that may last longer must share its ownership.
  PushSession& session() const { return *sessions_.back(); }
  // The current session, if any, is stopped. The journal holds `salvaged_record_count` records of
  // earlier journal ids, until `session` registers.
  void ReplaceSession(std::shared_ptr<PushSession> session, uint64_t salvaged_record_count);
  // Requires that the session has not started to register.
  void SetMountId(MountId mount);

  // The value changes when the journal is salvaged.
  const MountId& GetMountId() const { return mount_; }
  // The error of the current session. kFenced starts a salvage, and a refused connection ends with
  // its cause. Others are permanent.
  const Status& GetFailure() const;
  Status GetPermanentFailure() const;
  // Returns `status`, the reply to a request of `mount`, or kFenced if that mount has ended. A
  // reply of kFenced ends it.
  Status CheckReply(MountId mount, const Status& status) const;
  void ReportEviction() const;
  // Sets the backlog and journal fields, and uploaded_bytes.
  void FillStatus(HostStatus& status) const;
  // While true, removals must be requests, because records may wait behind uploads.
  bool IsPoolFull() const;
  // Precedes the record of an operation that AddsMetadata selects.
  Task<Status> CheckMetadataSpace(InodeId inode);
  // The pool is full, and a record has been waiting for several seconds.
  bool IsStalledByFullPool() const;
  // Cancels `wait`, and fails with ENOSPC, once it has lasted a second and the host is stalled.
  Task<Status> AwaitUnlessOutOfSpace(Task<Status> wait) const;

  Task<Status> WaitUntilRegistered(ShardId shard);
  // After the registration: the inodes that earlier mounts have left locked.
  std::vector<InodeId> GetLockedInodes(ShardId shard) const;
  // The records of earlier mounts are committed, and their ownerships are released.
  Task<Status> WaitUntilReplayed(ShardId shard);
  // The next two fail as AwaitUnlessOutOfSpace does.
  // Waits until no earlier mount owns `inode`. This precedes any open of it.
  Task<Status> WaitUntilReleasedByReplay(InodeId inode);
  // Waits until the changes of earlier mounts to `inode` are committed. If a full pool delays them,
  // and all are writes and attribute changes, it returns them instead, so that the file can be
  // looked up and removed.
  Task<Result<std::vector<Operation>>> ReplayOrListChanges(InodeId inode);

  // Waits for the registration with the shard of `operation`, and for journal space. The
  // reservation also fits any operation whose names, symlink target and xattrs are at most 1 KiB
  // longer.
  Task<Result<JournalReservation>> Reserve(const Operation& operation);
  // Journals `operation` for the shard of its inodes. `targets` are the inodes
  // that it changes without naming them: the unlinked one, or the moved and the replaced one.
  Sequence Append(JournalReservation reservation, Operation operation, uint64_t generation,
                  std::vector<InodeId> targets = {});

  // These touch only the local journal, except during write-through.
  Task<Status> WaitUntilDurable(Sequence sequence);
  Task<Status> WaitUntilAllDurable();
  WriteThrough& write_through() { return write_through_; }

  // Whether the shard of `inode` has committed the record `sequence`.
  bool IsCommitted(InodeId inode, Sequence sequence) const;
  // These cover the records appended before the call that have `inode` as their subject, parent or
  // target. Buffered changes of a FileContent become records at its Flush.
  bool HasUncommittedRecords(InodeId inode) const;
  Task<Status> WaitUntilCommitted(InodeId inode);  // Fails as AwaitUnlessOutOfSpace does.
  // Returns at once unless the journal has failed. Its synced records still commit then.
  Task<> WaitUntilSyncedRecordsCommit(InodeId inode);
  // Waits for all records, those of earlier mounts included.
  Task<Status> WaitUntilAllCommitted();
  // WaitUntilAllCommitted; then also their Prepares and journal space are durably released.
  Task<Status> Drain();

  // Waits until the inode's records are committed, and then its release. Concurrent releases share
  // requests. Cancellation does not withdraw a release that is already queued.
  Task<Status> ReleaseOwnership(OwnedInode inode);

 private:
  bool HasUnsalvagedRecords() const;
  static Task<Status> WaitForRecordCommit(std::shared_ptr<PushSession> session, Sequence sequence);
  // Awaits a journal sync. It also fails if `session` can no longer commit the synced records.
  static Task<Status> CheckSync(std::shared_ptr<PushSession> session, Task<Status> sync);

  const std::unique_ptr<Journal> journal_;
  std::vector<std::shared_ptr<PushSession>> sessions_;
  MountId mount_;
  uint64_t salvaged_record_count_ = 0;
  TimePoint salvage_start_time_;
  WriteThrough write_through_;
};

}  // namespace hivefs
