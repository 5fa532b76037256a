#pragma once

#include <map>

#include "client/push/shard_pipeline.h"

namespace hivefs {

inline constexpr Duration kFullPoolStallTimeout = 5s;

// The push path of one MountId: a pipeline for each metadata shard, and the admission of changes to
// them. After its first error it accepts no change, and all waits for the hive end.
class PushSession : public std::enable_shared_from_this<PushSession> {
 public:
  // Without `on_refusal`, a record that cannot commit is an error of the session.
  PushSession(Environment& environment, ShardRouter& router, Journal& journal, MountId mount,
              uint64_t memory_bytes, const RefusalHandler& on_refusal = nullptr);

  MountId mount() const { return mount_; }
  FailureLatch& failure() { return failure_; }
  RecordBacklog& backlog() { return backlog_; }
  WriteThrottle& throttle() { return backlog_.throttle(); }
  ChunkPusher& pusher() { return pusher_; }
  std::map<ShardId, ShardPipeline>& shards() { return shards_; }
  ShardPipeline& GetShard(InodeId inode);

  // Requires that no shard has started to register.
  void SetMountId(MountId mount) { mount_ = mount; }
  // Ends the failed session's use of the journal, and returns its uncommitted records.
  RecordsByShard Stop();

  // Waits until the throttle admits a write to a file of `shard` that has this backlog and the
  // journal has space for its `byte_count` bytes, or until `is_exempt`, if set, returns true.
  // A full pool ends the wait at once, except that of a writeback, which fails as in
  // CheckJournalCanDrain.
  Task<Status> WaitForWriteCapacity(const ShardPipeline& shard, const uint64_t& file_backlog_bytes,
                                    uint64_t byte_count, std::function<bool()> is_exempt = nullptr,
                                    bool is_writeback = false);
  // Waits for journal space, and until the uncommitted records fit in memory.
  Task<Result<JournalReservation>> ReserveJournalSpace(uint64_t byte_count);
  bool IsPoolFull() { return pusher_.uploader().IsPoolFull(); }
  // Fails with ENOSPC if a full pool has stopped the commits that would free journal space.
  Status CheckJournalCanDrain();
  // True if the next commit of `shard` needs a metadata or chunk shard that is unavailable.
  bool IsBlocked(const ShardPipeline& shard) const;

 private:
  void HandleFailure();
  bool AdmitsWrite(const ShardPipeline& shard, uint64_t file_backlog_bytes);
  void LimitPrepareDelays();
  Task<> MonitorProgress();

  ShardRouter& router_;
  Journal& journal_;
  MountId mount_;
  FailureLatch failure_;
  RecordBacklog backlog_;
  ShardMonitor monitor_;
  ChunkPusher pusher_;
  std::map<ShardId, ShardPipeline> shards_;
  bool is_monitoring_ = false;
  TaskScope scope_;
};

}  // namespace hivefs
