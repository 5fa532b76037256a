#include "metadata/leader/leader.h"

#include "async/wait.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kLevelCheckInterval = 250ms;

// Returns those of the ascending `ids` that own an inode or await a salvage. All hosts of a farm
// can share one name, so each seek in the owner index also skips the ids that own nothing.
std::vector<JournalId> SelectJournalsWithChanges(Tables& tables, std::vector<JournalId> ids) {
  JournalId next_owner;
  std::erase_if(ids, [&](JournalId id) {
    if (next_owner < id) {
      const auto keys =
          tables.ListKeys(MakeKey(kOwnerTag, id), GetPrefixEnd(MakeKey(kOwnerTag)), 1);
      next_owner = {keys.empty() ? UINT64_MAX : ParseKeyPart<uint64_t>(keys[0], kFirstPartOffset)};
    }
    return next_owner != id && !tables.GetJournal(id).awaits_salvage;
  });
  return ids;
}

std::vector<JournalId> ListOtherJournals(Tables& tables, const std::string& host_name,
                                         JournalId own_id) {
  std::vector<JournalId> ids = tables.ListJournalsOfHost(host_name);
  std::erase(ids, own_id);
  return ids;
}

// A request of a crashed mount can still be pending, and give its journal an ownership.
bool HasOtherJournal(Tables& tables, const std::string& host_name, JournalId own_id) {
  const std::vector<JournalId> ids = ListOtherJournals(tables, host_name, own_id);
  return std::ranges::any_of(ids,
                             [&](JournalId id) { return !tables.GetJournal(id).is_evicted; }) ||
         !SelectJournalsWithChanges(tables, ids).empty();
}

Task<ListOtherMountsReply> CheckOtherJournals(const ShardContext& context, HostCaller& hosts,
                                              std::string host_name, ListOtherMountsRequest request,
                                              bool awaits_connection) {
  Tables& tables = context.tables;
  const std::vector<JournalId> ids = SelectJournalsWithChanges(
      tables, ListOtherJournals(tables, host_name, request.mount.journal));
  std::set<JournalId> connected;
  if (!awaits_connection) connected = context.router.GetEndpoint().ListConnectedJournals();
  ListOtherMountsReply reply;
  const auto ping_mount = [&](MountId mount) -> Task<> {
    bool has_replied = awaits_connection || connected.contains(mount.journal);
    if (has_replied) {
      has_replied =
          (co_await hosts.Call(mount.journal, PingHostRequest{}, kOwnerSilenceTimeout)).has_value();
    }
    reply.has_active_mount |= has_replied;
    if (!has_replied) reply.unreachable_keys.push_back(mount.GetKey());
  };
  std::vector<Task<>> pings;
  for (const JournalId id : ids) {
    const MountId mount{id, tables.GetJournal(id).epoch};
    if (std::ranges::count(request.ignored_keys, mount.GetKey()) == 0) {
      pings.push_back(ping_mount(mount));
    }
  }
  co_await AwaitAll(std::move(pings));
  co_return reply;
}

}  // namespace

Leader::Leader(const ShardContext& context, SealedRun& sealed_run)
    : context_(context),
      leases_(context.router.GetEndpoint(), context.replica.GetShardId()),
      hosts_(context),
      reads_(context, leases_, hosts_),
      executor_(context, leases_, hosts_, space_),
      reaper_(context, hosts_),
      presence_(context, hosts_),
      sealed_run_(sealed_run),
      rechunker_(context, hosts_),
      audit_source_(context) {
  scope_.Spawn(StartTerm());
}

Task<> Leader::StartTerm() {
  const TimePoint start_time = GetTime() + kLeaderStartDelay;
  StartTermCommand command{.rule_version = RuleVersion::k3,
                           .data_loss_count = context_.replica.GetDataLossCount()};
  if (context_.IsLocal(kRootInode)) command.root_time = context_.environment.GetWallTime();
  Result<uint64_t> log_index = co_await context_.Propose(command);
  while (!log_index.ok()) {
    co_await SleepFor(kRetryDelay);
    log_index = co_await context_.Propose(command);
  }
  while (!(co_await LogMapLevels()).ok()) co_await SleepFor(kRetryDelay);
  scope_.Spawn(FollowMapLevels());
  co_await SleepUntil(start_time);
  leases_.EnableGrants(*log_index, context_.environment.GetWallTime().nanoseconds);
  is_started_ = true;
  started_.NotifyAll();
}

Task<Status> Leader::LogMapLevels() {
  const FeatureLevels levels = context_.router.GetShardMap()->GetLevels();
  if (context_.tables.levels().Includes(levels)) co_return Status();
  co_return (co_await context_.Propose(SetLevelsCommand{levels})).status();
}

Task<> Leader::FollowMapLevels() {
  while (!context_.tables.levels().Includes(kNewestLevels)) {
    co_await SleepFor(kLevelCheckInterval);
    std::ignore = co_await LogMapLevels();
  }
}

Task<Result<RegisterReply>> Leader::RegisterMount(RegisterCommand command) {
  const bool is_mount_storm = !ordinary_mounts_.ConsumeToken(GetTime());
  const bool is_new_journal = std::exchange(command.request.is_new_journal, {}).value_or(false);
  RegisterReply reply = HIVEFS_CO_TRY(co_await context_.Propose(command));
  reply.is_mount_storm = is_mount_storm;
  const MountId mount = command.request.mount;
  if (reply.is_outdated) {
    reply.has_unreachable_changes =
        !SelectJournalsWithChanges(context_.tables, {mount.journal}).empty();
  } else if (HasOtherJournal(context_.tables, command.caller.name, mount.journal)) {
    reply.has_active_journal = true;
    // An older journal only watches the other, whose own mount may be about to return.
    if (is_new_journal) {
      const ListOtherMountsRequest request{mount};
      const ListOtherMountsReply others = co_await CheckOtherJournals(
          context_, hosts_, command.caller.name, request, /*awaits_connection=*/false);
      reply.has_unreachable_changes = !others.unreachable_keys.empty();
    }
  }
  co_return reply;
}

// After this node's restart, a live mount needs time to connect again.
Task<Result<ListOtherMountsReply>> Leader::RecheckOtherJournals(std::string host_name,
                                                                ListOtherMountsRequest request) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  co_return co_await CheckOtherJournals(context_, hosts_, std::move(host_name), std::move(request),
                                        /*awaits_connection=*/true);
}

Task<Result<EmptyReply>> Leader::EvictJournal(JournalId journal) {
  for (bool is_complete = false; !is_complete;) {
    is_complete = HIVEFS_CO_TRY(co_await context_.Propose(EvictCommand{journal, std::monostate{}}));
  }
  co_return EmptyReply{};
}

Status Leader::AdmitCaller(const Identity& caller, JournalId journal) {
  if (!journal || caller.role == Role::kNode || caller.role == Role::kAdmin) return {};
  const JournalState& state = context_.tables.GetJournal(journal);
  if (journal == kProjectMount.journal ||
      (state.epoch != 0 && (state.is_node || state.host_name != caller.name))) {
    return MakeError(ErrorCode::kPermissionDenied, "journal {:x} belongs to host {:?}, not to {:?}",
                     journal, state.host_name, caller.name);
  }
  hosts_.MarkAlive(journal);
  return {};
}

}  // namespace hivefs::metadata
