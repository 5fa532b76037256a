#include "metadata/state/intent_table.h"

#include "metadata/state/commands.h"
#include "metadata/state/step_effects.h"

namespace hivefs::metadata {
namespace {

std::string MakeIntentKey(TransactionId transaction) {
  return MakeKey(kIntentTag, transaction.coordinator, transaction.number);
}

void ApplyIntent(Tables& tables, Intent intent) {
  // A mount that has ended between the two phases would never release a new inode.
  const JournalState& journal = tables.GetJournal(intent.mount.journal);
  if (journal.is_evicted || journal.epoch != intent.mount.epoch) {
    for (Step& step : intent.steps) {
      if (auto* create = std::get_if<CreateOperation>(&step)) create->acquire = false;
    }
  }
  QueueRepairs(tables, intent.steps);
  ApplySteps(tables, intent.mount.journal, intent.steps);
}

}  // namespace

void IntentTable::Reload() {
  intents_.clear();
  tables_.VisitPrefix<Intent>(MakeKey(kIntentTag),
                              [&](std::string_view /*key*/, const Intent& intent) {
                                intents_.emplace(intent.transaction, intent);
                              });
}

Status IntentTable::CheckConflicts(const Steps& steps) const {
  for (const auto& [transaction, intent] : intents_) {
    if (std::ranges::find_first_of(steps, intent.steps, AreConflicting) != steps.end()) {
      return MakeError(ErrorCode::kConflict, "transaction {} of shard {} is in progress",
                       transaction.number, transaction.coordinator);
    }
  }
  return {};
}

Status IntentTable::Check(JournalId journal, const Steps& steps) {
  HIVEFS_TRY(CheckConflicts(steps));
  return CheckSteps(tables_, journal, steps);
}

Status IntentTable::Add(TransactionId transaction, MountId mount, const Steps& steps) {
  if (intents_.contains(transaction)) return {};
  HIVEFS_TRY(Check(mount.journal, steps));
  for (const Step& step : steps) {
    // An eviction would remove the entry under the intent.
    const auto* entry = std::get_if<EntryStep>(&step);
    if (entry != nullptr && entry->expected_inode &&
        ResolveEntryName(tables_, {entry->directory, entry->name}).last_record) {
      return MakeError(ErrorCode::kConflict, "inode {} is incomplete", entry->expected_inode);
    }
  }
  Intent intent{transaction, mount, steps, ListCacheGroups(tables_, steps)};
  tables_.Put(MakeIntentKey(transaction), intent);
  intents_.emplace(transaction, std::move(intent));
  return {};
}

void IntentTable::Resolve(TransactionId transaction, Decision decision) {
  auto intent = intents_.extract(transaction);
  if (!intent) return;
  tables_.Delete(MakeIntentKey(transaction));
  if (decision == Decision::kCommit) ApplyIntent(tables_, std::move(intent.mapped()));
  resolved_.NotifyAll();
}

void IntentTable::AbortEarlierIntents(TransactionId end) {
  while (true) {
    const auto intent = intents_.lower_bound({end.coordinator, 0});
    if (intent == intents_.end() || intent->first >= end) return;
    Resolve(intent->first, Decision::kAbort);
  }
}

bool IntentTable::HasIntentInGroup(InodeId cache_group) const {
  return std::ranges::any_of(intents_, [&](const auto& intent) {
    return std::ranges::count(intent.second.cache_groups, cache_group) > 0;
  });
}

bool IntentTable::HasIntentOnInode(InodeId inode) const {
  return std::ranges::any_of(intents_, [&](const auto& intent) {
    return std::ranges::count(intent.second.steps, inode, GetSubject) > 0;
  });
}

bool IntentTable::HasIntentOfJournal(JournalId journal) const {
  return std::ranges::any_of(
      intents_, [&](const auto& intent) { return intent.second.mount.journal == journal; });
}

bool IntentTable::HasAbsentSubject(TransactionId transaction) const {
  const auto intent = intents_.find(transaction);
  return intent != intents_.end() &&
         std::ranges::any_of(intent->second.steps, [&](const Step& step) {
           return IsVisibleChange(step) && !tables_.ShareInode(GetSubject(step))->id;
         });
}

Task<> IntentTable::AwaitInode(InodeId inode) {
  return AwaitMatching([inode](const Step& step) {
    return GetSubject(step) == inode && !std::holds_alternative<RenameLockStep>(step);
  });
}

Task<> IntentTable::AwaitEntry(EntryName name) {
  return AwaitMatching([name = std::move(name)](const Step& step) {
    if (GetSubject(step) != name.directory) return false;
    const auto* entry = std::get_if<EntryStep>(&step);
    return entry != nullptr ? entry->name == name.name
                            : std::holds_alternative<CreateOperation>(step);
  });
}

Task<> IntentTable::AwaitLinks(InodeId inode) {
  return AwaitMatching([inode](const Step& step) {
    return GetSubject(step) == inode && std::holds_alternative<LinkStep>(step);
  });
}

Task<> IntentTable::AwaitCreation(InodeId inode) {
  return AwaitMatching([inode](const Step& step) {
    return GetSubject(step) == inode && std::holds_alternative<CreateOperation>(step);
  });
}

Task<> IntentTable::AwaitAllIntents() {
  return AwaitMatching([](const Step& /*step*/) { return true; });
}

Task<> IntentTable::AwaitMatching(std::function<bool(const Step&)> matches) {
  std::vector<TransactionId> transactions;
  for (const auto& [transaction, intent] : intents_) {
    if (std::ranges::any_of(intent.steps, std::ref(matches))) transactions.push_back(transaction);
  }
  for (const TransactionId transaction : transactions) {
    while (intents_.contains(transaction)) co_await resolved_.Wait();
  }
}

}  // namespace hivefs::metadata
