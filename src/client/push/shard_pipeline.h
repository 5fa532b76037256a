#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <set>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "async/wait.h"
#include "client/push/chunk_pusher.h"
#include "client/push/commit_waiter.h"
#include "client/push/failure_latch.h"
#include "client/push/record_backlog.h"
#include "client/push/repeated_chunks.h"
#include "protocol/control_host_status.h"
#include "protocol/metadata.h"

namespace hivefs {

inline constexpr Duration kRefusalRetryDelay = 1s;

// A record that cannot commit, and the other uncommitted records of the inodes that it affects.
struct RefusedRecords {
  std::vector<PendingRecord> records;
  std::set<InodeId> inodes;  // The host is about to release these.
  bool follows_gap = false;  // Unknown records before them have not committed either.
};
// Stops all changes to the inodes before it first suspends, and ends once the records are saved.
using RefusalHandler = std::function<Task<>(RefusedRecords)>;

// Sends one mount's Prepares and Commits to one metadata shard. One request of each kind is in
// flight, so batches grow with the load. Waits end early with the error of `failure`.
class ShardPipeline {
 public:
  ShardPipeline(ShardId id, const MountId& mount, ShardRouter& router, Journal& journal,
                ChunkPusher& pusher, RecordBacklog& backlog, FailureLatch& failure,
                RefusalHandler on_refusal);

  ShardId id() const { return id_; }
  // See RegisterReply::has_active_journal.
  bool has_active_journal() const { return has_active_journal_; }

  // The last record of an earlier mount that a deferred change of names awaits (NameOrder). Only
  // the registration reports those of incomplete entries.
  Sequence inherited_awaited_record() const { return inherited_awaited_record_; }

  // Queues the records of earlier mounts, before StartReplay.
  void LoadRecoveredRecords(std::vector<PendingRecord> records);
  // For a new journal id, which owns nothing: only `inodes` are inherited until it has registered.
  void LimitInheritance(const std::vector<InodeId>& inodes);
  // Registers in the background, and then starts the replay.
  void StartRegistration(RegisterRequest request);
  // Commits the recovered records above the watermark. Then releases the Prepares and ownerships
  // that `registration` lists, and the inodes that the records create, except those for which
  // `stays_owned` is true.
  void StartReplay(RegisterReply registration,
                   const std::function<bool(InodeId)>& stays_owned = {});

  // Cancels all requests, and returns the uncommitted records.
  std::vector<PendingRecord> Stop();

  // A change joins the backlog when it is accepted, and leaves it if its record commits or if it
  // is discarded without a record.
  void AcceptChange(uint64_t byte_count);
  void DiscardChanges(uint64_t byte_count);
  uint64_t GetBacklogBytes() const { return backlog_bytes_; }

  // Prepares `chunks`, and then has them stored. They may first wait for a larger batch, and
  // for longer if they `are_journaled` whatever the hive answers.
  void PushChunks(const PendingChunkList& chunks, bool are_journaled = false);
  // For the chunks pushed so far, these select the shorter wait, or none.
  void LimitPrepareDelay();
  void ExpediteChunks();
  // The push of a large file starts at its flush. But if the last such file was then renamed early,
  // the push waits for this file's rename, which would otherwise queue behind the uploads.
  void RecordLargeFlush();
  void RecordEarlyRename();
  // Journals `record`, each of whose chunks is pushed, and is either journaled or stored.
  Sequence AppendRecord(JournalReservation& reservation, PendingRecord record);

  // True if the journal may own `inode` only to finish the records of an earlier ownership.
  bool IsInherited(InodeId inode) const {
    return !is_inheritance_known_ || inherited_inodes_.contains(inode) ||
           refused_inodes_.contains(inode);
  }
  std::span<const std::shared_ptr<PendingChunk>> GetFirstRecordChunks() const;
  Sequence GetLastSequence() const { return last_sequence_; }
  bool IsCommitted(Sequence sequence) const { return sequence <= watermark_; }
  bool HasUncommittedRecord(Sequence sequence) const {
    return std::ranges::binary_search(records_, sequence, {}, &PendingRecord::GetSequence);
  }
  // The last uncommitted record that changes `inode`, or {0, 0}.
  Sequence GetUncommittedSequence(InodeId inode) const;
  // The uncommitted operations on `inode`, or nullopt if one of them changes a name.
  std::optional<std::vector<Operation>> ListContentChanges(InodeId inode) const;
  void AddBacklog(HostStatus& status) const;

  Task<Status> WaitUntilRegistered();
  const std::vector<InodeId>& GetLockedInodes() const { return locked_inodes_; }
  Task<Status> WaitUntilReplayed();
  Task<Status> WaitUntilReleasedByReplay(InodeId inode);
  Task<Status> WaitUntilCommitted(Sequence sequence,
                                  CommitWaiter waiter = CommitWaiter::kApplication);
  // After a failure of the journal, waits for the records that it had synced, up to the first whose
  // chunks it cannot deliver.
  Task<> WaitUntilSyncedRecordsCommit();
  // Waits until the release of `inodes`, and of the Prepares that no chunk needs, has committed.
  Task<Status> CommitReleases(std::vector<OwnedInode> inodes);
  // Fails with ENOSPC if the last Commit and a new one both report no space for metadata.
  Task<Status> CheckMetadataSpace();

  void NotifyWaiters() { progress_.NotifyAll(); }

 private:
  static constexpr size_t kMaxPrepareHashCount = 4096;

  // Repeats `request` while the connection is refused, since a new credential can end that.
  template <typename Request>
  Task<Result<typename Request::Reply>> CallShard(const Request& request) {
    std::optional<FailureLatch::TransientError> refusal;
    while (true) {
      auto reply = co_await router_.Call(id_, request);
      if (!IsConnectionRefusal(reply.status())) co_return reply;
      if (!refusal) {
        spdlog::error("commits to shard {} wait: {}", id_, reply.status().message());
        refusal.emplace(failure_, reply.status());
      }
      co_await SleepFor(kRefusalRetryDelay);
    }
  }

  Task<> FinishReplay(RegisterReply registration);
  void EnqueueRecord(PendingRecord record);
  void RemoveCommittedRecords(Sequence watermark);
  Task<Status> WaitUntil(std::function<bool()> condition);
  // Like WaitUntil, and gives the uploads of a replay priority on the nodes meanwhile.
  Task<Status> WaitForReplay(std::function<bool()> condition);

  Task<> SendPrepares();
  Task<Status> PrepareChunks(const PendingChunkList& chunks);
  std::shared_ptr<void> MakePrepareGuard(uint64_t prepare_id);

  // A failed journal can lose its unsynced records, and the hive must not get ahead of it.
  bool CanCommitFirstRecord() const;
  Task<> RunCommitLoop();
  // When the next Commit is due. A change of the result completes wakeup_.
  TimePoint ScheduleCommit();
  Task<Status> SendCommit();

  // In shard_pipeline_refusals.cc.
  struct Refusal {
    Sequence sequence;
    Status error;
  };
  bool IsFirstRecordRefused() const;
  Task<Result<std::set<InodeId>>> FindRefusedInodes();
  Task<Status> SkipRefusedRecords();
  Task<> MonitorDiscardedFiles();
  Task<Result<std::set<InodeId>>> FindDiscardedFiles();
  Task<> DropChunksOfFiles(std::set<InodeId> files);
  Task<Result<std::vector<Inode>>> InspectInodes(std::set<InodeId> ids);

  const ShardId id_;
  const MountId& mount_;
  ShardRouter& router_;
  Journal& journal_;
  ChunkPusher& pusher_;
  RecordBacklog& backlog_;
  FailureLatch& failure_;
  const RefusalHandler on_refusal_;

  std::vector<InodeId> locked_inodes_;  // From the registration.
  TimePoint space_report_time_;         // Of `is_metadata_full_`.
  bool is_registered_ = false;
  bool is_replayed_ = false;
  bool is_metadata_full_ = false;
  bool is_committing_ = false;  // RunCommitLoop is running.
  bool has_earlier_prepares_ = false;
  bool has_active_journal_ = false;
  bool is_inheritance_known_ = false;
  absl::flat_hash_set<InodeId> inherited_inodes_;
  uint64_t backlog_bytes_ = 0;

  std::deque<std::shared_ptr<PendingChunk>> unprepared_chunks_;
  uint64_t unprepared_bytes_ = 0;
  TimePoint batch_start_time_;
  TimePoint prepare_deadline_;
  TimePoint next_journaled_prepare_time_;
  Notifier prepare_deadline_changed_;
  bool is_monitoring_ = false;
  bool is_preparing_ = false;
  bool expects_early_rename_ = false;
  uint64_t last_prepare_id_ = 0;
  RepeatedChunks repeated_chunks_;

  std::deque<PendingRecord> records_;
  absl::flat_hash_map<InodeId, Sequence> uncommitted_sequences_;
  Sequence last_sequence_;
  Sequence watermark_;
  Sequence inherited_awaited_record_;
  Sequence awaited_sequence_;  // Records up to this one are sent without delay.

  Sequence failed_sequence_;  // Of the record at which the last failed Commit stopped.
  Refusal refusal_;
  absl::flat_hash_set<InodeId> refused_inodes_;  // Until their records are skipped.

  CommitRequest next_commit_;  // Collects releases.
  TimePoint release_deadline_ = kNoDeadline;
  uint64_t started_commit_count_ = 0;
  uint64_t finished_commit_count_ = 0;

  Promise<> wakeup_;
  Notifier progress_;
  TaskScope scope_;
  // Expires first, so that no chunk releases its Prepare during or after the destruction.
  const std::shared_ptr<Unit> lifetime_ = std::make_shared<Unit>();
};

}  // namespace hivefs
