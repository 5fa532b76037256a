#pragma once

#include "async/notifier.h"
#include "async/task_scope.h"
#include "io/key_value_store.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Tells the control group that the operator has accepted a loss of data, so that GC recounts. That
// group or some shard is often unavailable then, so the node stores the fact until the recount
// ends.
class DataLossReporter {
 public:
  DataLossReporter(KeyValueStore& store, ShardRouter& router);

  Task<Status> RecordAcceptedLoss();

 private:
  Task<> RequestRecounts();

  KeyValueStore& store_;
  ShardRouter& router_;
  uint64_t accepted_loss_count_ = 0;
  Notifier loss_accepted_;
  TaskScope tasks_;
};

}  // namespace hivefs
