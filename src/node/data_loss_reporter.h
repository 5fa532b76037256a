#pragma once

#include "async/notifier.h"
#include "async/task_scope.h"
#include "control/node_requests.h"
#include "io/key_value_store.h"
#include "node/restore_detector.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Tells the control group that the operator has accepted a loss of data, so that GC recounts. That
// group or some shard is often unavailable then, so the node stores the fact until the recount
// ends. It then audits the pool, again and again, until no file is damaged.
class DataLossReporter {
 public:
  DataLossReporter(KeyValueStore& store, ShardRouter& router);

  // Only an accepted loss causes a recount.
  Task<Status> RecordLoss(bool is_accepted);
  // If `self` is being removed, makes one attempt to record its unresolved loss on another node.
  Task<> TransferLossIfRemoving(NodeId self);
  // Starts the audits, but no recount, if this node's restore turns out to be that of a majority.
  void WatchRestore(const RestoreDetector& detector, RaftHost& raft);
  AcceptedLossState state() const { return state_; }

 private:
  Task<> ResolveLosses();
  Task<> RequestRecount();
  Task<> AuditDamage();

  KeyValueStore& store_;
  ShardRouter& router_;
  AcceptedLossState state_ = AcceptedLossState::kNone;
  uint64_t accepted_loss_count_ = 0;
  std::optional<uint64_t> transferred_loss_count_;
  Notifier loss_accepted_;
  TaskScope tasks_;
};

}  // namespace hivefs
