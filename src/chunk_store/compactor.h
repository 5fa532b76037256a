#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "async/semaphore.h"
#include "chunk_store/container_verifier.h"

namespace hivefs {

// Checkpoints sealed containers, moves the live records out of those that are mostly garbage, and
// removes the empty ones. It also moves containers off a draining disk and a nearly full first
// disk. It runs on the main loop.
class ContainerCompactor {
 public:
  // Acts on those of the hashes that are live in the container, and returns a number of bytes.
  using CopyVisitor = Task<uint64_t> (*)(ChunkShard&, ContainerId, std::vector<ChunkHash>);

  ContainerCompactor(ChunkNodeContext& node, KeyValueStore& store, ChunkShardRegistry& registry,
                     ContainerVerifier& verifier)
      : node_(node),
        store_(store),
        registry_(registry),
        verifier_(verifier),
        limiter_(node.options.compaction_bytes_per_second) {}

  // Bounds what a restart must scan.
  Task<> CheckpointContainers();
  // Passes run one at a time. An urgent one has no rate limit and a lower garbage threshold, and
  // includes the open containers. `verifies_all` also verifies the containers that are not due.
  // Fails if a container that was due remains.
  Task<Status> RunPass(bool is_urgent, bool verifies_all = false);
  // Makes the earlier writes of all shards durable. False if that fails or a shard is not open.
  Task<bool> FlushShardWrites();
  // While it is held, no record moves and no container is removed.
  Semaphore& GetPassMutex() { return mutex_; }

 private:
  void SealDueContainers(double max_live_fraction, bool only_draining);
  bool IsDue(const ContainerSummary& container, double max_live_fraction) const;
  Task<> VerifyContainers(std::vector<ContainerSummary> containers, bool is_urgent);
  Task<> DeferUntilNextSweep(std::vector<ContainerSummary>& due);
  Task<> RelieveFirstDisk(bool is_urgent);
  Task<bool> WaitForEvacuationSpace(const ContainerSummary& container, size_t record_count);
  Task<> EvacuateContainer(ContainerSummary summary, CopyVisitor move_copies);
  // These two return the sum of the results of `visit`.
  Task<uint64_t> VisitRecords(ContainerId container, std::span<const ScannedRecord> records,
                              CopyVisitor visit);
  Task<uint64_t> VisitAllLocations(ContainerId container, CopyVisitor visit);
  Task<> RemoveEmptyContainers();
  // Hands every shard's buffered locations to the key-value store. False if a shard is not open.
  Task<bool> CommitShardWrites();

  ChunkNodeContext& node_;
  KeyValueStore& store_;
  ChunkShardRegistry& registry_;
  ContainerVerifier& verifier_;
  BackgroundRateLimiter limiter_;
  Semaphore mutex_{1};
  int urgent_pass_count_ = 0;
  TimePoint relief_retry_time_;  // Set when no disk after the first accepts an append.
  bool awaits_merges_ = false;   // In an urgent pass, until one wait has timed out.
  uint64_t flushed_group_count_ = 0;
  // A container with a damaged record stays until that is repaired or deleted.
  std::map<ContainerId, TimePoint> retry_times_;
  std::set<ContainerId>
      evacuated_containers_;  // Those that are due again as soon as they are empty.
  std::map<ContainerId, uint64_t> due_epochs_;  // The swept epoch when each became due.
};

}  // namespace hivefs
