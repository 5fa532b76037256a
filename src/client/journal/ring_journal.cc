#include "client/journal/ring_journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "async/wait.h"
#include "client/journal/journal_recovery.h"
#include "client/journal/journal_space.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxGroupBytes = 2 * kMiB;
constexpr size_t kMaxGroupRecordCount = 1024;
// Below this size, waking a worker takes longer than the copy.
constexpr uint64_t kMaxInlineEncodeBytes = 256 * kKiB;
// See Journal::AbandonUnreadableChunks.
constexpr uint64_t kAbandoningReadErrorCount = 3;
// A value of the mark `is_new`.
constexpr uint32_t kRegisteredAndWatching = 2;
// The most that closing a group adds, apart from its labels.
constexpr uint64_t kGroupEndBytes = sizeof(JournalEntryHeader) + kDiskBlockSize;

static_assert(Journal::GetAppendCost(0) >= sizeof(JournalEntryHeader) + sizeof(ChunkHash) +
                                               kJournalEntryAlignment +
                                               (2 * sizeof(JournalRecordLabel)) + kGroupEndBytes);

}  // namespace

RingJournal::RingJournal(Environment& environment, JournalOptions options, JournalFile file,
                         JournalRecovery recovery,
                         std::shared_ptr<ProgressAttribute> progress_attribute, bool has_mirror)
    : environment_(environment),
      options_(std::move(options)),
      file_(std::move(file)),
      progress_attribute_(std::move(progress_attribute)),
      recovery_(std::move(recovery)),
      durable_(file_.superblock()),
      version_(has_mirror ? JournalVersion::kMirrored : JournalVersion::kPlain),
      head_{durable_.synced_position, durable_.synced_sequence},
      closed_position_(head_.position),
      written_(head_),
      synced_(head_),
      confirmed_(head_),
      tail_position_(durable_.tail_position),
      reusable_position_(tail_position_),
      appended_position_(head_.position),
      space_(std::make_shared<JournalSpace>()) {
  for (const RecoveredRecord& record : recovery_.records) {
    records_.push_back({record.position, record.sequence});
  }
  UpdateFreeSpace();
  tasks_.Spawn(RunSyncLoop());
  tasks_.Spawn(RunTimerLoop());
}

Task<Status> RingJournal::StartEpoch(std::optional<JournalId> new_id) {
  const Semaphore::Permit timer_permit = co_await timer_mutex_.Acquire();
  HIVEFS_CO_TRY(co_await Sync());
  while (error_.ok() && is_syncing_) co_await progress_.Wait();
  HIVEFS_CO_TRY(error_);
  is_syncing_ = true;
  // One superblock both drops the records and sets the id, so no record gets another id.
  if (new_id) {
    tail_position_ = head_.position;
    marks_.has_skipped_records = 0;
  }
  JournalSuperblock superblock = BuildSuperblock();
  if (new_id) {
    superblock.id = *new_id;
    superblock.salt = GenerateRandom();
  }
  ++superblock.mount_epoch;
  superblock.epoch_position = head_.position;
  FinishSync(co_await file_.ReplaceSuperblocks(superblock));
  sync_requested_.NotifyAll();
  co_return error_;
}

Task<Result<JournalReservation>> RingJournal::Reserve(uint64_t byte_count) {
  if (byte_count > GetMaxReservationBytes()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a journal reservation of {} bytes exceeds the limit of {}", byte_count,
                        GetMaxReservationBytes());
  }
  if (auto reservation = space_->TryReserve(byte_count)) co_return std::move(*reservation);
  const auto future = space_->Reserve(byte_count);
  sync_requested_.NotifyAll();
  co_return co_await future;
}

std::optional<JournalReservation> RingJournal::TryReserve(uint64_t byte_count) {
  return byte_count <= GetMaxReservationBytes() ? space_->TryReserve(byte_count) : std::nullopt;
}

JournalChunkLocation RingJournal::AppendChunk(JournalReservation& reservation,
                                              const ChunkHash& hash, BufferList data) {
  const auto size = static_cast<uint32_t>(GetTotalSize(data));
  return {AppendReserved(reservation, {{.kind = JournalEntryKind::kChunk}, hash, std::move(data)}),
          size};
}

JournalRecordLocation RingJournal::AppendRecord(JournalReservation& reservation, InodeId inode,
                                                Buffer payload, InodeId second_inode) {
  head_.sequence = GetNextSequence();
  const JournalRecordLocation location{head_.position, head_.sequence};
  records_.push_back(location);
  if (second_inode) open_labels_.push_back({location.position, location.sequence, second_inode});
  open_labels_.push_back({location.position, location.sequence, inode});
  AppendReserved(reservation,
                 {.header = {.inode = inode,
                             .kind = JournalEntryKind::kRecord,
                             .has_second_inode = static_cast<uint8_t>(second_inode ? 1 : 0)},
                  .data = {std::move(payload)}});
  return location;
}

uint64_t RingJournal::AppendReserved(JournalReservation& reservation, JournalEntry entry) {
  space_->Consume(reservation, GetAppendCost(GetTotalSize(entry.data)));
  const uint64_t position = head_.position;
  AppendEntry(std::move(entry));
  appended_position_ = head_.position;
  if (head_.position - closed_position_ >=
          std::min(kMaxGroupBytes, options_.max_buffered_bytes / 2) ||
      open_labels_.size() >= kMaxGroupRecordCount) {
    StartGroupWrite();
  }
  UpdateFreeSpace();
  timer_requested_.NotifyAll();
  return position;
}

void RingJournal::AppendEntry(JournalEntry entry) {
  JournalEntryHeader& header = entry.header;
  const size_t hash_size = header.kind == JournalEntryKind::kChunk ? sizeof(ChunkHash) : 0;
  const size_t payload_size = hash_size + GetTotalSize(entry.data);
  HIVEFS_CHECK(payload_size <= kGiB);
  header.position = head_.position;
  header.sequence = {durable_.mount_epoch, head_.sequence.counter};
  header.payload_size = static_cast<uint32_t>(payload_size);
  head_.position = header.GetEnd();
  open_entries_.push_back(std::move(entry));
}

std::shared_ptr<RingJournal::Group> RingJournal::CloseGroup() {
  AppendEntry({.header = {.kind = JournalEntryKind::kGroupEnd},
               .data = {EncodeJournalLabels(previous_labels_)}});
  previous_labels_ = std::exchange(open_labels_, {});
  closed_position_ = head_.position;
  if (tail_position_ >= appended_position_) tail_position_ = head_.position;
  closed_groups_.push_back(std::make_shared<Group>(std::exchange(open_entries_, {}), head_));
  return closed_groups_.back();
}

void RingJournal::StartGroupWrite() { tasks_.Spawn(WriteGroup(CloseGroup())); }

Task<> RingJournal::WriteGroup(std::shared_ptr<Group> group) {
  const uint64_t position = group->entries.front().header.position;
  auto encode = [group, salt = durable_.salt, synced_position = synced_.position] {
    return EncodeJournalGroup(group->entries, salt, synced_position);
  };
  Buffer blocks;
  if (group->end.position - position <= kMaxInlineEncodeBytes) {
    blocks = encode();
  } else {
    blocks = co_await environment_.RunOnWorker(std::move(encode));
  }
  if (IsSuperblockDue()) sync_requested_.NotifyAll();
  while (error_.ok() && group->end.position > durable_.write_limit) co_await progress_.Wait();
  if (!error_.ok()) co_return;
  if (const Status status = co_await file_.WriteRing(position, std::move(blocks)); !status.ok()) {
    SetError(status);
    co_return;
  }
  FinishGroupWrite(*group);
}

void RingJournal::FinishGroupWrite(Group& group) {
  group.is_written = true;
  while (!closed_groups_.empty() && closed_groups_.front()->is_written) {
    written_ = closed_groups_.front()->end;
    closed_groups_.pop_front();
  }
  UpdateFreeSpace();
  progress_.NotifyAll();
}

void RingJournal::UpdateFreeSpace() {
  // The block that contains the tail is not reusable. Space remains for closing the open group, and
  // for the empty group that follows it when the journal is idle.
  const uint64_t limit = reusable_position_ / kDiskBlockSize * kDiskBlockSize + durable_.capacity;
  const uint64_t projected_head =
      head_.position + (open_entries_.empty() ? 1 : 2) * kGroupEndBytes +
      (previous_labels_.size() + open_labels_.size()) * sizeof(JournalRecordLabel);
  const bool is_buffer_full = head_.position - written_.position > options_.max_buffered_bytes;
  space_->SetFreeBytes(is_buffer_full ? 0 : limit - std::min(limit, projected_head));
}

Task<> RingJournal::WaitForWrites(uint64_t max_unwritten_bytes) {
  while (error_.ok() && closed_position_ - written_.position > max_unwritten_bytes)
    co_await progress_.Wait();
}

Task<Status> RingJournal::SyncThrough(Sequence sequence) {
  if (sequence <= confirmed_.sequence) return SyncToPosition(0);
  const auto record =
      std::ranges::lower_bound(records_, sequence, {}, &JournalRecordLocation::sequence);
  return SyncToPosition(record == records_.end() ? head_.position : record->position + 1);
}

Task<Status> RingJournal::SyncToPosition(uint64_t position) {
  if (position > requested_sync_position_) {
    requested_sync_position_ = position;
    sync_requested_.NotifyAll();
  }
  while (error_.ok() && confirmed_.position < position) co_await progress_.Wait();
  co_return error_;
}

Task<Status> RingJournal::Checkpoint() {
  HIVEFS_CO_TRY(co_await Sync());
  const uint64_t generation = requested_generation_ = file_.superblock().generation + 1;
  sync_requested_.NotifyAll();
  while (error_.ok() && durable_.generation < generation) co_await progress_.Wait();
  co_return error_;
}

Task<Status> RingJournal::DisableMirror() {
  version_ = JournalVersion::kPlain;
  // Release 0.3.0 refuses the file if either superblock slot has another version.
  HIVEFS_CO_TRY(co_await Checkpoint());
  co_return co_await Checkpoint();
}

Task<> RingJournal::RunSyncLoop() {
  while (error_.ok()) {
    if (is_syncing_ || (requested_sync_position_ <= confirmed_.position && !IsSuperblockDue())) {
      co_await sync_requested_.Wait();
    } else {
      is_syncing_ = true;
      FinishSync(co_await RunSyncCycle());
    }
  }
}

Task<Status> RingJournal::RunSyncCycle() {
  std::vector<FileWrite> writes;
  std::shared_ptr<Group> group;
  bool is_mirrored = false;
  if (CanWriteGroupInSync()) {
    group = CloseGroup();
    const Buffer blocks = EncodeJournalGroup(group->entries, durable_.salt, synced_.position);
    file_.AddRingWrites(synced_.position, blocks, writes);
    is_mirrored = version_ == JournalVersion::kMirrored && durable_.version == version_ &&
                  blocks.size() <= kJournalMirrorSlotSize;
    if (is_mirrored) file_.AddMirrorWrite(blocks, writes);
  } else {
    if (requested_sync_position_ > closed_position_) StartGroupWrite();
    // A group that passes the write limit waits for this cycle, and is synced by the next.
    const uint64_t position =
        closed_position_ <= durable_.write_limit ? requested_sync_position_ : 0;
    while (error_.ok() && written_.position < position) co_await progress_.Wait();
    HIVEFS_CO_TRY(error_);
  }
  const Cursor written = group ? group->end : written_;
  // The headers of a mirrored group have the synced position, so it confirms earlier groups too.
  Cursor confirmed = confirmed_;
  if (IsSuperblockDue() || (!is_mirrored && AwaitsConfirmation())) {
    file_.AddSuperblockWrite(BuildSuperblock(), writes);
    confirmed = synced_;
  }
  if (is_mirrored) confirmed = written;
  HIVEFS_CO_TRY(
      co_await file_.WriteAllAndSync(std::move(writes), MakeProgressWriter(confirmed.sequence)));
  HIVEFS_CO_TRY(error_);
  if (group) FinishGroupWrite(*group);
  synced_ = written;
  confirmed_ = confirmed;
  co_return Status();
}

// True if only the open group is unsynced, and it is small and within the write limit.
bool RingJournal::CanWriteGroupInSync() const {
  const uint64_t max_end =
      head_.position + kGroupEndBytes + (previous_labels_.size() * sizeof(JournalRecordLabel));
  return synced_.position == closed_position_ && requested_sync_position_ > closed_position_ &&
         max_end <= std::min(closed_position_ + kMaxInlineEncodeBytes, durable_.write_limit);
}

// The function follows a sync, and precedes the confirmation of the records to
// `confirmed_sequence`.
std::function<void()> RingJournal::MakeProgressWriter(Sequence confirmed_sequence) const {
  if (!progress_attribute_ || confirmed_sequence == confirmed_.sequence) return [] {};
  const Sequence progress{durable_.mount_epoch, confirmed_sequence.counter};
  return [attribute = progress_attribute_, progress] { attribute->Advance(progress); };
}

void RingJournal::FinishSync(const Status& status) {
  is_syncing_ = false;
  if (!status.ok()) {
    SetError(status);
    return;
  }
  if (durable_.generation != file_.superblock().generation) {
    reusable_position_ = durable_.tail_position;
    durable_ = file_.superblock();
  }
  UpdateFreeSpace();
  progress_.NotifyAll();
}

Task<> RingJournal::RunTimerLoop() {
  // A later group has the labels of the records before this position.
  uint64_t labeled_position = appended_position_;
  for (Status status; status.ok();) {
    if (labeled_position == appended_position_ && durable_.tail_position == tail_position_) {
      co_await timer_requested_.Wait();
    }
    const uint64_t position = appended_position_;
    co_await SleepFor(options_.sync_delay);
    const Semaphore::Permit permit = co_await timer_mutex_.Acquire();
    if (position != appended_position_ || confirmed_.position < position) {
      status = co_await Sync();
      // Damage to both copies of a group passes for a torn write until a superblock follows it.
      if (status.ok() && durable_.synced_position < position) status = co_await Checkpoint();
      continue;
    }
    // The journal is idle. Only a successor identifies the records of a damaged group.
    if (labeled_position < position && tail_position_ < position) StartGroupWrite();
    labeled_position = position;
    status = co_await Checkpoint();
  }
}

bool RingJournal::IsSuperblockDue() const {
  return requested_generation_ > durable_.generation || marks_ != durable_.marks ||
         acknowledged_mounts_ != durable_.acknowledged_mounts ||
         last_node_id_.value > durable_.last_node_id ||
         revocation_digest_ != durable_.revocation_digest ||
         reverted_inodes_.change_count() != durable_.reverted_inodes.change_count ||
         head_.position + kJournalWriteLimitStep / 2 > durable_.write_limit ||
         GetSyncedTail() - durable_.tail_position >= durable_.capacity / 16 ||
         (space_->HasWaiters() && GetSyncedTail() > reusable_position_);
}

bool RingJournal::AwaitsConfirmation() const {
  return confirmed_.position < std::min(requested_sync_position_, synced_.position);
}

JournalSuperblock RingJournal::BuildSuperblock() {
  JournalSuperblock superblock = durable_;
  superblock.version = version_;
  superblock.tail_position = GetSyncedTail();
  while (!records_.empty() && records_.front().position < superblock.tail_position) {
    superblock.tail_sequence = records_.front().sequence;
    records_.pop_front();
  }
  if (superblock.tail_position == synced_.position) superblock.tail_sequence = synced_.sequence;
  superblock.synced_position = synced_.position;
  superblock.synced_sequence = synced_.sequence;
  superblock.write_limit = head_.position + kJournalWriteLimitStep;
  superblock.marks = marks_;
  superblock.revocation_digest = revocation_digest_;
  superblock.last_node_id = last_node_id_.value;
  superblock.acknowledged_mounts = acknowledged_mounts_;
  superblock.reverted_inodes = reverted_inodes_.Encode();
  return superblock;
}

void RingJournal::RecordLostChanges(const std::set<InodeId>& reverted_inodes) {
  marks_.has_lost_changes = 1;
  reverted_inodes_.Insert(reverted_inodes);
  sync_requested_.NotifyAll();
}

void RingJournal::AcknowledgeLostChanges() {
  if (IsNew()) marks_.is_new = kRegisteredAndWatching;
  marks_.has_lost_changes = 0;
  reverted_inodes_.Clear();
  sync_requested_.NotifyAll();
}

void RingJournal::EraseRevertedInode(InodeId inode) {
  if (!reverted_inodes_.Contains(inode)) return;
  reverted_inodes_.Erase(inode);
  sync_requested_.NotifyAll();
}

void RingJournal::RecordRegistration() {
  marks_.unregistered_mount_count = 0;
  sync_requested_.NotifyAll();
}

std::vector<uint64_t> RingJournal::ListAcknowledgedMounts() const {
  return {acknowledged_mounts_.begin(), std::ranges::find(acknowledged_mounts_, 0)};
}

void RingJournal::AcknowledgeMount(uint64_t key) {
  if (std::ranges::count(acknowledged_mounts_, key) > 0) return;
  std::shift_right(acknowledged_mounts_.begin(), acknowledged_mounts_.end(), 1);
  acknowledged_mounts_.front() = key;
  sync_requested_.NotifyAll();
}

void RingJournal::RaiseLastNodeId(NodeId id) {
  if (id <= last_node_id_) return;
  last_node_id_ = id;
  sync_requested_.NotifyAll();
}

void RingJournal::SetRevocationDigest(uint64_t digest) {
  if (std::exchange(revocation_digest_, digest) != digest) sync_requested_.NotifyAll();
}

void RingJournal::RecordCompleteRegistration(bool has_active_journal) {
  if (!has_active_journal && marks_.is_new == 0) return;
  marks_.is_new = has_active_journal ? kRegisteredAndWatching : 0;
  sync_requested_.NotifyAll();
}

Task<Status> RingJournal::MarkSkippedRecords() {
  marks_.has_skipped_records = 1;
  return Checkpoint();
}

void RingJournal::ReleaseBefore(uint64_t position) {
  HIVEFS_CHECK(position <= head_.position);
  tail_position_ =
      std::max(tail_position_, position >= appended_position_ ? head_.position : position);
  read_error_counts_.erase(read_error_counts_.begin(),
                           read_error_counts_.lower_bound(tail_position_));
  if (IsSuperblockDue()) sync_requested_.NotifyAll();
  if (tail_position_ != durable_.tail_position) timer_requested_.NotifyAll();
}

const JournalEntry* RingJournal::FindBufferedEntry(uint64_t position) const {
  const auto group = std::ranges::find_if(
      closed_groups_, [&](const auto& closed) { return position < closed->end.position; });
  const auto& entries = group == closed_groups_.end() ? open_entries_ : (*group)->entries;
  const auto entry = std::ranges::lower_bound(
      entries, position, {}, [](const JournalEntry& buffered) { return buffered.header.position; });
  return entry != entries.end() && entry->header.position == position ? &*entry : nullptr;
}

Task<Result<Buffer>> RingJournal::ReadChunk(JournalChunkLocation location) {
  if (const JournalEntry* entry = FindBufferedEntry(location.position)) {
    co_return JoinBuffers(entry->data);
  }
  auto bytes = co_await ReadJournalChunk(file_, location);
  if (!bytes.ok() && location.position < tail_position_) {
    co_return MakeError(ErrorCode::kNotFound, "journal position {} was released",
                        location.position);
  }
  if (bytes.status().code() != ErrorCode::kErrno) {
    read_error_counts_.erase(location.position);
  } else if (++read_error_counts_[location.position] >= kAbandoningReadErrorCount &&
             location.position < abandoned_position_) {
    co_return Status(ErrorCode::kCorruption, bytes.status().message());
  }
  co_return bytes;
}

void RingJournal::SetError(const Status& error) {
  if (!error_.ok()) return;
  error_ = error.WithContext("the journal failed");
  // To a recall and to an unlock, ENOSPC means that the pool is full.
  if (error_.ToErrno() == ENOSPC) error_ = Status::FromErrno(EIO, error_.message());
  spdlog::error("{}; writes fail until the disk is repaired and the filesystem is mounted again",
                error_.message());
  space_->SetError(error_);
  progress_.NotifyAll();
}

}  // namespace hivefs
