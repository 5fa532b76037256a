#include "metadata/state/commands.h"

namespace hivefs::metadata {

bool HasJournalRows(Tables& tables, char tag, JournalId journal) {
  const std::string prefix = MakeKey(tag, journal);
  return !tables.ListKeys(prefix, GetPrefixEnd(prefix), 1).empty();
}

bool CanDepart(Tables& tables, const IntentTable& intents, JournalId journal) {
  return !intents.HasIntentOfJournal(journal) && !tables.GetJournal(journal).awaits_salvage &&
         std::ranges::none_of(std::array{kOwnerTag, kPrepareTag, kLockHolderTag},
                              [&](char tag) { return HasJournalRows(tables, tag, journal); });
}

Result<EmptyReply> ApplyCommand(ShardState& state, const SetPresenceCommand& command) {
  const JournalId id = command.mount.journal;
  JournalState journal = state.tables.GetJournal(id);
  if (!journal.is_evicted) HIVEFS_TRY(CheckMount(state.tables, command.mount));
  if (command.presence != JournalPresence::kPresent &&
      !CanDepart(state.tables, state.intents, id)) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "journal {:x} has an ownership, a Prepare, a lock or an intent", id);
  }
  state.tables.PutJournal(id, std::move(journal), command.presence);
  return EmptyReply{};
}

}  // namespace hivefs::metadata
