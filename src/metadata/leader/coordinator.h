#pragma once

#include <map>
#include <set>

#include "async/task_scope.h"
#include "metadata/leader/shard_context.h"

namespace hivefs::metadata {

// Runs two-phase commit for the operations that span shards. No phase waits for a conflicting
// transaction, so there is no deadlock: the later one aborts with kConflict.
class Coordinator {
 public:
  // Aborts the undecided transactions of earlier leaders, and completes the decided ones.
  explicit Coordinator(const ShardContext& context);

  // Commits or aborts the transaction that `begin` starts. On success its outcome is stored.
  // `directory_move`, if not null, is checked for a cycle before the decision.
  Task<Status> RunTransaction(BeginCommand begin, const std::map<ShardId, Steps>& remote_steps,
                              const RenameOperation* directory_move);
  // Fails unless the shards of the directories that `move` changes, and of their
  // ancestors, answer. A transaction that waited for one of them would hold the pool's only rename
  // lock.
  Task<Status> ProbeDirectoryMove(const RenameOperation& move, ExecuteReply reply);
  // True while a participant may lack a commit decision that this shard has applied.
  bool HasUndeliveredCommit() const;

 private:
  Task<Result<InodeId>> ReadParent(InodeId directory);
  // Returns the decision in force, and delivers it in the background.
  Task<Decision> Decide(uint64_t number, Decision decision);
  // Ends the intents of transactions whose records an accepted data loss has removed.
  Task<> AbortLostTransactions();
  Task<> SendResolution(ShardId participant, ResolveRequest request);
  Task<> DeliverDecision(uint64_t number, Transaction transaction);

  const ShardContext& context_;
  // Includes every transaction that a participant may have heard of, until all have the decision.
  std::set<uint64_t> active_numbers_;
  TaskScope scope_;
};

}  // namespace hivefs::metadata
