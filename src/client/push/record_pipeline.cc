#include "client/push/record_pipeline.h"

#include "async/wait.h"
#include "client/push/push_session.h"

namespace hivefs {
namespace {

constexpr Duration kFullPoolCheckInterval = 10s;
constexpr Duration kStallCheckInterval = 1s;
constexpr uint64_t kOperationSlackBytes = 1 * kKiB;

}  // namespace

Task<Result<std::unique_ptr<RecordPipeline>>> RecordPipeline::Open(Environment& environment,
                                                                   ShardRouter& router,
                                                                   RecordPipelineOptions options) {
  const JournalOptions journal_options{
      .path = options.journal_path,
      .pool = router.GetShardMap()->pool,
      .size_bytes = options.journal_size,
      .max_buffered_bytes = std::clamp(options.memory_bytes / 6, 2 * kMiB, 32 * kMiB),
      .detects_copies = options.detects_journal_copies};
  co_return std::make_unique<RecordPipeline>(
      HIVEFS_CO_TRY(co_await Journal::Open(environment, journal_options)));
}

RecordPipeline::RecordPipeline(std::unique_ptr<Journal> journal) : journal_(std::move(journal)) {}

RecordPipeline::~RecordPipeline() = default;

void RecordPipeline::ReplaceSession(std::shared_ptr<PushSession> session,
                                    uint64_t salvaged_record_count) {
  HIVEFS_CHECK(sessions_.empty() || !GetFailure().ok());
  if (!HasUnsalvagedRecords()) salvage_start_time_ = GetTime();
  if (!sessions_.empty()) {
    std::erase_if(sessions_, [latest = sessions_.back()](const auto& old) {
      return old != latest && old.use_count() == 1;
    });
  }
  mount_ = sessions_.emplace_back(std::move(session))->mount();
  salvaged_record_count_ = salvaged_record_count;
}

void RecordPipeline::SetMountId(MountId mount) {
  mount_ = mount;
  session().SetMountId(mount);
}

// The last step of a salvage gives the journal the session's id.
bool RecordPipeline::HasUnsalvagedRecords() const {
  return salvaged_record_count_ > 0 && journal_->GetId() != mount_.journal;
}

const Status& RecordPipeline::GetFailure() const { return session().failure().GetCurrentError(); }

Status RecordPipeline::GetPermanentFailure() const {
  const Status& error = session().failure().status();
  return error.code() == ErrorCode::kFenced ? Status() : error;
}

Status RecordPipeline::CheckReply(MountId mount, const Status& status) const {
  if (mount != mount_) {
    return MakeError(ErrorCode::kFenced, "journal {:016x} was salvaged", mount.journal);
  }
  if (status.code() == ErrorCode::kFenced) session().failure().SetError(status);
  return status;
}

void RecordPipeline::ReportEviction() const {
  // A salvage notices the eviction of its new id by itself.
  if (journal_->GetId() != mount_.journal) return;
  session().failure().SetError(
      MakeError(ErrorCode::kFenced, "journal {:x} was evicted", mount_.journal));
}

void RecordPipeline::FillStatus(HostStatus& status) const {
  status.backlog_bytes = session().throttle().GetBacklogBytes();
  status.backlog_record_count = HasUnsalvagedRecords() ? salvaged_record_count_ : 0;
  status.backlog_age_ms = HasUnsalvagedRecords() ? (GetTime() - salvage_start_time_) / 1ms : 0;
  for (const auto& [id, shard] : session().shards()) shard.AddBacklog(status);
  status.journal_used_bytes = journal_->GetUsedBytes();
  status.journal_capacity_bytes = journal_->GetCapacityBytes();
  status.uploaded_bytes = session().pusher().uploader().GetStatistics().uploaded_bytes;
  if (const Status error = session().pusher().GetReadError(); !error.ok()) {
    status.journal_read_error = error.message();
  }
}

bool RecordPipeline::IsPoolFull() const { return session().IsPoolFull(); }

Task<Status> RecordPipeline::CheckMetadataSpace(InodeId inode) {
  return session().GetShard(inode).CheckMetadataSpace();
}

bool RecordPipeline::IsStalledByFullPool() const {
  if (!IsPoolFull()) return false;
  HostStatus status;
  FillStatus(status);
  return status.backlog_age_ms * 1ms >= kFullPoolStallTimeout;
}

Task<Status> RecordPipeline::AwaitUnlessOutOfSpace(Task<Status> wait) const {
  std::optional<Status> outcome;
  Notifier finished;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    outcome = co_await wait;
    finished.NotifyAll();
  });
  while (!outcome) {
    co_await AwaitFor(kStallCheckInterval, finished.Wait());
    if (!outcome && IsStalledByFullPool()) co_return Status::FromErrno(ENOSPC, "the pool is full");
  }
  co_return *outcome;
}

Task<Status> RecordPipeline::WaitUntilRegistered(ShardId shard) {
  return session().shards().at(shard).WaitUntilRegistered();
}

std::vector<InodeId> RecordPipeline::GetLockedInodes(ShardId shard) const {
  return session().shards().at(shard).GetLockedInodes();
}

Task<Status> RecordPipeline::WaitUntilReplayed(ShardId shard) {
  return session().shards().at(shard).WaitUntilReplayed();
}

Task<Status> RecordPipeline::WaitUntilReleasedByReplay(InodeId inode) {
  ShardPipeline& shard = session().GetShard(inode);
  Task<Status> wait = shard.WaitUntilReleasedByReplay(inode);
  return shard.IsInherited(inode) ? AwaitUnlessOutOfSpace(std::move(wait)) : std::move(wait);
}

Task<Result<std::vector<Operation>>> RecordPipeline::ReplayOrListChanges(InodeId inode) {
  const std::shared_ptr<PushSession> first_session = sessions_.back();
  ShardPipeline& shard = first_session->GetShard(inode);
  if (shard.IsInherited(inode)) HIVEFS_CO_TRY(co_await shard.WaitUntilRegistered());
  for (Status status; shard.IsInherited(inode) && HasUncommittedRecords(inode);) {
    if (IsPoolFull()) {
      if (auto changes = shard.ListContentChanges(inode)) co_return *std::move(changes);
    }
    HIVEFS_CO_TRY(status);
    status = co_await WaitUntilCommitted(inode);
  }
  co_return std::vector<Operation>();
}

Task<Result<JournalReservation>> RecordPipeline::Reserve(const Operation& operation) {
  const auto reserve = [](PushSession& session, ShardPipeline& shard,
                          uint64_t byte_count) -> Task<Result<JournalReservation>> {
    // A new directory can be on a shard whose reply to the registration has not arrived yet.
    HIVEFS_CO_TRY(co_await shard.WaitUntilRegistered());
    HIVEFS_CO_TRY(co_await session.WaitForWriteCapacity(shard, 0, byte_count));
    while (true) {
      auto reservation =
          co_await AwaitFor(kFullPoolCheckInterval, session.ReserveJournalSpace(byte_count));
      if (reservation) co_return *std::move(reservation);
      HIVEFS_CO_TRY(session.CheckJournalCanDrain());
    }
  };
  return reserve(session(),
                 session().GetShard(ListChangedInodes({{.operation = operation}}).front()),
                 Journal::GetAppendCost(GetMaxPayloadSize(operation) + kOperationSlackBytes));
}

Sequence RecordPipeline::Append(JournalReservation reservation, Operation operation,
                                uint64_t generation, std::vector<InodeId> targets) {
  std::erase(targets, InodeId{});
  PendingRecord record{
      {{.operation = std::move(operation), .generation = generation}, std::move(targets)}};
  ShardPipeline& shard = session().GetShard(ListChangedInodes(record.payload).front());
  record.byte_count = kChangeBacklogBytes;
  shard.AcceptChange(record.byte_count);
  return shard.AppendRecord(reservation, std::move(record));
}

Task<Status> RecordPipeline::CheckSync(std::shared_ptr<PushSession> session, Task<Status> sync) {
  if (const Status status = co_await sync; !status.ok()) session->failure().SetError(status);
  co_return session->failure().GetCurrentError();
}

Task<Status> RecordPipeline::WaitForRecordCommit(std::shared_ptr<PushSession> session,
                                                 Sequence sequence) {
  for (auto& [id, shard] : session->shards()) {
    if (shard.HasUncommittedRecord(sequence)) co_return co_await shard.WaitUntilCommitted(sequence);
  }
  co_return Status();
}

Task<Status> RecordPipeline::WaitUntilDurable(Sequence sequence) {
  Task<Status> sync = CheckSync(sessions_.back(), journal_->SyncThrough(sequence));
  if (!write_through_.IsActive()) return sync;
  return write_through_.AwaitSync(std::move(sync), WaitForRecordCommit(sessions_.back(), sequence));
}

Task<Status> RecordPipeline::WaitUntilAllDurable() {
  Task<Status> sync = CheckSync(sessions_.back(), journal_->Sync());
  if (!write_through_.IsActive()) return sync;
  return write_through_.AwaitSync(std::move(sync), WaitUntilAllCommitted());
}

bool RecordPipeline::HasUncommittedRecords(InodeId inode) const {
  return session().GetShard(inode).GetUncommittedSequence(inode) != Sequence{};
}

Task<Status> RecordPipeline::WaitUntilCommitted(InodeId inode) {
  ShardPipeline& shard = session().GetShard(inode);
  Task<Status> wait = shard.WaitUntilCommitted(shard.GetUncommittedSequence(inode));
  return HasUncommittedRecords(inode) ? AwaitUnlessOutOfSpace(std::move(wait)) : std::move(wait);
}

Task<> RecordPipeline::WaitUntilSyncedRecordsCommit(InodeId inode) {
  return session().GetShard(inode).WaitUntilSyncedRecordsCommit();
}

bool RecordPipeline::IsCommitted(InodeId inode, Sequence sequence) const {
  return session().GetShard(inode).IsCommitted(sequence);
}

Task<Status> RecordPipeline::WaitUntilAllCommitted() {
  std::vector<Task<Status>> waits;
  waits.reserve(session().shards().size());
  for (auto& [id, shard] : session().shards()) {
    waits.push_back(HasUnsalvagedRecords() ? shard.WaitUntilRegistered()
                                           : shard.WaitUntilCommitted(shard.GetLastSequence()));
  }
  return AwaitAllOk(std::move(waits));
}

Task<Status> RecordPipeline::Drain() {
  HIVEFS_CO_TRY(co_await WaitUntilAllCommitted());
  std::vector<Task<Status>> waits;
  waits.push_back(journal_->Checkpoint());
  for (auto& [id, shard] : session().shards()) waits.push_back(shard.CommitReleases({}));
  co_return co_await AwaitAllOk(std::move(waits));
}

Task<Status> RecordPipeline::ReleaseOwnership(OwnedInode inode) {
  ShardPipeline& shard = session().GetShard(inode.inode);
  HIVEFS_CO_TRY(co_await shard.WaitUntilCommitted(shard.GetUncommittedSequence(inode.inode)));
  co_return co_await shard.CommitReleases({inode});
}

}  // namespace hivefs
