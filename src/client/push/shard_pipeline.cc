#include "client/push/shard_pipeline.h"

#include "async/wait.h"
#include "client/push/push_components.h"
#include "client/push/registration.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

constexpr size_t kMaxPrepareHashCount = 4096;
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
constexpr Duration kPrepareReleaseDelay = 200ms;
constexpr Duration kDiscardCheckInterval = 1s;

}  // namespace

void ShardPipeline::LoadRecoveredRecords(std::vector<PendingRecord> records) {
  for (PendingRecord& record : records) {
    components_.throttle.RecordAccepted(record.byte_count, GetTime());
    EnqueueRecord(std::move(record));
  }
}

void ShardPipeline::StartRegistration(RegisterRequest request) {
  scope_.Spawn([this, request]() mutable -> Task<> {
    Result<RegisterReply> reply = co_await components_.router.Call(id_, request);
    if (!reply.ok()) {
      components_.SetFailure(reply.status());
    } else if (reply->outcome != RegisterOutcome::kRegistered) {
      // Otherwise the next mount's epoch would hide that the journal is outdated.
      SupersedeRegistration(*reply, request);
      std::ignore = co_await components_.router.Call(id_, request);
      components_.SetFailure(MakeError(
          ErrorCode::kFenced, "shard {} reports that the journal is evicted or outdated", id_));
    } else {
      StartReplay(*std::move(reply));
    }
  });
}

void ShardPipeline::StartReplay(RegisterReply registration,
                                const std::function<bool(InodeId)>& stays_owned) {
  is_registered_ = true;
  has_earlier_prepares_ = registration.has_earlier_prepares;
  last_sequence_ = std::max(last_sequence_, registration.watermark);
  RemoveCommittedRecords(registration.watermark);
  std::vector<OwnedInode>& owned_inodes = registration.owned_inodes;
  PendingChunkList chunks;
  for (const PendingRecord& record : records_) {
    chunks.insert(chunks.end(), record.chunks.begin(), record.chunks.end());
    const auto* create = std::get_if<CreateOperation>(&record.payload.record.operation);
    if (create != nullptr && create->acquire) owned_inodes.push_back({create->inode, 1});
  }
  std::erase_if(owned_inodes,
                [&](OwnedInode owned) { return stays_owned && stays_owned(owned.inode); });
  for (const OwnedInode& owned : owned_inodes) inherited_inodes_.insert(owned.inode);
  PushChunks(chunks);
  scope_.Spawn(RunCommitLoop());
  locked_inodes_ = std::move(registration.locked_inodes);
  scope_.Spawn(FinishReplay(std::move(registration)));
}

Task<> ShardPipeline::FinishReplay(RegisterReply registration) {
  co_await components_.pusher.WaitUntilResumed();
  if (!(co_await WaitUntilCommitted(last_sequence_)).ok()) co_return;
  if (registration.has_earlier_prepares || !registration.owned_inodes.empty()) {
    next_commit_.release_earlier_prepares = registration.has_earlier_prepares;
    if (!(co_await CommitReleases(std::move(registration.owned_inodes))).ok()) co_return;
  }
  inherited_inodes_ = {};
  is_replayed_ = true;
  progress_.NotifyAll();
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
  if (unprepared_bytes_ >= components_.throttle.GetBatchBytes(now)) ExpediteChunks();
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
    components_.pusher.EnqueueChunks(chunks);
  }
  is_preparing_ = false;
}

Task<Status> ShardPipeline::PrepareChunks(const PendingChunkList& chunks) {
  PrepareRequest request{components_.mount, ++last_prepare_id_};
  for (const auto& chunk : chunks) request.hashes.push_back(chunk->descriptor.hash);
  std::ranges::sort(request.hashes);
  request.hashes.erase(std::ranges::unique(request.hashes).begin(), request.hashes.end());
  const auto reply = co_await components_.router.Call(id_, request);
  if (!reply.ok()) {
    components_.SetFailure(reply.status().WithContext(fmt::format("Prepare on shard {}", id_)));
    co_return reply.status();
  }
  components_.uploader.RecordPrepareEpoch(reply->gc_epoch);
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
  Journal& journal = *components_.journal;
  record.payload.record.sequence = journal.GetNextSequence();
  record.payload.record.predecessor = last_sequence_;
  Buffer payload = EncodeRecordPayload(record.payload);
  record.payload_size = payload.size();
  const InodeId subject = ListChangedInodes(record.payload).front();
  record.position = journal.AppendRecord(reservation, subject, std::move(payload)).position;
  for (const auto& chunk : record.chunks) {
    if (chunk->state == PendingChunkState::kStored || !chunk->location) continue;
    record.position = std::min(record.position, chunk->location->position);
  }
  if (records_.empty()) wakeup_.SetValue();
  EnqueueRecord(std::move(record));
  return last_sequence_;
}

void ShardPipeline::EnqueueRecord(PendingRecord record) {
  last_sequence_ = record.payload.record.sequence;
  for (const InodeId inode : ListChangedInodes(record.payload)) {
    uncommitted_sequences_[inode] = last_sequence_;
  }
  record.append_time = GetTime();
  components_.RetainRecord(record);
  records_.push_back(std::move(record));
}

void ShardPipeline::RemoveCommittedRecords(Sequence watermark) {
  watermark_ = std::max(watermark_, watermark);
  for (; !records_.empty() && records_.front().payload.record.sequence <= watermark_;
       records_.pop_front()) {
    PendingRecord& record = records_.front();
    for (const InodeId inode : ListChangedInodes(record.payload)) {
      if (GetUncommittedSequence(inode) <= watermark_) uncommitted_sequences_.erase(inode);
    }
    if (record.on_committed) record.on_committed(record.payload.record.operation);
    components_.ReleaseRecord(record);
  }
  components_.ReleaseJournalSpace();
  progress_.NotifyAll();
}

Task<> ShardPipeline::RunCommitLoop() {
  while (true) {
    wakeup_ = {};
    if (const TimePoint deadline = ScheduleCommit(); deadline > GetTime()) {
      co_await AwaitUntil(deadline, wakeup_.GetFuture());
    } else if (const Status status = co_await SendCommit(); !status.ok()) {
      components_.SetFailure(status.WithContext(fmt::format("Commit on shard {}", id_)));
      co_return;
    }
  }
}

TimePoint ShardPipeline::ScheduleCommit() {
  if (records_.empty()) return release_deadline_;
  const PendingRecord& record = records_.front();
  if (PendingChunk* chunk = FindUnstoredChunk(record.chunks)) {
    chunk->AddWaiter(wakeup_);
    if (!std::exchange(is_monitoring_, true)) scope_.Spawn(MonitorDiscardedFiles());
    return release_deadline_;
  }
  if (record.payload.record.sequence <= awaited_sequence_) return GetTime();
  const TimePoint start_time = (record.chunks.empty() ? records_.back() : record).append_time;
  return std::min(
      {release_deadline_, start_time + kCommitDelay, record.append_time + kMaxCommitDelay});
}

// Frees the space of deleted files whose records a full pool keeps from committing. After a restart
// their chunks may be gone, so a lost chunk is damage only if its file is not discarded.
Task<> ShardPipeline::MonitorDiscardedFiles() {
  for (; !records_.empty() && components_.failure.ok(); co_await SleepFor(kDiscardCheckInterval)) {
    const PendingRecord& first = records_.front();
    const InodeId first_file = ListSubjectInodes(first.payload).front();
    const PendingChunk* chunk = FindUnstoredChunk(first.chunks);
    Status damage;
    if (chunk != nullptr && chunk->state == PendingChunkState::kLost) {
      damage = MakeError(ErrorCode::kCorruption, "chunk {} of inode {} is damaged in the journal",
                         chunk->descriptor.hash.ToHex(), first_file);
    } else if (!components_.uploader.IsPoolFull() ||
               GetTime() < first.append_time + kDiscardCheckInterval) {
      continue;
    }
    const Result<std::set<InodeId>> files = co_await FindDiscardedFiles();
    if (!files.ok()) continue;
    if (!damage.ok() && !files->contains(first_file)) components_.SetFailure(damage);
    if (!files->empty()) co_await DropChunksOfFiles(*files);
  }
  is_monitoring_ = false;
}

Task<Result<std::set<InodeId>>> ShardPipeline::FindDiscardedFiles() {
  std::set<InodeId> files;
  for (const PendingRecord& record : records_) {
    if (!record.chunks.empty()) files.insert(ListSubjectInodes(record.payload).front());
  }
  std::set<InodeId> discarded_files;
  while (!files.empty()) {
    InspectInodesRequest request;
    while (!files.empty() && request.inodes.size() < kMaxReplyEntryCount) {
      request.inodes.push_back(files.extract(files.begin()).value());
    }
    const InspectInodesReply reply = HIVEFS_CO_TRY(co_await components_.router.Call(id_, request));
    for (const Inode& inode : reply.inodes) {
      if (inode.is_discarded) discarded_files.insert(inode.id);
    }
  }
  co_return discarded_files;
}

// A Prepare covers several files, so the other files' chunks move to new Prepares.
Task<> ShardPipeline::DropChunksOfFiles(std::set<InodeId> files) {
  PendingChunkList kept_chunks;
  for (PendingRecord& record : records_) {
    if (record.chunks.empty() || !files.contains(ListSubjectInodes(record.payload).front())) {
      kept_chunks.insert(kept_chunks.end(), record.chunks.begin(), record.chunks.end());
      continue;
    }
    for (const auto& chunk : std::exchange(record.chunks, {})) {
      chunk->prepare_guard.reset();
      chunk->is_discarded = true;
    }
  }
  wakeup_.SetValue();
  for (size_t index = 0; index < kept_chunks.size(); index += kMaxPrepareHashCount) {
    const auto batch =
        std::span(kept_chunks)
            .subspan(index, std::min(kMaxPrepareHashCount, kept_chunks.size() - index));
    if (!(co_await PrepareChunks({batch.begin(), batch.end()})).ok()) co_return;
  }
  next_commit_.release_earlier_prepares = has_earlier_prepares_;
  std::ignore = co_await CommitReleases({});
}

Task<Status> ShardPipeline::SendCommit() {
  CommitRequest request = std::exchange(next_commit_, {});
  request.mount = components_.mount;
  release_deadline_ = kNoDeadline;
  ++started_commit_count_;
  size_t byte_count = 0;
  for (const PendingRecord& record : records_) {
    if (request.records.size() == kMaxCommitRecordCount || byte_count >= kMaxCommitBytes ||
        FindUnstoredChunk(record.chunks) != nullptr) {
      break;
    }
    request.records.push_back(record.payload.record);
    byte_count += record.payload_size;
  }
  if (!request.records.empty()) {
    HIVEFS_CO_TRY(co_await components_.journal->SyncThrough(request.records.back().sequence));
  }
  const CommitReply reply = HIVEFS_CO_TRY(co_await components_.router.Call(id_, request));
  ++finished_commit_count_;
  RemoveCommittedRecords(reply.watermark);
  co_return Status();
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
    HIVEFS_CO_TRY(components_.failure);
    components_.pusher.Resume();
    co_await progress_.Wait();
  }
  co_return Status();
}

Task<Status> ShardPipeline::WaitUntilRegistered() {
  return WaitUntil([this] { return is_registered_; });
}

Task<Status> ShardPipeline::WaitUntilReplayed() {
  return WaitUntil([this] { return is_replayed_; });
}

Task<Status> ShardPipeline::WaitUntilReleasedByReplay(InodeId inode) {
  return WaitUntil([this, inode] { return !IsInherited(inode); });
}

Task<Status> ShardPipeline::WaitUntilCommitted(Sequence sequence) {
  if (sequence > std::max(awaited_sequence_, watermark_)) {
    awaited_sequence_ = sequence;
    ExpediteChunks();
    wakeup_.SetValue();
  }
  return WaitUntil([this, sequence] { return watermark_ >= sequence; });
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
