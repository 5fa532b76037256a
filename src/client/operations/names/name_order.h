#pragma once

#include <map>

#include "async/task_scope.h"
#include "client/push/record_pipeline.h"
#include "client/push/shard_pipeline.h"

namespace hivefs {

// A change of names is deferred if it returns before other hosts can see it without this one: every
// record that changes a name, and every request that adds a hidden entry. If this host fails, no
// later change of names may be visible without it. For example, a manifest must not name a hidden
// file. NameChange, through which all changes of names pass, registers them and waits for them.
//
// A shard commits a host's records in order. So a later record on that shard needs no wait, and
// neither does an entry that stays hidden until a later record. Any other change waits.
class NameOrder {
 public:
  // Whether the waiting change belongs to work that gains from deferring, or may be unrelated.
  enum class Waiter : uint8_t { kDeferring, kOther };

  NameOrder(ShardRouter& router, RecordPipeline& pipeline) : router_(router), pipeline_(pipeline) {}

  // Adds the deferred changes of earlier mounts.
  void AdoptInheritedChanges();
  // Waits for the registration with each shard for which an earlier mount has left records.
  Task<> WaitUntilInheritedChangesAreKnown();

  // False for some time after a kOther has waited, so that most such changes need no wait.
  bool MayDefer() const { return GetTime() >= next_deferral_time_ && !pipeline_.IsPoolFull(); }
  // A change on `shard` becomes visible when the record `sequence` commits.
  void RecordDeferredChange(ShardId shard, Sequence sequence);
  // Like RecordDeferredChange, for an entry that the hive hides until `sequence` commits.
  void RecordHiddenEntry(ShardId shard, Sequence sequence);
  // The uncommitted records of `inode` are deferred changes.
  void RecordDeferredChanges(InodeId inode);
  // Returns the last uncommitted record of a deferred change on `shard`, or {0, 0}.
  Sequence GetAwaitedRecord(ShardId shard);
  // Waits until the deferred changes so far are visible, except for those on `ordered_shard`.
  // Fails as RecordPipeline::AwaitUnlessOutOfSpace does.
  Task<Status> WaitForDeferredChanges(std::optional<ShardId> ordered_shard, Waiter waiter);
  // WaitForDeferredChanges for a record on `shard`. Programs that append records on different
  // shards would otherwise alternate, with one commit for each record. So each gets a time slice.
  Task<Status> WaitForTimeSlice(ShardId shard, Waiter waiter);
  // Call it directly after WaitForDeferredChanges. Any deferred change is then one of a concurrent
  // program, whose shard a new directory should share, so that the two need no time slices.
  // `concurrent_directory` is 0, or such a program's directory that may have no records yet.
  // Returns the value of CreateOperation::inode for the new directory.
  InodeId ProposeDirectorySlot(InodeId concurrent_directory);

 private:
  struct DeferredChanges {
    Sequence last_record;
    size_t hidden_entry_count = 0;
  };

  ShardPipeline& GetShard(ShardId id) const;
  void RemoveVisibleChanges();
  bool HasDeferredChangesOutside(ShardId shard);

  ShardRouter& router_;
  RecordPipeline& pipeline_;
  MountId mount_;  // Of `deferred_changes_`.
  std::map<ShardId, DeferredChanges> deferred_changes_;
  TimePoint next_deferral_time_;
  ShardId time_slice_shard_;
  TimePoint time_slice_end_;
  bool is_switching_shard_ = false;  // A record is waiting for the next time slice.
  Notifier shard_switched_;
  size_t concurrent_directory_count_ = 0;  // See ProposeDirectorySlot.
  size_t unregistered_shard_count_ = 0;
  Notifier registered_;
  TaskScope scope_;
};

}  // namespace hivefs
