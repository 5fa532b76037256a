#include "metadata/leader/leader.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kRetryDelay = 20ms;

bool MayHoldChanges(Tables& tables, JournalId id) {
  return tables.GetJournal(id).awaits_salvage || !tables.ListInodes(MakeKey(kOwnerTag, id)).empty();
}

// The journals of `host_name`, except for `ignored`, that may hold uncommitted changes.
std::vector<JournalId> ListUndrainedJournals(Tables& tables, const std::string& host_name,
                                             JournalId ignored) {
  std::vector<JournalId> ids;
  for (const auto& [id, journal] : tables.ListHostJournals()) {
    if (journal.host_name == host_name && id != ignored && MayHoldChanges(tables, id))
      ids.push_back(id);
  }
  return ids;
}

Task<OtherJournalState> CheckOtherJournals(const ShardContext& context, HostCaller& hosts,
                                           std::string host_name, JournalId ignored,
                                           bool awaits_connection) {
  const std::set<JournalId> connected = context.router.GetEndpoint().ListConnectedJournals();
  OtherJournalState state = OtherJournalState::kDrained;
  for (const JournalId id : ListUndrainedJournals(context.tables, host_name, ignored)) {
    if (!awaits_connection && !connected.contains(id)) co_return OtherJournalState::kUnreachable;
    if (!co_await hosts.Call(id, PingHostRequest{}, kOwnerSilenceTimeout))
      co_return OtherJournalState::kUnreachable;
    state = OtherJournalState::kActive;
  }
  co_return state;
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
  co_await SleepUntil(start_time);
  leases_.EnableGrants(*log_index, context_.environment.GetWallTime().nanoseconds);
  is_started_ = true;
  started_.NotifyAll();
}

Task<Result<RegisterReply>> Leader::RegisterMount(RegisterCommand command) {
  const bool is_mount_storm = !ordinary_mounts_.ConsumeToken(GetTime());
  const bool is_new_journal = std::exchange(command.request.is_new_journal, {}).value_or(false);
  RegisterReply reply = HIVEFS_CO_TRY(co_await context_.Propose(command));
  reply.is_mount_storm = is_mount_storm;
  const MountId mount = command.request.mount;
  if (reply.is_outdated) {
    reply.has_unreachable_changes = MayHoldChanges(context_.tables, mount.journal);
  } else if (is_new_journal) {
    const OtherJournalState state = co_await CheckOtherJournals(
        context_, hosts_, command.caller.name, mount.journal, /*awaits_connection=*/false);
    reply.has_unreachable_changes = state == OtherJournalState::kUnreachable;
    if (state == OtherJournalState::kActive) reply.has_active_journal = true;
  } else if (!ListUndrainedJournals(context_.tables, command.caller.name, mount.journal).empty()) {
    // An older journal only watches the other, whose own mount may be about to return.
    reply.has_active_journal = true;
  }
  co_return reply;
}

// After this node's restart, a live mount needs time to connect again.
Task<Result<OtherJournalState>> Leader::RecheckOtherJournals(std::string host_name,
                                                             JournalId ignored) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  co_return co_await CheckOtherJournals(context_, hosts_, std::move(host_name), ignored,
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
  if (state.epoch != 0 && (state.is_node || state.host_name != caller.name)) {
    return MakeError(ErrorCode::kPermissionDenied, "journal {:x} belongs to host {:?}, not to {:?}",
                     journal, state.host_name, caller.name);
  }
  hosts_.MarkAlive(journal);
  return {};
}

}  // namespace hivefs::metadata
