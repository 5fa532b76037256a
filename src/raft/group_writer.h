#pragma once

#include <deque>
#include <functional>

#include "raft/replica_stores.h"
#include "raft/services.h"

namespace hivefs {

// Makes the writes of one core durable, in order. A write reaches the shared log only after its
// attachments are durable, so that a recovered entry never lacks them.
class RaftGroupWriter {
 public:
  // `on_durable` runs after each RaftCore::CompleteWrite and DiscardEntries.
  RaftGroupWriter(const RaftServices& services, ShardId shard, RaftCore& core,
                  RaftReplicaStores& stores, RaftDurableState state,
                  std::function<void()> on_durable);

  void SubmitWrite(RaftWrite write, StateMachine& state_machine);
  // While paused, no write reaches the shared log.
  void SetPaused(bool is_paused);
  // Stores the result of RaftCore::InstallSnapshot together with the stores' batch.
  void SubmitSnapshotWrite(RaftWrite write);
  // Adds to the stores' batch the effect of all records that were given to the shared log.
  void PutCheckpoint();
  // Drops the applied entries that a checkpoint need not hold.
  void TrimState();
  bool HasFailedAttachment() const { return failed_attachment_count_ > 0; }
  // Must precede the destruction of the state machine.
  void CancelWrites() { scope_.CancelAll(); }

 private:
  struct QueuedWrite {
    RaftWrite write;
    size_t pending_attachment_count = 0;
  };

  Task<> PersistAttachment(StateMachine& state_machine, uint64_t serial, uint64_t index,
                           RaftEntry entry);
  Task<> FlushCheckpoint();
  void AppendReadyWrites();
  Task<> CompleteWrite(uint64_t serial, Future<> durable);

  const RaftServices& services_;
  const ShardId shard_;
  RaftCore& core_;
  RaftReplicaStores& stores_;
  RaftDurableState state_;  // Without the writes in `queue_`.
  // The write serial and base index of the last checkpoint.
  std::optional<std::pair<uint64_t, uint64_t>> checkpoint_version_;
  const std::function<void()> on_durable_;
  std::deque<QueuedWrite> queue_;
  // Recovery ignores a record whose preceding checkpoint was lost, so records wait for these.
  int unflushed_checkpoint_count_ = 0;
  int failed_attachment_count_ = 0;  // Those that PersistAttachment is retrying.
  bool is_paused_ = false;
  TaskScope scope_;
};

}  // namespace hivefs
