#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "async/notifier.h"
#include "client/push/chunk_pusher.h"
#include "client/push/shard_pipeline.h"
#include "client/push/write_throttle.h"

namespace hivefs {

inline constexpr Duration kFullPoolStallTimeout = 5s;

// The parts of the push path of one mount, and the resources that its shards share.
struct PushComponents {
  PushComponents(Environment& environment, ShardRouter& router, std::shared_ptr<Journal> journal,
                 MountId mount, uint64_t memory_bytes);

  ShardPipeline& GetShard(InodeId inode);
  // Ends all waits for the hive and refuses further changes. The first error stays.
  void SetFailure(const Status& error);
  // Returns the result of `task`, or cancels it and returns the failure.
  template <typename T>
  Task<Result<T>> AwaitUnlessFailed(Task<Result<T>> task) {
    const Promise<Result<T>> outcome;
    TaskScope waits;
    waits.Spawn([&]() -> Task<> { outcome.SetValue(co_await task); });
    waits.Spawn([&]() -> Task<> {
      if (failure.ok()) co_await failed_.Wait();
      outcome.SetValue(failure);
    });
    co_return co_await outcome.GetFuture();
  }

  // Waits until `throttle` admits a write to a file with this backlog.
  Task<Status> WaitForWriteCapacity(const uint64_t& file_backlog_bytes);
  // Waits for journal space, and until the uncommitted records fit in memory.
  Task<Result<JournalReservation>> ReserveJournalSpace(uint64_t byte_count);
  // Fails with ENOSPC if a full pool has stopped the commits that would free journal space.
  Status CheckJournalCanDrain() const;
  // Awaits a journal sync. It also fails if the synced records can no longer be committed.
  Task<Status> CheckSync(Task<Status> sync);

  // Holds the journal space and accounts for the memory of an uncommitted record.
  void RetainRecord(const PendingRecord& record);
  void ReleaseRecord(const PendingRecord& record);
  void ReleaseJournalSpace();

  Environment& environment;
  ShardRouter& router;
  const std::shared_ptr<Journal> journal;
  const MountId mount;
  Status failure;
  WriteThrottle throttle;
  Notifier capacity_changed;
  ChunkUploader uploader;
  ChunkPusher pusher;
  std::map<ShardId, ShardPipeline> shards;

 private:
  void LimitPrepareDelays();
  Task<> MonitorProgress();

  const uint64_t max_record_memory_bytes_;
  uint64_t record_memory_bytes_ = 0;
  absl::btree_multiset<uint64_t> record_positions_;
  bool is_monitoring_ = false;
  Notifier failed_;
  TaskScope scope_;
};

}  // namespace hivefs
