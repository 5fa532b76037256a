#include "metadata/state/commands.h"
#include "metadata/state/step_effects.h"

namespace hivefs::metadata {
namespace {

// kConflict if the request already has an outcome.
Status CheckUnanswered(Tables& tables, const RequestKey& request) {
  if (HIVEFS_TRY(FindOutcome(tables, request)).has_value()) {
    return MakeError(ErrorCode::kConflict, "request {} has an outcome", request.request_id);
  }
  return {};
}

void StoreOutcome(Tables& tables, const RequestKey& request, const Outcome& outcome) {
  const JournalId id = request.mount.journal;
  JournalState journal = tables.GetJournal(id);
  journal.first_unanswered_id = std::max(journal.first_unanswered_id, request.first_unanswered_id);
  std::erase_if(journal.outcome_ids, [&](uint64_t request_id) {
    if (request_id >= journal.first_unanswered_id) return false;
    tables.Delete(MakeKey(kOutcomeTag, id, request_id));
    return true;
  });
  journal.outcome_ids.push_back(request.request_id);
  tables.Insert(MakeKey(kOutcomeTag, id, request.request_id), outcome);
  tables.PutJournal(id, std::move(journal));
}

Status CommitUnprepared(ShardState& state, const MountId& mount,
                        const UnpreparedRecords& unprepared) {
  if (unprepared.records.empty()) return {};
  if (unprepared.gc_epoch != state.tables.GetOpenEpoch()) {
    return MakeError(ErrorCode::kFailedPrecondition, "GC epoch {} is sealed", unprepared.gc_epoch);
  }
  return ApplyCommand(state, CommitRequest{mount, unprepared.records}).status();
}

FinishedTransactions ReadFinished(Tables& tables, ShardId coordinator) {
  return tables.Find<FinishedTransactions>(MakeKey(kFinishedTag, coordinator))
      .value_or(FinishedTransactions{});
}

bool IsFinished(const FinishedTransactions& finished, uint64_t number) {
  return number < finished.first_active_number ||
         std::ranges::count(finished.later_numbers, number) > 0;
}

}  // namespace

Result<std::optional<Outcome>> FindOutcome(Tables& tables, const RequestKey& request) {
  HIVEFS_TRY(CheckMount(tables, request.mount));
  const JournalState& journal = tables.GetJournal(request.mount.journal);
  if (request.request_id < std::max(journal.first_unanswered_id, request.first_unanswered_id)) {
    return MakeError(ErrorCode::kFailedPrecondition, "request {} was already answered",
                     request.request_id);
  }
  if (std::ranges::count(journal.outcome_ids, request.request_id) == 0) return std::nullopt;
  return tables.Find<Outcome>(MakeKey(kOutcomeTag, request.mount.journal, request.request_id));
}

Result<EmptyReply> ApplyCommand(ShardState& state, const ExecuteCommand& command) {
  const JournalId journal = command.request.mount.journal;
  HIVEFS_TRY(CheckUnanswered(state.tables, command.request));
  HIVEFS_TRY(CommitUnprepared(state, command.request.mount, command.unprepared));
  HIVEFS_TRY(state.intents.Check(journal, command.steps));
  Outcome outcome = command.outcome;
  outcome.reply.first_serial = ApplySteps(state.tables, journal, command.steps);
  StoreOutcome(state.tables, command.request, outcome);
  return EmptyReply{};
}

Result<uint64_t> ApplyCommand(ShardState& state, const BeginCommand& command) {
  const RequestKey& request = command.transaction.request;
  uint64_t number = state.tables.log_index();
  if (state.tables.has_rules(RuleVersion::k3))
    number += GetFirstTransactionNumber(state.tables.data_loss_count());
  HIVEFS_TRY(CheckUnanswered(state.tables, request));
  HIVEFS_TRY(state.intents.Add({command.coordinator, number}, request.mount, command.steps));
  state.tables.Put(MakeKey(kTransactionTag, number), command.transaction);
  return number;
}

Result<Transaction> ApplyCommand(ShardState& state, const DecideCommand& command) {
  const std::string key = MakeKey(kTransactionTag, command.transaction.number);
  std::optional<Transaction> transaction = state.tables.Find<Transaction>(key);
  if (!transaction) {
    return MakeError(ErrorCode::kConflict, "transaction {} has ended", command.transaction.number);
  }
  if (transaction->decision != Decision::kUndecided) return *transaction;
  const bool commits = command.decision == Decision::kCommit &&
                       !state.intents.HasAbsentSubject(command.transaction) &&
                       CheckUnanswered(state.tables, transaction->request).ok();
  transaction->decision = commits ? Decision::kCommit : Decision::kAbort;
  state.intents.Resolve(command.transaction, transaction->decision);
  if (commits) {
    StoreOutcome(state.tables, transaction->request, transaction->outcome);
    state.tables.versions().ViolateCut(CutPhase::kDraining);
    state.tables.versions().ViolateCut(CutPhase::kHolding);
  }
  state.tables.Put(key, *transaction);
  return *transaction;
}

Result<EmptyReply> ApplyCommand(ShardState& state, const EndCommand& command) {
  state.tables.Delete(MakeKey(kTransactionTag, command.number));
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const VoteRequest& command) {
  const auto [coordinator, number] = command.transaction;
  if (IsFinished(ReadFinished(state.tables, coordinator), number)) {
    return MakeError(ErrorCode::kConflict, "transaction {} has ended", number);
  }
  const JournalState& journal = state.tables.GetJournal(command.mount.journal);
  if (!journal.is_evicted && journal.epoch < command.mount.epoch) {
    return MakeError(ErrorCode::kConflict, "journal {:x} is still registering",
                     command.mount.journal);
  }
  HIVEFS_TRY(CheckMount(state.tables, command.mount));
  HIVEFS_TRY(state.intents.Add(command.transaction, command.mount, command.steps));
  // The intent may grant an ownership, which an operator must be able to see.
  if (const JournalState& current = state.tables.GetJournal(command.mount.journal);
      current.presence != JournalPresence::kPresent) {
    state.tables.PutJournal(command.mount.journal, current);
  }
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const ResolveRequest& command) {
  const auto [coordinator, number] = command.transaction;
  FinishedTransactions finished = ReadFinished(state.tables, coordinator);
  if (IsFinished(finished, number)) return EmptyReply{};
  state.intents.Resolve(command.transaction, command.decision);
  // A coordinator ends a transaction without its participants only if it has lost the record.
  if (state.tables.has_rules(RuleVersion::k3))
    state.intents.AbortEarlierIntents({coordinator, command.first_active_number});
  finished.first_active_number =
      std::max(finished.first_active_number, command.first_active_number);
  finished.later_numbers.push_back(number);
  std::erase_if(finished.later_numbers,
                [&](uint64_t later) { return later < finished.first_active_number; });
  state.tables.Put(MakeKey(kFinishedTag, coordinator), finished);
  return EmptyReply{};
}

Result<uint64_t> ApplyCommand(ShardState& state, const AllocateSerialsRequest& command) {
  return state.tables.AllocateSerials(command.count);
}

}  // namespace hivefs::metadata
