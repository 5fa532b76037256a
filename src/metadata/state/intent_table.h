#pragma once

#include <functional>
#include <map>

#include "async/notifier.h"
#include "metadata/state/planner.h"
#include "metadata/state/tables.h"

namespace hivefs::metadata {

// The durable intents of unfinished transactions, mirrored in memory.
class IntentTable {
 public:
  explicit IntentTable(Tables& tables) : tables_(tables) { Reload(); }

  void Reload();

  // kConflict if one of `steps` conflicts with an intent.
  Status CheckConflicts(const Steps& steps) const;
  // Checks `steps` against the intents and then against the state.
  Status Check(JournalId journal, const Steps& steps);
  // Checks and stores `steps`. Has no effect if the transaction already has an intent.
  Status Add(TransactionId transaction, MountId mount, const Steps& steps);
  // Removes the transaction's intent, if any, and applies its steps on kCommit.
  void Resolve(TransactionId transaction, Decision decision);
  // Aborts the intents of the coordinator of `end` that have lower numbers.
  void AbortEarlierIntents(TransactionId end);

  bool HasIntentInGroup(InodeId cache_group) const;
  bool HasIntentOnInode(InodeId inode) const;
  bool HasIntentOfJournal(JournalId journal) const;
  // True if an inode that the transaction's intent changes was reaped, as RuleVersion::k1 allowed.
  bool HasAbsentSubject(TransactionId transaction) const;

  // These wait for the present intents that change the object, since their transactions may
  // already be visible on another shard. Later intents are concurrent with the caller.
  Task<> AwaitInode(InodeId inode);
  Task<> AwaitEntry(EntryName name);
  Task<> AwaitLinks(InodeId inode);
  Task<> AwaitCreation(InodeId inode);
  Task<> AwaitAllIntents();

 private:
  Task<> AwaitMatching(std::function<bool(const Step&)> matches);

  Tables& tables_;
  std::map<TransactionId, Intent> intents_;
  Notifier resolved_;
};

}  // namespace hivefs::metadata
