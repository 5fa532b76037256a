#include "metadata/leader/leader.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kRetryDelay = 20ms;

bool MayHoldChanges(Tables& tables, JournalId id) {
  return tables.GetJournal(id).awaits_salvage || !tables.ListInodes(MakeKey(kOwnerTag, id)).empty();
}

bool HasOfflineWriter(const ShardContext& context, const std::string& host_name,
                      JournalId ignored) {
  const std::set<JournalId> connected = context.router.GetEndpoint().ListConnectedJournals();
  return std::ranges::any_of(context.tables.ListHostJournals(), [&](const auto& entry) {
    const auto& [id, journal] = entry;
    return journal.host_name == host_name && id != ignored && !connected.contains(id) &&
           MayHoldChanges(context.tables, id);
  });
}

}  // namespace

Leader::Leader(const ShardContext& context)
    : context_(context),
      leases_(context.router.GetEndpoint(), context.replica.GetShardId()),
      hosts_(context),
      reads_(context, leases_, hosts_),
      executor_(context, leases_, hosts_),
      reaper_(context, hosts_),
      presence_(context, hosts_),
      sealed_run_(context),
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
  leases_.EnableGrants(*log_index);
  is_started_ = true;
  started_.NotifyAll();
}

Task<Result<RegisterReply>> Leader::RegisterMount(RegisterCommand command) {
  const bool is_mount_storm = !ordinary_mounts_.ConsumeToken(GetTime());
  RegisterReply reply = HIVEFS_CO_TRY(co_await context_.Propose(command));
  reply.is_mount_storm = is_mount_storm;
  const MountId mount = command.request.mount;
  if (reply.is_outdated) {
    reply.has_unreachable_changes = MayHoldChanges(context_.tables, mount.journal);
  } else if (mount.epoch == 1 && !command.request.exported_journal) {
    reply.has_unreachable_changes = HasOfflineWriter(context_, command.caller.name, mount.journal);
  }
  co_return reply;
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
