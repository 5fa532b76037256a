#pragma once

#include <deque>
#include <map>

#include "async/notifier.h"
#include "async/semaphore.h"
#include "async/task_scope.h"
#include "client/journal/journal.h"
#include "client/journal/journal_file.h"
#include "client/journal/progress_attribute.h"

namespace hivefs {

// The writer of an opened journal. Appends collect in an open group. A group is closed when it is
// large or must be synced; closed groups are encoded and written concurrently. One task issues all
// syncs, because the kernel reports a write error to only one of several concurrent syncs.
//
// An entry is confirmed only once recovery could tell its damage from a torn write. A copy of its
// group in the mirror ensures that with the group's own sync. Otherwise a second sync must make a
// superblock durable whose synced position follows the group.
class RingJournal final : public Journal {
 public:
  // The superblock of `file` is synced, and its synced_position is the end of `recovery`.
  // `progress_attribute` may be null.
  RingJournal(Environment& environment, JournalOptions options, JournalFile file,
              JournalRecovery recovery, std::shared_ptr<ProgressAttribute> progress_attribute,
              bool has_mirror);

  JournalId GetId() const override { return durable_.id; }
  uint64_t GetMountEpoch() const override { return durable_.mount_epoch; }
  JournalRecovery TakeRecovery() override { return std::exchange(recovery_, {}); }
  Task<Status> AdvanceMountEpoch() override { return StartEpoch(std::nullopt); }
  Task<Status> ResetIdentity(JournalId new_id) override { return StartEpoch(new_id); }

  uint64_t GetMaxReservationBytes() const override { return durable_.capacity / 2; }
  Task<Result<JournalReservation>> Reserve(uint64_t byte_count) override;
  std::optional<JournalReservation> TryReserve(uint64_t byte_count) override;

  JournalChunkLocation AppendChunk(JournalReservation& reservation, const ChunkHash& hash,
                                   BufferList data) override;
  JournalRecordLocation AppendRecord(JournalReservation& reservation, InodeId inode, Buffer payload,
                                     InodeId second_inode) override;
  Sequence GetNextSequence() const override {
    return {durable_.mount_epoch, head_.sequence.counter + 1};
  }

  Task<Status> Sync() override { return SyncToPosition(head_.position); }
  Task<> WaitForWrites(uint64_t max_unwritten_bytes) override;
  Task<Status> SyncThrough(Sequence sequence) override;
  Sequence GetSyncedSequence() const override { return confirmed_.sequence; }
  bool HasFailed() const override { return !error_.ok(); }

  Task<Result<Buffer>> ReadChunk(JournalChunkLocation location) override;
  void AbandonUnreadableChunks() override { abandoned_position_ = head_.position; }

  uint64_t GetHeadPosition() const override { return head_.position; }
  void ReleaseBefore(uint64_t position) override;
  Task<Status> Checkpoint() override;
  Task<Status> DisableMirror() override;

  bool HasLostChanges() const override { return marks_.has_lost_changes != 0; }
  void RecordLostChanges(const std::set<InodeId>& reverted_inodes) override;
  void AcknowledgeLostChanges() override;
  const RevertedInodes& GetRevertedInodes() const override { return reverted_inodes_; }
  void EraseRevertedInode(InodeId inode) override;
  bool HasSkippedRecords() const override { return marks_.has_skipped_records != 0; }
  Task<Status> MarkSkippedRecords() override;
  void RecordRegistration() override;
  bool IsNew() const override { return marks_.is_new == 1; }
  bool WatchesOtherJournals() const override { return marks_.is_new != 0; }
  void RecordCompleteRegistration(bool has_active_journal) override;
  std::vector<uint64_t> ListAcknowledgedMounts() const override;
  void AcknowledgeMount(uint64_t key) override;
  NodeId GetLastNodeId() const override { return last_node_id_; }
  void RaiseLastNodeId(NodeId id) override;
  uint64_t GetRevocationDigest() const override { return revocation_digest_; }
  void SetRevocationDigest(uint64_t digest) override;

  uint64_t GetCapacityBytes() const override { return durable_.capacity; }
  uint64_t GetUsedBytes() const override { return head_.position - tail_position_; }

 private:
  // A position, and the last record before it.
  struct Cursor {
    uint64_t position = 0;
    Sequence sequence;
  };

  struct Group {
    std::vector<JournalEntry> entries;
    Cursor end;
    bool is_written = false;
  };

  Task<Status> StartEpoch(std::optional<JournalId> new_id);
  uint64_t AppendReserved(JournalReservation& reservation, JournalEntry entry);
  void AppendEntry(JournalEntry entry);
  std::shared_ptr<Group> CloseGroup();
  void StartGroupWrite();
  Task<> WriteGroup(std::shared_ptr<Group> group);
  void FinishGroupWrite(Group& group);
  const JournalEntry* FindBufferedEntry(uint64_t position) const;
  void UpdateFreeSpace();

  Task<Status> SyncToPosition(uint64_t position);
  Task<> RunSyncLoop();
  Task<Status> RunSyncCycle();
  bool CanWriteGroupInSync() const;
  std::function<void()> MakeProgressWriter(Sequence confirmed_sequence) const;
  void FinishSync(const Status& status);
  Task<> RunTimerLoop();
  uint64_t GetSyncedTail() const { return std::min(tail_position_, synced_.position); }
  bool IsSuperblockDue() const;
  bool AwaitsConfirmation() const;
  JournalSuperblock BuildSuperblock();
  void SetError(const Status& error);

  Environment& environment_;
  const JournalOptions options_;
  JournalFile file_;
  const std::shared_ptr<ProgressAttribute> progress_attribute_;
  JournalRecovery recovery_;
  JournalSuperblock durable_;  // The last synced superblock.
  Status error_;
  JournalVersion version_;  // Of the next superblock.
  JournalMarks marks_ = durable_.marks;
  decltype(durable_.acknowledged_mounts) acknowledged_mounts_ = durable_.acknowledged_mounts;
  NodeId last_node_id_{static_cast<uint32_t>(durable_.last_node_id)};
  uint64_t revocation_digest_ = durable_.revocation_digest;
  RevertedInodes reverted_inodes_{durable_.reverted_inodes};

  // head_ >= closed_position_ >= written_ >= synced_ >= confirmed_.
  Cursor head_;
  uint64_t closed_position_;
  Cursor written_;
  Cursor synced_;
  Cursor confirmed_;
  uint64_t tail_position_;
  // The tail in the older slot. Space before it is free even if the newer slot is lost.
  uint64_t reusable_position_;
  uint64_t appended_position_;  // The end of the last chunk or record.
  uint64_t requested_sync_position_ = 0;
  uint64_t requested_generation_ = 0;
  std::deque<JournalRecordLocation> records_;  // From the superblock's tail on.

  std::vector<JournalEntry> open_entries_;
  std::vector<JournalRecordLabel> open_labels_;
  std::vector<JournalRecordLabel> previous_labels_;
  std::deque<std::shared_ptr<Group>> closed_groups_;  // From written_ on.
  std::map<uint64_t, uint64_t> read_error_counts_;    // Consecutive errors, by chunk position.
  uint64_t abandoned_position_ = 0;

  const std::shared_ptr<JournalSpace> space_;
  bool is_syncing_ = false;
  Semaphore timer_mutex_{1};  // Excludes the timer's writes during StartEpoch.
  Notifier sync_requested_;
  Notifier timer_requested_;
  Notifier progress_;  // A write or a sync has completed or failed.
  TaskScope tasks_;
};

}  // namespace hivefs
