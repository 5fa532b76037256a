#include "client/content/file_writer.h"

#include "async/wait.h"
#include "client/content/record_journaling.h"

namespace hivefs {
namespace {

// A batch is sealed at the lower size if the chunker is idle, and otherwise grows.
constexpr uint64_t kMinBatchBytes = 1 * kMiB;
constexpr uint64_t kMaxBatchBytes = 16 * kMiB;
constexpr uint64_t kMinBulkWriteBytes = 32 * kMiB;  // Since the last flush.
// With this much in flight, the journal's disk stays busy while the next record is encoded.
constexpr uint64_t kMaxUnwrittenBytes = 4 * kMiB;

// A change is chunked at the first tick, and cut at the third.
constexpr Duration kTimerInterval = 25ms;
// How long a staged record waits for a hive that is making progress.
constexpr Duration kMaxConfirmationWait = 900ms;

}  // namespace

FileWriter::FileWriter(Journal& journal, PushSession& session, WriterRegistry& registry,
                       WriteChunker chunker, std::shared_ptr<FileView> view, uint64_t generation)
    : journal_(journal),
      session_(session),
      registry_(registry),
      view_(std::move(view)),
      shard_(session.GetShard(view_->GetInode())),
      generation_(generation),
      chunker_(std::move(chunker)) {}

FileWriter::~FileWriter() {
  session_.backlog().ReplaceUnjournaledChanges(reported_changes_, {});
  registry_.tail_bytes -= tail_bytes_;
  registry_.dirty_writers.erase(view_->GetInode());
}

void FileWriter::Write(uint64_t offset, Buffer data, Timestamp time) {
  BufferedWrite write{
      .offset = offset, .data = std::move(data), .time = time, .max_visible_size = append_offset_};
  const uint64_t cost =
      write.GetBacklogBytes() + (stream_end_ == offset ? 0 : Journal::GetAppendCost(0));
  // A record also holds the chunk overheads and the end of the preceding batch.
  const uint64_t max_cost = std::min(kMaxBatchBytes, journal_.GetMaxReservationBytes() / 3);
  if (open_batch_cost_ + cost > max_cost) SealBatch(StreamCut::kNone);
  if (stream_end_ != offset) {
    if (!open_batch_.starts_stream) FinishStream();
    open_batch_.starts_stream = true;
    open_batch_.is_scattered = !open_batch_.writes.empty();
  }
  write.serial = StartChange(write.GetBacklogBytes(), /*starts_run=*/stream_end_ != offset);
  view_->WriteBytes(write.serial, offset, write.data);
  stream_end_ = write.GetEnd();
  registry_.written_bytes += write.data.size();
  unflushed_bytes_ += write.data.size();
  open_batch_cost_ += cost;
  open_batch_.writes.push_back(std::move(write));
  if (open_batch_cost_ >= GetMinBatchBytes() && sealed_.empty()) SealBatch(StreamCut::kNone);
}

void FileWriter::WriteForCall(uint64_t offset, Buffer data, Timestamp time,
                              std::optional<AppendCall> call) {
  std::shared_ptr<TentativeExposure> previous_exposure = std::exchange(exposure_, nullptr);
  const bool continues_call = call == append_call_;
  if (call && !call->may_continue) call.reset();
  const bool may_confirm_call = call && call->is_confirmed_by_reply;
  SetAppendCall(std::move(call));
  Write(offset, std::move(data), time);
  if (may_confirm_call) {
    exposure_ = std::make_shared<TentativeExposure>();
    EnqueueExposure();
  }
  if (previous_exposure && continues_call) {
    scope_.Spawn(SupersedeWhenDurable(std::move(previous_exposure)));
  } else if (previous_exposure) {
    previous_exposure->Resolve(/*superseded=*/false);
  }
}

// After an error, the call returns a short count, which confirms the bytes of `exposure`.
Task<> FileWriter::SupersedeWhenDurable(std::shared_ptr<TentativeExposure> exposure) {
  const absl::Cleanup expose = [&] { exposure->Resolve(/*superseded=*/false); };
  const Promise<Status> flush;
  StartFlush(flush);
  std::optional<Status> status;
  while (!(status = co_await AwaitFor(kTimerInterval, flush.GetFuture()))) {
    // The records that wait behind `exposure` may hold all journal space.
    if (is_awaiting_space_ && exposure->BlocksCommits() &&
        !session_.throttle().IsProgressing(GetTime()))
      co_return;
  }
  if (status->ok())
    exposure->Resolve((co_await journal_.SyncThrough(shard_.GetLastSequence())).ok());
}

void FileWriter::ApplyChange(Operation operation, PendingChunkList chunks) {
  const auto* change = std::get_if<SetAttributesOperation>(&operation);
  if (change == nullptr || change->size) EndAppend();  // The caller holds the inode lock.
  if (change == nullptr || (change->size && change->size < stream_end_)) FinishStream();
  SealBatch(StreamCut::kForced);
  cut_serial_ = StartChange(kChangeBacklogBytes);
  view_->ApplyChange(cut_serial_, operation, chunks);
  EnqueueSealed(
      StagedRecord{std::move(operation), std::move(chunks), cut_serial_, kChangeBacklogBytes});
}

void FileWriter::FinishStream() {
  if (!stream_end_) return;
  StartChange(0);
  SealBatch(StreamCut::kFinal);
}

void FileWriter::SetAppendCall(std::optional<AppendCall> call) {
  if (call == append_call_) return;
  if (!call) {
    // Deferred flushes stay, because they must include the write that exposes the bytes.
    append_call_.reset();
    append_offset_.reset();
    return;
  }
  append_call_ = std::move(call);
  append_offset_ = view_->GetSize();
  registry_.dirty_writers[view_->GetInode()] = this;
  if (!std::exchange(is_monitoring_appends_, true)) scope_.Spawn(MonitorAppendCalls());
}

void FileWriter::EnqueueExposure() {
  SealBatch(StreamCut::kForced);
  cut_serial_ = StartChange(kChangeBacklogBytes);
  EnqueueSealed(StagedRecord{
      .operation = WriteOperation{.inode = view_->GetInode(), .min_size = view_->GetSize()},
      .serial = cut_serial_,
      .backlog_bytes = kChangeBacklogBytes,
      .exposure = exposure_});
}

void FileWriter::EndAppend() {
  if (append_call_) {
    SetAppendCall(std::nullopt);
    if (exposure_) {
      std::exchange(exposure_, nullptr)->Resolve(/*superseded=*/false);
      CompleteFlushes();
    } else {
      EnqueueExposure();
    }
  }
  for (const auto& [id, flush] : std::exchange(deferred_flushes_, {})) StartFlush(flush);
}

Task<> FileWriter::EndAppendIfReturned() {
  if (!append_call_) co_return;
  const AppendCall call = *append_call_;
  const bool is_running = co_await call.is_running();
  if (!is_running && call == append_call_) EndAppend();
}

Task<> FileWriter::MonitorAppendCalls() {
  while (append_call_) {
    co_await SleepFor(kTimerInterval);
    co_await EndAppendIfReturned();
  }
  is_monitoring_appends_ = false;
}

Future<Status> FileWriter::Flush() {
  const Promise<Status> flush;
  Future<Status> result = flush.GetFuture();
  if (!append_call_) {
    StartFlush(flush);
    return result;
  }
  deferred_flushes_.emplace(++last_flush_id_, flush);
  scope_.Spawn([this, id = last_flush_id_]() -> Task<> {
    co_await EndAppendIfReturned();
    if (const auto entry = deferred_flushes_.extract(id)) StartFlush(entry.mapped());
  });
  return result;
}

void FileWriter::StartFlush(const Promise<Status>& flush) {
  // The journal need not take the chunks that the hive confirms during the flush.
  if (unflushed_bytes_ >= kMinBulkWriteBytes) shard_.ExpediteChunks();
  if (unflushed_bytes_ >= kMinBatchBytes) {
    // A rename or another host's open often follows the flush of a large file.
    expedited_serial_ = last_serial_;
    PredictNextFlush();
  }
  DemandJournaling(last_serial_);
  SealBatch(StreamCut::kForced);
  unflushed_bytes_ = 0;
  if (journaled_serial_ >= last_serial_ || !journal_error_.ok()) {
    flush.SetValue(journal_error_);
  } else {
    flushes_.emplace(last_serial_, flush);
  }
}

// If the hive cannot confirm a file's chunks before its flush, the journal must take them anyway.
// It then does so during the writes, so that the flush waits only for the last batch.
void FileWriter::PredictNextFlush() {
  const bool is_mostly_uncommitted = view_->backlog_bytes >= unflushed_bytes_ / 4 * 3;
  registry_.expected_flush_bytes =
      is_mostly_uncommitted && unflushed_bytes_ < kMinBulkWriteBytes ? unflushed_bytes_ : 0;
}

void FileWriter::DiscardChanges(const Status& error) {
  scope_.CancelAll();
  if (exposure_) exposure_->Resolve(/*superseded=*/false);
  journal_error_ = error;
  for (const auto& [id, flush] : std::exchange(deferred_flushes_, {})) flush.SetValue(error);
  CompleteFlushes();
  shard_.DiscardChanges(std::exchange(unjournaled_bytes_, 0));
}

uint64_t FileWriter::StartChange(uint64_t backlog_bytes, bool starts_run) {
  if (!IsDirty()) registry_.dirty_writers[view_->GetInode()] = this;
  shard_.AcceptChange(backlog_bytes);
  unjournaled_bytes_ += backlog_bytes;
  view_->backlog_bytes += backlog_bytes;
  ++last_serial_;
  if (starts_run) run_serials_.push_back(last_serial_);
  ReportUnjournaledChanges();
  if (!std::exchange(is_timer_running_, true)) scope_.Spawn(RunTimer());
  return last_serial_;
}

void FileWriter::ReportUnjournaledChanges() {
  while (!run_serials_.empty() && run_serials_.front() <= journaled_serial_)
    run_serials_.pop_front();
  UnjournaledChanges changes;
  // The first unjournaled write may continue a run, and its chunk may include the stream's end.
  if (journaled_serial_ < last_serial_ && journal_error_.ok())
    changes = {unjournaled_bytes_ + tail_bytes_, run_serials_.size() + 1};
  session_.backlog().ReplaceUnjournaledChanges(std::exchange(reported_changes_, changes), changes);
}

// A bulk writer wakes workers less often. All open batches stay a small part of the write buffer.
uint64_t FileWriter::GetMinBatchBytes() const {
  if (unflushed_bytes_ < kMinBulkWriteBytes) return kMinBatchBytes;
  const uint64_t total_bytes =
      std::min(kMaxBatchBytes / 4, session_.throttle().GetMaxBufferedBytes() / 16);
  return std::max(kMinBatchBytes,
                  total_bytes / std::max<size_t>(registry_.dirty_writers.size(), 1));
}

void FileWriter::SealBatch(StreamCut cut) {
  if (cut == StreamCut::kNone ? open_batch_.writes.empty() : cut_serial_ == last_serial_) return;
  if (open_batch_.is_scattered) cut = StreamCut::kFinal;
  if (cut != StreamCut::kNone) cut_serial_ = last_serial_;
  if (cut == StreamCut::kFinal) stream_end_.reset();
  // The factor allows for files of varying sizes.
  open_batch_.precedes_flush =
      open_batch_cost_ >= kMinBatchBytes && unflushed_bytes_ <= 2 * registry_.expected_flush_bytes;
  open_batch_.cut = cut;
  open_batch_.serial = last_serial_;
  open_batch_.file_size = view_->GetSize();
  open_batch_cost_ = 0;
  EnqueueSealed(std::exchange(open_batch_, {}));
}

void FileWriter::EnqueueSealed(std::variant<FileWriteBatch, StagedRecord> change) {
  sealed_.push_back(std::move(change));
  if (sealed_.size() == 1) scope_.Spawn(ChunkSealedBatches());
}

Task<> FileWriter::ChunkSealedBatches() {
  for (; !sealed_.empty(); sealed_.pop_front()) {
    if (auto* batch = std::get_if<FileWriteBatch>(&sealed_.front())) {
      // The write that sealed the batch is answered before a worker is woken.
      if (batch->cut == StreamCut::kNone) co_await YieldToLoop();
      const bool precedes_flush = batch->precedes_flush;
      auto [new_chunks, record] = co_await chunker_.ChunkBatch(std::move(*batch));
      shard_.PushChunks(new_chunks, /*are_journaled=*/record && record->serial <= demanded_serial_);
      if (record && record->serial == expedited_serial_) shard_.RecordLargeFlush();
      LimitTailMemory();
      if (record) {
        if (precedes_flush) DemandJournaling(record->serial);
        if (const auto* write = std::get_if<WriteOperation>(&record->operation)) {
          view_->ReplaceBytes(record->serial, *write, record->chunks);
        }
        StageRecord(*std::move(record));
      }
    } else {
      StageRecord(std::get<StagedRecord>(std::move(sealed_.front())));
    }
    if (open_batch_cost_ >= GetMinBatchBytes() && sealed_.size() == 1) SealBatch(StreamCut::kNone);
  }
}

// With very many open files, an idle stream ends. The hive re-chunks its continuation.
void FileWriter::LimitTailMemory() {
  registry_.tail_bytes -= std::exchange(tail_bytes_, chunker_.GetTailBytes());
  registry_.tail_bytes += tail_bytes_;
  if (registry_.tail_bytes <= registry_.max_tail_bytes || cut_serial_ != last_serial_) return;
  // No caller has requested this change, so a flush that covers all earlier ones covers it too.
  // Otherwise its record could follow the release of the ownership.
  HIVEFS_CHECK(IsDirty());
  const uint64_t serial = last_serial_;
  FinishStream();
  while (serial != last_serial_ && flushes_.contains(serial)) {
    flushes_.emplace(last_serial_, flushes_.extract(serial).mapped());
    DemandJournaling(last_serial_);
  }
}

void FileWriter::StageRecord(StagedRecord record) {
  HIVEFS_CHECK(record.serial >= staged_serial_);
  staged_serial_ = record.serial;
  const bool was_idle = staged_.empty();
  const uint64_t max_cost = journal_.GetMaxReservationBytes();
  for (StagedRecord& part : DivideRecord(std::move(record), max_cost)) {
    staged_.emplace_back(std::move(part)).stage_time = GetTime();
  }
  if (was_idle) scope_.Spawn(JournalStagedRecords());
}

void FileWriter::DemandJournaling(uint64_t serial) {
  if (serial <= demanded_serial_) return;
  demanded_serial_ = serial;
  if (!staged_.empty()) wakeup_.SetValue();
}

Task<> FileWriter::JournalStagedRecords() {
  for (; !staged_.empty(); staged_.pop_front()) {
    StagedRecord& record = staged_.front();
    while (record.serial > demanded_serial_) {
      PendingChunk* chunk = FindUnstoredChunk(record.chunks);
      if (chunk == nullptr) break;
      wakeup_ = {};
      chunk->AddWaiter(wakeup_);
      co_await wakeup_.GetFuture();
    }
    // The hive may confirm the chunks of `record` while the disk writes those of earlier ones.
    if (GetJournalCost(record) >= kMinBatchBytes && session_.throttle().IsProgressing(GetTime()))
      co_await journal_.WaitForWrites(kMaxUnwrittenBytes);
    if (!std::holds_alternative<std::monostate>(record.operation)) {
      journal_error_ = co_await JournalRecord(record);
    }
    if (journal_error_.ok() && !record.is_partial) journaled_serial_ = record.serial;
    CompleteFlushes();
    if (!journal_error_.ok()) {
      // The record stays first, so that no later one is journaled.
      session_.failure().SetError(journal_error_);
      co_return;
    }
  }
}

Task<Status> FileWriter::JournalRecord(StagedRecord& record) {
  is_awaiting_space_ = true;
  JournalReservation reservation =
      HIVEFS_CO_TRY(co_await session_.ReserveJournalSpace(GetJournalCost(record)));
  is_awaiting_space_ = false;
  AppendUnconfirmedChunks(journal_, session_.throttle(), reservation, record);
  HIVEFS_CHECK(record.backlog_bytes <= unjournaled_bytes_);
  unjournaled_bytes_ -= record.backlog_bytes;
  const auto on_committed = [weak_view = std::weak_ptr(view_),
                             discard_count = view_->GetDiscardCount(), serial = record.serial,
                             backlog_bytes = record.backlog_bytes](const Operation& operation) {
    if (const auto view = weak_view.lock(); view && view->GetDiscardCount() == discard_count) {
      view->CommitRecord(serial, operation);
      view->backlog_bytes -= backlog_bytes;
    }
  };
  shard_.AppendRecord(
      reservation,
      {.payload = {{.operation = std::move(record.operation), .generation = generation_}},
       .chunks = std::move(record.chunks),
       .byte_count = record.backlog_bytes,
       .on_committed = on_committed,
       .exposure = std::move(record.exposure)});
  co_return Status();
}

void FileWriter::CompleteFlushes() {
  ReportUnjournaledChanges();
  if (!IsDirty()) registry_.dirty_writers.erase(view_->GetInode());
  while (!flushes_.empty() &&
         (flushes_.begin()->first <= journaled_serial_ || !journal_error_.ok())) {
    flushes_.extract(flushes_.begin()).mapped().SetValue(journal_error_);
  }
}

// The changes stay queued, and a later flush can still succeed.
void FileWriter::FailFlushesInFullPool() {
  const Status status = session_.CheckJournalCanDrain();
  if (status.ok()) return;
  for (const auto& [serial, flush] : std::exchange(flushes_, {})) flush.SetValue(status);
}

Task<> FileWriter::RunTimer() {
  std::array<uint64_t, 2> tick_serials{};  // The last serial at the preceding ticks, oldest first.
  while (IsDirty() && journal_error_.ok()) {
    co_await SleepFor(kTimerInterval);
    if (is_awaiting_space_) FailFlushesInFullPool();
    if (sealed_.empty()) {
      SealBatch(staged_serial_ < tick_serials[0] ? StreamCut::kForced : StreamCut::kNone);
    }
    tick_serials = {tick_serials[1], last_serial_};
    const TimePoint now = GetTime();
    const bool is_progressing = session_.throttle().IsProgressing(now);
    for (const StagedRecord& record : staged_) {
      if (is_progressing && now < record.stage_time + kMaxConfirmationWait) break;
      DemandJournaling(record.serial);
    }
  }
  is_timer_running_ = false;
}

}  // namespace hivefs
