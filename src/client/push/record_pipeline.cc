#include "client/push/record_pipeline.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "client/push/push_components.h"
#include "client/push/registration.h"
#include "client/recovery/export_session.h"
#include "client/recovery/journal_salvage.h"

namespace hivefs {
namespace {

constexpr Duration kRegistrationTimeout = 1s;
constexpr Duration kFullPoolCheckInterval = 10s;
constexpr Duration kStallCheckInterval = 1s;
constexpr Duration kMaxReplayDelay = 5s;
constexpr Duration kReplayTimePerMiB = 10ms;  // On a link of 1 Gbit/s.
constexpr uint64_t kOperationSlackBytes = 1 * kKiB;

RegisterRequest MakeRegisterRequest(const Journal& journal, const JournalRecovery& recovery) {
  return {{journal.GetId(), journal.GetMountEpoch()},
          recovery.mount_nonces.front(),
          std::max(recovery.last_sequence, kLastExportSequence),
          recovery.mount_nonces};
}

Task<Result<ShardRegistrations>> RegisterMount(ShardRouter& router, RegisterRequest request) {
  router.GetEndpoint().AnnounceJournal(request.mount.journal);
  router.KeepNodesConnected();
  return RegisterWithShards(router, request, GetTime() + kRegistrationTimeout);
}

// Spreads the replays of a storm over the time that they can spare
// (journal/167-replay-spreading.md).
Duration ChooseReplayDelay(const ShardRegistrations& registrations, uint64_t backlog_bytes) {
  const auto reports_storm = [](const auto& entry) { return entry.second.is_mount_storm; };
  const Duration spare_time =
      kMaxReplayDelay - (static_cast<int64_t>(backlog_bytes / kMiB) * kReplayTimePerMiB);
  if (spare_time <= 0s || std::ranges::none_of(registrations, reports_storm)) return {};
  return Duration(GenerateRandom() % spare_time.count());
}

}  // namespace

Task<Result<std::unique_ptr<RecordPipeline>>> RecordPipeline::Open(Environment& environment,
                                                                   ShardRouter& router,
                                                                   RecordPipelineOptions options) {
  const JournalOptions journal_options{
      .path = options.journal_path,
      .pool = router.GetShardMap()->pool,
      .size_bytes = options.journal_size,
      .max_buffered_bytes = std::clamp(options.memory_bytes / 6, 2 * kMiB, 32 * kMiB)};
  const std::shared_ptr<Journal> journal =
      HIVEFS_CO_TRY(co_await Journal::Open(environment, journal_options));
  const TimePoint start_time = GetTime();
  JournalRecovery recovery = journal->TakeRecovery();
  RegisterRequest request = MakeRegisterRequest(*journal, recovery);
  ShardRegistrations registrations = HIVEFS_CO_TRY(co_await RegisterMount(router, request));
  if (!recovery.damage.empty() || HasOutcome(registrations, RegisterOutcome::kOutdated) ||
      HasOutcome(registrations, RegisterOutcome::kEvicted)) {
    HIVEFS_CO_TRY(co_await SalvageJournal(
        environment, router, journal, std::exchange(recovery, {.mount_nonces = {request.nonce}}),
        request));
    request = MakeRegisterRequest(*journal, recovery);
    registrations = HIVEFS_CO_TRY(co_await RegisterMount(router, request));
  }

  auto components = std::make_unique<PushComponents>(environment, router, journal, request.mount,
                                                     options.memory_bytes);
  RecordsByShard records = HIVEFS_CO_TRY(DecodeRecoveredRecords(recovery, *router.GetShardMap()));
  // All shards hold their journal space before any releases some.
  for (auto& [id, shard] : components->shards) shard.LoadRecoveredRecords(std::move(records[id]));
  if (!recovery.records.empty()) {
    components->pusher.PauseUntil(
        start_time + ChooseReplayDelay(registrations, components->throttle.GetBacklogBytes()));
  }
  for (auto& [id, shard] : components->shards) {
    if (registrations.contains(id)) {
      shard.StartReplay(std::move(registrations[id]));
    } else {
      shard.StartRegistration(request);
    }
  }
  auto pipeline = std::make_unique<RecordPipeline>(std::move(components));
  if (!recovery.records.empty())
    pipeline->scope_.Spawn(pipeline->ReportReplay(recovery.records.size(), start_time));
  co_return std::move(pipeline);
}

Task<> RecordPipeline::ReportReplay(size_t record_count, TimePoint start_time) {
  components_->uploader.SetReplaying(true);
  co_await components_->pusher.WaitUntilResumed();
  if (!(co_await WaitUntilAllCommitted()).ok()) co_return;
  components_->uploader.SetReplaying(false);
  spdlog::info("replayed {} records in {} ms", record_count, (GetTime() - start_time) / 1ms);
}

RecordPipeline::RecordPipeline(std::unique_ptr<PushComponents> components)
    : components_(std::move(components)) {}

RecordPipeline::~RecordPipeline() = default;

MountId RecordPipeline::GetMountId() const { return components_->mount; }

const Status& RecordPipeline::GetFailure() const { return components_->failure; }

void RecordPipeline::FillStatus(HostStatus& status) const {
  status.backlog_bytes = components_->throttle.GetBacklogBytes();
  status.backlog_record_count = 0;
  status.backlog_age_ms = 0;
  for (const auto& [id, shard] : components_->shards) shard.AddBacklog(status);
  status.journal_used_bytes = components_->journal->GetUsedBytes();
  status.journal_capacity_bytes = components_->journal->GetCapacityBytes();
  status.uploaded_bytes = components_->uploader.GetStatistics().uploaded_bytes;
}

bool RecordPipeline::IsPoolFull() const { return components_->uploader.IsPoolFull(); }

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
  return components_->shards.at(shard).WaitUntilRegistered();
}

std::vector<InodeId> RecordPipeline::GetLockedInodes(ShardId shard) const {
  return components_->shards.at(shard).GetLockedInodes();
}

Task<Status> RecordPipeline::WaitUntilReplayed(ShardId shard) {
  return components_->shards.at(shard).WaitUntilReplayed();
}

Task<Status> RecordPipeline::WaitUntilReleasedByReplay(InodeId inode) {
  ShardPipeline& shard = components_->GetShard(inode);
  Task<Status> wait = shard.WaitUntilReleasedByReplay(inode);
  return shard.IsInherited(inode) ? AwaitUnlessOutOfSpace(std::move(wait)) : std::move(wait);
}

Task<Result<std::vector<Operation>>> RecordPipeline::ReplayOrListChanges(InodeId inode) {
  ShardPipeline& shard = components_->GetShard(inode);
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
  return [](PushComponents& components, uint64_t byte_count) -> Task<Result<JournalReservation>> {
    HIVEFS_CO_TRY(co_await components.WaitForWriteCapacity(0));
    while (true) {
      auto reservation =
          co_await AwaitFor(kFullPoolCheckInterval, components.ReserveJournalSpace(byte_count));
      if (reservation) co_return *std::move(reservation);
      HIVEFS_CO_TRY(components.CheckJournalCanDrain());
    }
  }(*components_, Journal::GetAppendCost(GetMaxPayloadSize(operation) + kOperationSlackBytes));
}

Sequence RecordPipeline::Append(JournalReservation reservation, Operation operation,
                                uint64_t generation, std::vector<InodeId> targets) {
  std::erase(targets, InodeId{});
  PendingRecord record{
      {{.operation = std::move(operation), .generation = generation}, std::move(targets)}};
  ShardPipeline& shard = components_->GetShard(ListChangedInodes(record.payload).front());
  record.byte_count = kChangeBacklogBytes;
  components_->throttle.RecordAccepted(record.byte_count, GetTime());
  return shard.AppendRecord(reservation, std::move(record));
}

Task<Status> RecordPipeline::WaitUntilDurable(Sequence sequence) {
  return components_->CheckSync(components_->journal->SyncThrough(sequence));
}

Task<Status> RecordPipeline::WaitUntilAllDurable() {
  return components_->CheckSync(components_->journal->Sync());
}

bool RecordPipeline::HasUncommittedRecords(InodeId inode) const {
  return components_->GetShard(inode).GetUncommittedSequence(inode) != Sequence{};
}

Task<Status> RecordPipeline::WaitUntilCommitted(InodeId inode) {
  ShardPipeline& shard = components_->GetShard(inode);
  Task<Status> wait = shard.WaitUntilCommitted(shard.GetUncommittedSequence(inode));
  return HasUncommittedRecords(inode) ? AwaitUnlessOutOfSpace(std::move(wait)) : std::move(wait);
}

bool RecordPipeline::IsCommitted(InodeId inode, Sequence sequence) const {
  return components_->GetShard(inode).IsCommitted(sequence);
}

Task<Status> RecordPipeline::WaitUntilAllCommitted() {
  std::vector<Task<Status>> waits;
  waits.reserve(components_->shards.size());
  for (auto& [id, shard] : components_->shards) {
    waits.push_back(shard.WaitUntilCommitted(shard.GetLastSequence()));
  }
  return AwaitAllOk(std::move(waits));
}

Task<Status> RecordPipeline::Drain() {
  HIVEFS_CO_TRY(co_await WaitUntilAllCommitted());
  std::vector<Task<Status>> waits;
  waits.push_back(components_->journal->Checkpoint());
  for (auto& [id, shard] : components_->shards) waits.push_back(shard.CommitReleases({}));
  co_return co_await AwaitAllOk(std::move(waits));
}

Task<Status> RecordPipeline::ReleaseOwnership(OwnedInode inode) {
  ShardPipeline& shard = components_->GetShard(inode.inode);
  HIVEFS_CO_TRY(co_await shard.WaitUntilCommitted(shard.GetUncommittedSequence(inode.inode)));
  co_return co_await shard.CommitReleases({inode});
}

}  // namespace hivefs
