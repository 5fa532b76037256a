#include "metadata/leader/presence_monitor.h"

#include "metadata/leader/reaper.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kInterval = 10s;

}  // namespace

PresenceMonitor::PresenceMonitor(const ShardContext& context, HostCaller& hosts)
    : context_(context), hosts_(hosts) {
  scope_.Spawn(RunPeriodically());
}

Task<Result<EmptyReply>> PresenceMonitor::Handle(UnregisterRequest request) {
  return SetPresence({request.mount, JournalPresence::kUnmounted});
}

Task<Result<EmptyReply>> PresenceMonitor::Handle(ForgetJournalRequest request) {
  HIVEFS_CO_TRY(co_await context_.Propose(request));
  // After a failure the journal departs by the timeout.
  std::ignore = co_await SetPresence({{request.journal}, JournalPresence::kUnmounted});
  co_return EmptyReply{};
}

Task<> PresenceMonitor::RunPeriodically() {
  while (true) {
    co_await SleepFor(kInterval);
    // The next pass repeats a command that fails.
    for (const SetPresenceCommand& command : DetectChanges()) {
      std::ignore = co_await SetPresence(command);
    }
  }
}

std::vector<SetPresenceCommand> PresenceMonitor::DetectChanges() {
  std::vector<SetPresenceCommand> commands;
  const std::set<JournalId> connected = context_.router.GetEndpoint().ListConnectedJournals();
  for (const JournalId id : connected) {
    const JournalState& journal = context_.tables.GetJournal(id);
    if (journal.presence == JournalPresence::kDisconnected) {
      commands.push_back({{id, journal.epoch}, JournalPresence::kPresent});
    }
  }
  auto earlier_times = std::exchange(disconnection_times_, {});
  for (const auto& [id, journal] : context_.tables.ListHostJournals()) {
    if (connected.contains(id)) continue;
    const TimePoint time = earlier_times.try_emplace(id, GetTime()).first->second;
    disconnection_times_[id] = time;
    if (GetTime() >= time + kSilentHolderTimeout &&
        CanDepart(context_.tables, context_.intents, id)) {
      commands.push_back({{id, journal.epoch}, JournalPresence::kDisconnected});
    }
  }
  return commands;
}

Task<Result<EmptyReply>> PresenceMonitor::SetPresence(SetPresenceCommand command) {
  HIVEFS_CO_TRY(co_await context_.Propose(command));
  hosts_.ForgetHost(command.mount.journal);
  co_return EmptyReply{};
}

}  // namespace hivefs::metadata
