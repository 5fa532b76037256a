#include "client/recovery/journal_supervisor.h"

#include "client/push/push_session.h"
#include "client/recovery/export_session.h"
#include "client/recovery/journal_salvage.h"
#include "client/recovery/refused_records.h"
#include "client/recovery/retry_delay.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kRegistrationTimeout = 1s;
constexpr Duration kMountSalvageTimeout = 10s;
constexpr Duration kOtherJournalCheckInterval = 60s;
// Nodes may delay a replay for other hosts while it can still end this long after the mount's
// start.
constexpr Duration kDelayedReplayDuration = 7s;
constexpr Duration kReplayTimePerMiB = 10ms;  // On a link of 1 Gbit/s.

Duration ComputeSpareTime(TimePoint start_time, uint64_t backlog_bytes) {
  const Duration required_time = static_cast<int64_t>(backlog_bytes / kMiB) * kReplayTimePerMiB;
  return std::max<Duration>(start_time + kDelayedReplayDuration - required_time - GetTime(), 0s);
}

}  // namespace

Task<Status> JournalSupervisor::Start(TimePoint start_time) {
  CreateSession(0);
  JournalRecovery recovery = journal_.TakeRecovery();
  mount_nonces_ = recovery.mount_nonces;
  JournalContents contents{HIVEFS_CO_TRY(DecodeRecoveredRecords(recovery, *router_.GetShardMap()))};
  contents.damage = recovery.damage;
  router_.GetEndpoint().AnnounceJournal(journal_.GetId());
  ShardRegistrations registrations = HIVEFS_CO_TRY(co_await RegisterWithShards(
      router_, MakeRegisterRequest(), GetTime() + kRegistrationTimeout));

  PushSession& session = pipeline_.session();
  const bool is_evicted = HasOutcome(registrations, RegisterOutcome::kEvicted);
  if (is_evicted || HasOutcome(registrations, RegisterOutcome::kOutdated) ||
      !contents.damage.empty()) {
    session.failure().SetError({ErrorCode::kFenced, "it is evicted, outdated or damaged"});
    scope_.Spawn([this, contents = std::move(contents), is_evicted]() mutable -> Task<> {
      co_await Salvage(std::move(contents), /*delays_reads=*/!is_evicted);
      co_await SalvageWhenFenced();
    });
    co_await AwaitFor(kMountSalvageTimeout, salvage_ended_.Wait());
    const Status& failure = pipeline_.GetFailure();
    co_return failure.code() == ErrorCode::kFenced ? Status() : failure;
  }

  // All shards hold their journal space before any releases some.
  for (auto& [id, shard] : session.shards())
    shard.LoadRecoveredRecords(std::move(contents.records[id]));
  StartShards(std::move(registrations));
  if (!recovery.records.empty()) scope_.Spawn(ReportReplay(recovery.records.size(), start_time));
  scope_.Spawn(SalvageWhenFenced());
  co_return Status();
}

// Requires that the current mount epoch has no records, so that all records are synced.
RegisterRequest JournalSupervisor::MakeRegisterRequest() const {
  return {.mount = {journal_.GetId(), journal_.GetMountEpoch()},
          .nonce = mount_nonces_.front(),
          .journal_end = std::max(journal_.GetSyncedSequence(), kLastExportSequence),
          .known_nonces = mount_nonces_,
          .is_new_journal = journal_.IsNew()};
}

void JournalSupervisor::CreateSession(uint64_t salvaged_record_count) {
  pipeline_.ReplaceSession(
      std::make_shared<PushSession>(
          environment_, router_, journal_, MountId{journal_.GetId(), journal_.GetMountEpoch()},
          memory_bytes_, std::bind_front(&JournalSupervisor::HandleRefusal, this)),
      salvaged_record_count);
}

void JournalSupervisor::StartShards(ShardRegistrations registrations) {
  const RegisterRequest request = MakeRegisterRequest();
  HIVEFS_CHECK(request.mount == pipeline_.GetMountId());
  for (auto& [id, shard] : pipeline_.session().shards()) {
    if (registrations.contains(id)) {
      shard.StartReplay(std::move(registrations[id]));
    } else {
      shard.StartRegistration(request);
    }
  }
  scope_.Spawn(RecordCompleteRegistration());
}

// Another mount of this host that still answers can end with a backlog later.
Task<> JournalSupervisor::RecordCompleteRegistration() {
  const bool was_watching = journal_.WatchesOtherJournals();
  bool has_active_journal = was_watching && !journal_.IsNew();  // An earlier mount has seen one.
  for (auto& [id, shard] : pipeline_.session().shards()) {
    if (!(co_await shard.WaitUntilRegistered()).ok()) co_return;
    has_active_journal |= shard.has_active_journal();
  }
  journal_.RecordCompleteRegistration(has_active_journal);
  while (journal_.WatchesOtherJournals()) {
    co_await SleepFor(kOtherJournalCheckInterval);
    std::ignore = co_await HasUnreachableChanges();
  }
}

Task<Result<ListOtherMountsReply>> JournalSupervisor::ListOtherMounts() {
  const auto map = router_.GetShardMap();
  const ListOtherMountsRequest request{pipeline_.GetMountId(), journal_.ListAcknowledgedMounts()};
  const std::vector<ListOtherMountsReply> replies =
      HIVEFS_CO_TRY(CollectValues(co_await CallShards(router_, map->metadata_shards, request)));
  ListOtherMountsReply others;
  for (const ListOtherMountsReply& reply : replies) {
    others.has_active_mount |= reply.has_active_mount;
    std::ranges::copy(reply.unreachable_keys, std::back_inserter(others.unreachable_keys));
  }
  co_return others;
}

Task<Result<bool>> JournalSupervisor::HasUnreachableChanges() {
  if (is_acknowledging_) co_await acknowledgement_ended_.Wait();
  if (!journal_.WatchesOtherJournals()) co_return false;
  const ListOtherMountsReply others = HIVEFS_CO_TRY(co_await ListOtherMounts());
  if (!others.has_active_mount && others.unreachable_keys.empty()) {
    journal_.RecordCompleteRegistration(/*has_active_journal=*/false);
  }
  co_return !others.unreachable_keys.empty();
}

void JournalSupervisor::AcknowledgeLoss() {
  const bool may_have_error = journal_.HasLostChanges() || journal_.WatchesOtherJournals();
  journal_.AcknowledgeLostChanges();
  if (!may_have_error || std::exchange(is_acknowledging_, true)) return;
  scope_.Spawn([this]() -> Task<> {
    // After an error, the next drain still reports those mounts.
    std::ignore = co_await AcknowledgeUnreachableMounts();
    is_acknowledging_ = false;
    acknowledgement_ended_.NotifyAll();
  });
}

Task<Status> JournalSupervisor::AcknowledgeUnreachableMounts() {
  for (auto& [id, shard] : pipeline_.session().shards()) {
    HIVEFS_CO_TRY(co_await shard.WaitUntilRegistered());
  }
  const ListOtherMountsReply others = HIVEFS_CO_TRY(co_await ListOtherMounts());
  for (const uint64_t key : others.unreachable_keys) journal_.AcknowledgeMount(key);
  // The journal may not have room for all of `unreachable_keys`, so the watch ends here.
  if (!others.has_active_mount) journal_.RecordCompleteRegistration(/*has_active_journal=*/false);
  co_return co_await journal_.Checkpoint();
}

Task<> JournalSupervisor::ReportReplay(size_t record_count, TimePoint start_time) {
  const std::shared_ptr<PushSession> session = pipeline_.session().shared_from_this();
  session->pusher().uploader().StartReplay([start_time, &throttle = session->throttle()] {
    return ComputeSpareTime(start_time, throttle.GetBacklogBytes());
  });
  if (!(co_await pipeline_.WaitUntilAllCommitted()).ok()) co_return;
  session->pusher().uploader().EndReplay();
  spdlog::info("replayed {} records in {} ms", record_count, (GetTime() - start_time) / 1ms);
}

Task<> JournalSupervisor::HandleRefusal(RefusedRecords refused) {
  OwnershipLoss loss{.inodes = refused.inodes};
  for (const PendingRecord& record : refused.records) {
    for (const InodeId inode : ListChangedInodes(record.payload)) {
      if (!loss.inodes.contains(inode)) loss.parents.insert(inode);
    }
  }
  on_loss_(loss);
  return ExportRefusedRecords(environment_, router_, journal_, std::move(refused));
}

Task<> JournalSupervisor::SalvageWhenFenced() {
  while (true) {
    const Status failure = co_await pipeline_.session().failure().WaitForError();
    if (failure.code() != ErrorCode::kFenced) co_return;
    on_loss_({.is_total = true});
    JournalContents contents{pipeline_.session().Stop()};
    co_await Salvage(std::move(contents), /*delays_reads=*/false);
  }
}

// Changes wait meanwhile, because the new session is not registered.
Task<> JournalSupervisor::Salvage(JournalContents contents, bool delays_reads) {
  const absl::Cleanup notify = [this] { salvage_ended_.NotifyAll(); };
  uint64_t record_count = contents.damage.size();  // A drain waits for unidentified records too.
  for (const auto& [id, records] : contents.records) record_count += records.size();
  CreateSession(record_count);
  for (auto& [id, shard] : pipeline_.session().shards()) {
    std::vector<InodeId> inodes;
    for (const PendingRecord& record : contents.records[id]) {
      if (delays_reads)
        std::ranges::copy(ListChangedInodes(record.payload), std::back_inserter(inodes));
    }
    shard.LimitInheritance(inodes);
  }

  std::optional<FailureLatch::TransientError> refusal;
  for (int attempt_index = 0;; ++attempt_index) {
    // A new epoch of the old id makes the shards report all that the id holds. SalvageJournal
    // starts two more.
    const MountId successor{GenerateJournalId(), journal_.GetMountEpoch() + 3};
    pipeline_.SetMountId(successor);
    router_.GetEndpoint().AnnounceJournal(successor.journal);
    Status status = co_await journal_.AdvanceMountEpoch();
    const bool has_journal_failed = !status.ok();
    if (status.ok()) {
      status = co_await SalvageJournal(environment_, router_, journal_, contents,
                                       MakeRegisterRequest(), successor.journal);
    }
    if (status.ok()) break;
    if (has_journal_failed) {
      pipeline_.session().failure().SetError(status);
      co_return;
    }
    refusal.reset();
    if (IsConnectionRefusal(status)) refusal.emplace(pipeline_.session().failure(), status);
    co_await SleepBeforeRetry(status, attempt_index);
  }
  refusal.reset();
  auto registrations =
      co_await RegisterWithShards(router_, MakeRegisterRequest(), GetTime() + kRegistrationTimeout);
  // A shard that registers again in the background reports its error.
  if (!registrations.ok() || HasOutcome(*registrations, RegisterOutcome::kEvicted)) {
    registrations = ShardRegistrations();
  }
  StartShards(*std::move(registrations));
}

}  // namespace hivefs
