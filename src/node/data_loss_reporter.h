#pragma once

#include "async/notifier.h"
#include "async/task_scope.h"
#include "control/node_requests.h"
#include "io/key_value_store.h"
#include "node/restore_detector.h"
#include "rpc/shard_router.h"

namespace hivefs {

// See DamageAudit.
Task<Result<AcceptedLossState>> AuditDamage(ShardRouter& router);

// Tells the control group of a loss of data. That group is often unavailable then, so the node
// stores the fact until the group has committed it.
class DataLossReporter {
 public:
  DataLossReporter(KeyValueStore& store, ShardRouter& router);

  // Only an accepted loss causes a recount.
  Task<Status> RecordLoss(bool is_accepted);
  // Accepts a loss for which no replica waits: that of the later nodes of a restore, or of entries
  // that GC misses. Once this process has accepted a loss, only an error of GC justifies another.
  Task<Status> AcceptUndetectedLoss();
  // Starts the audits, but no recount, if this node's restore turns out to be that of a majority.
  void WatchRestore(const RestoreDetector& detector, RaftHost& raft);
  AcceptedLossState state() const { return state_; }

 private:
  Task<> ReportLosses();

  KeyValueStore& store_;
  ShardRouter& router_;
  AcceptedLossState state_ = AcceptedLossState::kNone;
  uint64_t accepted_loss_count_ = 0;
  bool has_accepted_loss_ = false;
  Notifier loss_accepted_;
  TaskScope tasks_;
};

}  // namespace hivefs
