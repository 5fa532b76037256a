#include "client/push/shard_pipeline.h"

#include "async/wait.h"
#include "client/push/record_entries.h"
#include "client/push/registration.h"

namespace hivefs {
namespace {

// A disconnected host must not block the writes of an open file behind CheckMetadataSpace.
constexpr Duration kSpaceCheckTimeout = 1s;
constexpr Duration kMaxSpaceReportAge = 5s;
constexpr size_t kMaxCommitRecordCount = 2048;
constexpr size_t kMaxCommitBytes = 1 * kMiB;
// The hive's cost is mostly per request, and a batch is divided among all chunk shards.
constexpr Duration kPrepareDelay = 60ms;
// Each batch also delays a few fsyncs, so those of chunks that the journal holds are rarer.
constexpr Duration kJournaledPrepareInterval = 1s;
// A record that nobody awaits is held this long. It then shares its Commit with others, and its
// journal sync with an application's fsync instead of delaying that.
constexpr Duration kCommitDelay = 5ms;
// Further records prolong the delay of one that has no chunks, and so has not waited for a batch.
constexpr Duration kMaxCommitDelay = 50ms;
constexpr Duration kExpediteInterval = 100ms;
constexpr Duration kPrepareReleaseDelay = 200ms;
constexpr Duration kChunkStateCheckInterval = 250ms;
// A call can stall between its requests, as in a page fault that awaits the shard's later records.
constexpr Duration kExposureTimeout = 5s;

}  // namespace

ShardPipeline::ShardPipeline(ShardId id, const MountId& mount, ShardRouter& router,
                             Journal& journal, ChunkPusher& pusher, RecordBacklog& backlog,
                             FailureLatch& failure, RefusalHandler on_refusal)
    : id_(id),
      mount_(mount),
      router_(router),
      journal_(journal),
      pusher_(pusher),
      backlog_(backlog),
      failure_(failure),
      on_refusal_(std::move(on_refusal)) {}

void ShardPipeline::LoadRecoveredRecords(std::vector<PendingRecord> records) {
  HIVEFS_CHECK(!is_registered_);
  for (PendingRecord& record : records) {
    if (!ListEntryChanges(record.payload).empty()) inherited_awaited_record_ = record.GetSequence();
    AcceptChange(record.byte_count);
    EnqueueRecord(std::move(record));
  }
}

void ShardPipeline::LimitInheritance(const std::vector<InodeId>& inodes) {
  is_inheritance_known_ = true;
  inherited_inodes_.insert(inodes.begin(), inodes.end());
}

void ShardPipeline::StartRegistration(RegisterRequest request) {
  scope_.Spawn([this, request]() mutable -> Task<> {
    Result<RegisterReply> reply = co_await CallShard(request);
    if (!reply.ok()) {
      failure_.SetError(reply.status());
    } else if (reply->outcome != RegisterOutcome::kRegistered) {
      // Otherwise the next mount's epoch would hide that the journal is outdated.
      SupersedeRegistration(*reply, request);
      std::ignore = co_await CallShard(request);
      failure_.SetError(MakeError(ErrorCode::kFenced,
                                  "shard {} reports that the journal is evicted or outdated", id_));
    } else {
      StartReplay(*std::move(reply));
    }
  });
}

void ShardPipeline::StartReplay(RegisterReply registration,
                                const std::function<bool(InodeId)>& stays_owned) {
  HIVEFS_CHECK(!is_registered_);
  is_registered_ = is_inheritance_known_ = true;
  journal_.RecordRegistration();
  if (registration.has_unreachable_changes) {
    spdlog::error("an offline journal of this host may have uncommitted changes on shard {}", id_);
    journal_.RecordLostChanges({});
  }
  has_active_journal_ = registration.has_active_journal.value_or(false);
  has_earlier_prepares_ = registration.has_earlier_prepares;
  last_sequence_ = std::max(last_sequence_, registration.watermark);
  inherited_awaited_record_ = std::clamp(registration.awaited_record.value_or(Sequence{}),
                                         inherited_awaited_record_, last_sequence_);
  RemoveCommittedRecords(registration.watermark);
  std::vector<OwnedInode>& owned_inodes = registration.owned_inodes;
  PendingChunkList chunks;
  for (const PendingRecord& record : records_) {
    chunks.insert(chunks.end(), record.chunks.begin(), record.chunks.end());
    // The registration omits an inode whose records the hive will refuse for lack of ownership.
    for (const InodeId inode : ListChangedInodes(record.payload)) inherited_inodes_.insert(inode);
    const auto* create = std::get_if<CreateOperation>(&record.payload.record.operation);
    if (create != nullptr && create->acquire) owned_inodes.push_back({create->inode, 1});
  }
  std::erase_if(owned_inodes,
                [&](OwnedInode owned) { return stays_owned && stays_owned(owned.inode); });
  for (const OwnedInode& owned : owned_inodes) inherited_inodes_.insert(owned.inode);
  // The hosts of one job have their duplicates at the same positions. In the order of the journal,
  // all would look those up at once, while the nodes' disks idle.
  if (registration.is_mount_storm && !chunks.empty())
    std::ranges::rotate(chunks, std::next(chunks.begin(), GenerateRandom() % chunks.size()));
  PushChunks(chunks);
  scope_.Spawn(RunCommitLoop());
  locked_inodes_ = std::move(registration.locked_inodes);
  scope_.Spawn(FinishReplay(std::move(registration)));
}

Task<> ShardPipeline::FinishReplay(RegisterReply registration) {
  if (!(co_await WaitUntilCommitted(last_sequence_)).ok()) co_return;
  if (registration.has_earlier_prepares || !registration.owned_inodes.empty()) {
    next_commit_.release_earlier_prepares = registration.has_earlier_prepares;
    if (!(co_await CommitReleases(std::move(registration.owned_inodes))).ok()) co_return;
  }
  inherited_inodes_ = {};
  is_replayed_ = true;
  progress_.NotifyAll();
}

std::vector<PendingRecord> ShardPipeline::Stop() {
  scope_.CancelAll();
  unprepared_chunks_.clear();
  std::vector<PendingRecord> records;
  for (; !records_.empty(); records_.pop_front())
    records.push_back(records_.front().CopyUnpushed());
  return records;
}

void ShardPipeline::AcceptChange(uint64_t byte_count) {
  backlog_bytes_ += byte_count;
  backlog_.throttle().RecordAccepted(byte_count, GetTime());
}

void ShardPipeline::DiscardChanges(uint64_t byte_count) {
  HIVEFS_CHECK(byte_count <= backlog_bytes_);
  backlog_bytes_ -= byte_count;
  backlog_.throttle().RecordDiscarded(byte_count);
  backlog_.capacity_changed().NotifyAll();
}

void ShardPipeline::PushChunks(const PendingChunkList& chunks, bool are_journaled) {
  if (chunks.empty()) return;
  const TimePoint now = GetTime();
  if (unprepared_chunks_.empty()) {
    batch_start_time_ = now;
    prepare_deadline_ = std::max(now + kPrepareDelay, next_journaled_prepare_time_);
  }
  if (!are_journaled) LimitPrepareDelay();
  for (const auto& chunk : chunks) {
    chunk->push_time = now;
    if (repeated_chunks_.ConfirmChunk(chunk, now)) continue;
    unprepared_bytes_ += unprepared_chunks_.emplace_back(chunk)->descriptor.size;
  }
  if (unprepared_chunks_.empty()) return;
  if (unprepared_bytes_ >= backlog_.throttle().GetBatchBytes(now)) ExpediteChunks();
  if (!std::exchange(is_preparing_, true)) scope_.Spawn(SendPrepares());
}

void ShardPipeline::LimitPrepareDelay() {
  if (prepare_deadline_ <= batch_start_time_ + kPrepareDelay) return;
  prepare_deadline_ = batch_start_time_ + kPrepareDelay;
  prepare_deadline_changed_.NotifyAll();
}

void ShardPipeline::ExpediteChunks() {
  prepare_deadline_ = {};
  prepare_deadline_changed_.NotifyAll();
}

void ShardPipeline::RecordLargeFlush() {
  if (std::exchange(expects_early_rename_, false)) {
    LimitPrepareDelay();
  } else {
    ExpediteChunks();
  }
}

void ShardPipeline::RecordEarlyRename() {
  expects_early_rename_ = true;
  ExpediteChunks();
}

Task<> ShardPipeline::SendPrepares() {
  while (!unprepared_chunks_.empty()) {
    if (GetTime() < prepare_deadline_) {
      co_await AwaitUntil(prepare_deadline_, prepare_deadline_changed_.Wait());
      continue;
    }
    next_journaled_prepare_time_ = GetTime() + kJournaledPrepareInterval;
    PendingChunkList chunks;
    while (!unprepared_chunks_.empty() && chunks.size() < kMaxPrepareHashCount) {
      unprepared_bytes_ -= unprepared_chunks_.front()->descriptor.size;
      chunks.push_back(std::move(unprepared_chunks_.front()));
      unprepared_chunks_.pop_front();
    }
    if (!(co_await PrepareChunks(chunks)).ok()) co_return;
    pusher_.EnqueueChunks(chunks);
  }
  is_preparing_ = false;
}

Task<Status> ShardPipeline::PrepareChunks(const PendingChunkList& chunks) {
  PrepareRequest request{mount_, ++last_prepare_id_};
  for (const auto& chunk : chunks) request.hashes.push_back(chunk->descriptor.hash);
  std::ranges::sort(request.hashes);
  request.hashes.erase(std::ranges::unique(request.hashes).begin(), request.hashes.end());
  const TimePoint start_time = GetTime();
  const auto reply = co_await CallShard(request);
  if (!reply.ok()) {
    failure_.SetError(reply.status().WithContext(fmt::format("Prepare on shard {}", id_)));
    co_return reply.status();
  }
  backlog_.throttle().RecordPrepared(GetTime() - start_time);
  pusher_.uploader().RecordPrepareEpoch(reply->gc_epoch);
  const std::shared_ptr<void> guard = MakePrepareGuard(request.prepare_id);
  for (const auto& chunk : chunks) chunk->prepare_guard = guard;
  if (request.hashes.size() < chunks.size()) repeated_chunks_.AddChunks(chunks, GetTime());
  co_return Status();
}

std::shared_ptr<void> ShardPipeline::MakePrepareGuard(uint64_t prepare_id) {
  return {this, [prepare_id, lifetime = std::weak_ptr(lifetime_)](ShardPipeline* shard) {
            if (lifetime.expired()) return;
            shard->next_commit_.released_prepare_ids.push_back(prepare_id);
            if (shard->release_deadline_ != kNoDeadline) return;
            shard->release_deadline_ = GetTime() + kPrepareReleaseDelay;
            shard->wakeup_.SetValue();
          }};
}

Sequence ShardPipeline::AppendRecord(JournalReservation& reservation, PendingRecord record) {
  HIVEFS_CHECK(is_registered_, "shard {} is not registered", id_);
  for (const auto& chunk : record.chunks) {
    HIVEFS_CHECK(
        chunk->state != PendingChunkState::kStored || chunk->prepare_guard || chunk->is_discarded,
        "stored chunk {} has no Prepare", chunk->descriptor.hash.ToHex());
  }
  record.payload.record.sequence = journal_.GetNextSequence();
  record.payload.record.predecessor = last_sequence_;
  Buffer payload = EncodeRecordPayload(record.payload);
  record.payload_size = payload.size();
  const InodeId subject = ListChangedInodes(record.payload).front();
  const InodeId replaced =
      record.payload.targets.size() > 1 ? record.payload.targets.back() : InodeId{};
  record.position =
      journal_.AppendRecord(reservation, subject, std::move(payload), replaced).position;
  for (const auto& chunk : record.chunks) {
    if (chunk->state == PendingChunkState::kStored || !chunk->location) continue;
    record.position = std::min(record.position, chunk->location->position);
  }
  if (records_.empty()) wakeup_.SetValue();
  EnqueueRecord(std::move(record));
  return last_sequence_;
}

void ShardPipeline::EnqueueRecord(PendingRecord record) {
  record.initial_chunk_count = record.chunks.size();
  last_sequence_ = record.payload.record.sequence;
  for (const InodeId inode : ListChangedInodes(record.payload)) {
    uncommitted_sequences_[inode] = last_sequence_;
  }
  record.append_time = GetTime();
  backlog_.RetainRecord(record);
  records_.push_back(std::move(record));
}

void ShardPipeline::RemoveCommittedRecords(Sequence watermark) {
  watermark_ = std::max(watermark_, watermark);
  for (; !records_.empty() && records_.front().payload.record.sequence <= watermark_;
       records_.pop_front()) {
    PendingRecord& record = records_.front();
    for (const InodeId inode : ListChangedInodes(record.payload)) {
      if (GetUncommittedSequence(inode) > watermark_) continue;
      uncommitted_sequences_.erase(inode);
      refused_inodes_.erase(inode);
    }
    HIVEFS_CHECK(record.byte_count <= backlog_bytes_);
    backlog_bytes_ -= record.byte_count;
    if (record.on_committed) record.on_committed(record.payload.record.operation);
    backlog_.ReleaseRecord(record);
  }
  backlog_.ReleaseJournalSpace();
  progress_.NotifyAll();
}

bool ShardPipeline::CanCommitFirstRecord() const {
  return !records_.empty() &&
         (!journal_.HasFailed() || records_.front().GetSequence() <= journal_.GetSyncedSequence());
}

Task<> ShardPipeline::RunCommitLoop() {
  is_committing_ = true;
  const absl::Cleanup end_loop = [this] {
    is_committing_ = false;
    progress_.NotifyAll();
  };
  while (true) {
    wakeup_ = {};
    if (const TimePoint deadline = ScheduleCommit(); deadline > GetTime()) {
      co_await AwaitUntil(deadline, wakeup_.GetFuture());
      continue;
    }
    const Status status = co_await (IsFirstRecordRefused() ? SkipRefusedRecords() : SendCommit());
    if (!status.ok()) {
      failure_.SetError(status.WithContext(fmt::format("Commit on shard {}", id_)));
      co_return;
    }
  }
}

TimePoint ShardPipeline::ScheduleCommit() {
  if (!CanCommitFirstRecord()) return release_deadline_;
  if (IsFirstRecordRefused()) return GetTime();
  const PendingRecord& record = records_.front();
  if (PendingChunk* chunk = FindUnstoredChunk(record.chunks)) {
    chunk->AddWaiter(wakeup_);
    if (!std::exchange(is_monitoring_, true)) scope_.Spawn(MonitorDiscardedFiles());
    return release_deadline_;
  }
  if (record.HasUnresolvedExposure()) {
    TentativeExposure& exposure = *record.exposure;
    exposure.resolved = wakeup_;
    exposure.deadline = std::min(exposure.deadline, GetTime() + kExposureTimeout);
    if (GetTime() < exposure.deadline) return std::min(release_deadline_, exposure.deadline);
    exposure.Resolve(/*superseded=*/false);
  }
  if (record.payload.record.sequence <= awaited_sequence_) return GetTime();
  const TimePoint start_time = (record.chunks.empty() ? records_.back() : record).append_time;
  return std::min(
      {release_deadline_, start_time + kCommitDelay, record.append_time + kMaxCommitDelay});
}

Task<Status> ShardPipeline::SendCommit() {
  CommitRequest request = std::exchange(next_commit_, {});
  request.mount = mount_;
  if (router_.GetShardMap()->GetLevels().node >= kLevel1) request.keeps_later_change_times = true;
  release_deadline_ = kNoDeadline;
  ++started_commit_count_;
  size_t byte_count = 0;
  for (const PendingRecord& record : records_) {
    if (request.records.size() == kMaxCommitRecordCount || byte_count >= kMaxCommitBytes ||
        FindUnstoredChunk(record.chunks) != nullptr || record.HasUnresolvedExposure()) {
      break;
    }
    request.records.push_back(record.payload.record);
    auto* write = std::get_if<WriteOperation>(&request.records.back().operation);
    if (write != nullptr && record.exposure && record.exposure->is_superseded.value_or(false)) {
      write->max_visible_size = 0;
    }
    byte_count += record.payload_size;
  }
  if (!request.records.empty()) {
    const Status status = co_await journal_.SyncThrough(request.records.back().sequence);
    if (!status.ok()) failure_.SetError(status);
    std::erase_if(request.records, [this](const Record& record) {
      return record.sequence > journal_.GetSyncedSequence();
    });
  }
  Result<CommitReply> reply = co_await CallShard(request);
  const Status error = reply.status();
  if (!error.ok() && !request.records.empty()) {
    // If the same request succeeds without its records, the first uncommitted one is the cause.
    request.records.clear();
    reply = co_await CallShard(request);
  }
  HIVEFS_CO_TRY(reply.status());
  ++finished_commit_count_;
  is_metadata_full_ = reply->is_metadata_full;
  space_report_time_ = GetTime();
  RemoveCommittedRecords(reply->watermark);
  if (error.ok() || records_.empty()) co_return Status();
  // A record is given up only if it fails again, as the first of its request.
  const Sequence sequence = records_.front().GetSequence();
  if (std::exchange(failed_sequence_, sequence) == sequence) refusal_ = {sequence, error};
  co_return Status();
}

std::span<const std::shared_ptr<PendingChunk>> ShardPipeline::GetFirstRecordChunks() const {
  if (records_.empty()) return {};
  return records_.front().chunks;
}

Sequence ShardPipeline::GetUncommittedSequence(InodeId inode) const {
  const auto found = uncommitted_sequences_.find(inode);
  return found == uncommitted_sequences_.end() ? Sequence{} : found->second;
}

std::optional<std::vector<Operation>> ShardPipeline::ListContentChanges(InodeId inode) const {
  std::vector<Operation> changes;
  for (const PendingRecord& record : records_) {
    if (std::ranges::count(ListChangedInodes(record.payload), inode) == 0) continue;
    const Operation& operation = record.payload.record.operation;
    if (!std::holds_alternative<WriteOperation>(operation) &&
        !std::holds_alternative<SetAttributesOperation>(operation)) {
      return std::nullopt;
    }
    changes.push_back(operation);
  }
  return changes;
}

void ShardPipeline::AddBacklog(HostStatus& status) const {
  if (records_.empty()) return;
  status.backlog_record_count += records_.size();
  const auto age_ms = static_cast<uint64_t>((GetTime() - records_.front().GetStartTime()) / 1ms);
  status.backlog_age_ms = std::max(status.backlog_age_ms, age_ms);
}

Task<Status> ShardPipeline::WaitUntil(std::function<bool()> condition) {
  while (!condition()) {
    HIVEFS_CO_TRY(failure_.status());
    co_await progress_.Wait();
  }
  co_return Status();
}

Task<Status> ShardPipeline::WaitForReplay(std::function<bool()> condition) {
  // A shard without chunks to replay needs only a few round trips, and no priority.
  while (!condition()) {
    const auto status = co_await AwaitFor(kExpediteInterval, WaitUntil(condition));
    if (status) co_return *status;
    pusher_.uploader().ExpediteReplay();
  }
  co_return Status();
}

Task<Status> ShardPipeline::WaitUntilRegistered() {
  return WaitUntil([this] { return is_registered_; });
}

Task<Status> ShardPipeline::WaitUntilReplayed() {
  return WaitForReplay([this] { return is_replayed_; });
}

Task<Status> ShardPipeline::WaitUntilReleasedByReplay(InodeId inode) {
  return WaitForReplay([this, inode] { return !IsInherited(inode); });
}

Task<Status> ShardPipeline::WaitUntilCommitted(Sequence sequence, CommitWaiter waiter) {
  if (sequence > std::max(awaited_sequence_, watermark_)) {
    awaited_sequence_ = sequence;
    if (waiter == CommitWaiter::kApplication) pusher_.RecordWaiter();
    ExpediteChunks();
    wakeup_.SetValue();
  }
  return WaitUntil([this, sequence] { return watermark_ >= sequence; });
}

Task<> ShardPipeline::WaitUntilSyncedRecordsCommit() {
  ExpediteChunks();
  const auto is_undeliverable = [](const auto& chunk) {
    return chunk->state == PendingChunkState::kLost || chunk->IsUnreadable();
  };
  while (journal_.HasFailed() && is_committing_ && CanCommitFirstRecord() &&
         std::ranges::none_of(GetFirstRecordChunks(), is_undeliverable)) {
    co_await AwaitFor(kChunkStateCheckInterval, progress_.Wait());
  }
}

Task<Status> ShardPipeline::CheckMetadataSpace() {
  if (!is_metadata_full_) co_return Status();
  const uint64_t commit_count = started_commit_count_ + 1;
  release_deadline_ = GetTime();
  wakeup_.SetValue();
  const std::optional<Status> status = co_await AwaitFor(
      kSpaceCheckTimeout, WaitUntil([&] { return finished_commit_count_ >= commit_count; }));
  HIVEFS_CO_TRY(status.value_or(Status()));
  if (GetTime() > space_report_time_ + kMaxSpaceReportAge) is_metadata_full_ = false;
  co_return is_metadata_full_ ? Status::FromErrno(ENOSPC) : Status();
}

Task<Status> ShardPipeline::CommitReleases(std::vector<OwnedInode> inodes) {
  std::vector<OwnedInode>& released_inodes = next_commit_.released_inodes;
  released_inodes.insert(released_inodes.end(), inodes.begin(), inodes.end());
  uint64_t commit_count = started_commit_count_;
  if (!released_inodes.empty() || !next_commit_.released_prepare_ids.empty() ||
      next_commit_.release_earlier_prepares) {
    ++commit_count;
    release_deadline_ = GetTime();
    wakeup_.SetValue();
  }
  co_return co_await WaitUntil([&] { return finished_commit_count_ >= commit_count; });
}

}  // namespace hivefs
