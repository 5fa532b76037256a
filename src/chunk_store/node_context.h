#pragma once

#include <algorithm>
#include <atomic>

#include "async/wait.h"
#include "base/mutex.h"
#include "chunk_store/chunk_store.h"
#include "chunk_store/coding/member_delays.h"
#include "chunk_store/container_writer.h"
#include "chunk_store/read_cache.h"
#include "chunk_store/repair_order.h"
#include "chunk_store/repair_space.h"
#include "chunk_store/repair_window.h"
#include "chunk_store/space_monitor.h"
#include "chunk_store/table/run_directory.h"
#include "chunk_store/transfer_credits.h"
#include "chunk_store/upload_rate_limiter.h"

namespace hivefs {

// Limits the byte rate of one kind of background work over all shards. Thread-safe.
class BackgroundRateLimiter {
 public:
  explicit BackgroundRateLimiter(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Counts finished work, and returns the time at which the caller may continue.
  TimePoint ChargeBytes(uint64_t byte_count) {
    const MutexLock lock(mutex_);
    next_time_ = std::max(next_time_, GetTime() - kBurstDuration) +
                 Duration(byte_count * Duration(1s).count() / bytes_per_second_);
    return next_time_;
  }

 private:
  static constexpr Duration kBurstDuration = 100ms;

  const uint64_t bytes_per_second_;
  Mutex mutex_;
  TimePoint next_time_ ABSL_GUARDED_BY(mutex_);
};

// What the chunk shard replicas of one node share. Created on the main loop, usable from any.
class ChunkNodeContext {
 public:
  ChunkNodeContext(Environment& node_environment, ShardRouter& node_router,
                   NodeStatusCache& statuses, ChunkStoreOptions node_options)
      : environment(node_environment),
        router(node_router),
        node_statuses(statuses),
        options(std::move(node_options)) {}

  void AddToCounter(uint64_t ChunkStoreCounters::* counter, uint64_t amount) {
    const MutexLock lock(counters_mutex_);
    counters_.*counter += amount;
  }
  std::array<ContainerWriterSet*, 3> ListWriterSets() {
    return {&ingest_writers, &background_writers, &surplus_writers};
  }
  ChunkStoreCounters GetCounters() {
    const MutexLock lock(counters_mutex_);
    return counters_;
  }

  Environment& environment;
  ShardRouter& router;
  NodeStatusCache& node_statuses;
  const ChunkStoreOptions options;
  ContainerTable containers{environment.GetDisk(), options.directories, options.capacity_bytes};
  const std::shared_ptr<TemporarySpace> temporary_space =
      std::make_shared<TemporarySpace>(environment.GetDisk(), options.index_directory);
  RunDirectory runs{temporary_space, options.index_directory};
  ContainerWriterSet ingest_writers{containers};
  ContainerWriterSet background_writers{containers};  // Repair and compaction.
  // For the attachments of a voter that is no holder. It drops those copies soon, and a container
  // without lasting ones then needs no compaction.
  ContainerWriterSet surplus_writers{containers};
  TransferCredits upload_credits{options.memory_bytes / 3, /*min_window_bytes=*/12 * kMiB};
  // When a host last read or stored chunks, other than for the replay of its journal.
  std::atomic<TimePoint> foreground_request_time = TimePoint::min();
  TransferCredits read_credits{options.memory_bytes / 6};
  TransferCredits repair_credits{options.memory_bytes / 8};
  RepairWindow repair_window{options.memory_bytes / 8};  // The capacity of `repair_credits`.
  NodeReadCache cache{options.memory_bytes / 6};
  SpaceMonitor space{router, node_statuses};
  RepairSpace repair_space{containers};
  MemberDelays member_delays;
  UploadRateLimiter upload_limiter;
  // True while a shard converts its whole copies beside uploads.
  std::atomic<bool> has_paced_conversion = false;
  BackgroundRateLimiter repair_limiter{options.repair_bytes_per_second};
  RepairOrder repair_order;
  // The size of a repair batch while a node is marked as slow. ChunkRepairer adapts it.
  std::atomic<uint64_t> slow_repair_batch_bytes = 0;
  // When this node last applied an entry whose bytes an extra voter had received in its place.
  std::atomic<TimePoint> bypass_time = TimePoint::min();

 private:
  Mutex counters_mutex_;
  ChunkStoreCounters counters_ ABSL_GUARDED_BY(counters_mutex_);
};

}  // namespace hivefs
