#pragma once

#include <atomic>

#include "async/semaphore.h"
#include "raft/peer_delays.h"
#include "raft/peer_monitor.h"
#include "raft/shared_log.h"
#include "raft/store_flusher.h"

namespace hivefs {

// Sums over all groups of a node.
struct RaftCounters {
  std::atomic<uint64_t> group_count;
  std::atomic<uint64_t> entry_bytes;
  std::atomic<uint64_t> unpersisted_attachment_bytes;
  std::atomic<uint64_t> election_count;
  std::atomic<uint64_t> applied_entry_count;
  std::atomic<uint64_t> installed_snapshot_count;
  std::atomic<uint64_t> omitted_attachment_count;
};

// What a host provides to the groups of one loop.
struct RaftServices {
  const RaftHostOptions& options;
  Environment& environment;
  KeyValueStore& store;
  ShardRouter& router;
  RaftSharedLog& log;
  RaftStoreFlusher& flusher;
  RaftPeerMonitor& monitor;
  RaftPeerDelays& delays;
  RaftCounters& counters;
  Semaphore& snapshot_slots;
  TaskScope& loop_scope;  // Outlives any one group.
  // Soon replaces the group by the result of ResetRaftReplica, which recovers as a damaged disk.
  std::function<void(ShardId, std::optional<RaftPosition> common_position)> rebuild_replica;
};

}  // namespace hivefs
