#pragma once

#include <map>
#include <set>

#include "async/semaphore.h"
#include "chunk_store/shard_registry.h"

namespace hivefs {

// A container that existed before this process may hold chunks that no location names and that the
// pool still needs: the key-value store may be new or a restored copy, or the container's disk may
// have been absent for a while. So it is compacted only after its records have been compared with
// current indexes, and the needed ones have been adopted. The same applies to all containers once a
// shard has lost entries, because its new index may lack their chunks. Runs on the main loop.
class ContainerVerifier {
 public:
  // What the indexes can prove. For kGarbage, a leaving replica uses its leader's.
  enum class Evidence : uint8_t {
    kNone,
    kNeededChunks,  // They lack copies or are leaving, but may be outdated.
    kGarbage,       // They are current: a chunk that they do not name is not needed.
  };

  ContainerVerifier(ChunkNodeContext& node, ChunkShardRegistry& registry)
      : node_(node), registry_(registry) {}

  // Call it before the first container is created.
  void AddRecoveredContainers();
  // Learns which GC epoch is the first to start after this process.
  Task<> FetchRequiredEpoch();
  // See ChunkStore::ConfirmPlacement.
  void ConfirmPlacement() { is_placement_confirmed_ = true; }

  bool IsVerified(ContainerId container) const { return !unverified_.contains(container); }
  // `replicas` is a fresh sample, which may show a loss before DetectLosses does.
  bool HasUnverifiedContainers(const std::vector<ChunkShardStatistics>& replicas) const;
  // Makes all containers unverified if a replica has counted a loss or recounted since the last
  // call. The caller holds the compaction mutex.
  Task<> DetectLosses();
  // Verifies all containers. It skips one that is unreadable, or has fragments that do not decode.
  Task<Status> SearchContainers(Semaphore& compaction_mutex);
  // Requests a GC epoch if kGarbage needs one, because an idle or full pool starts none.
  Task<Evidence> RequestEvidence();
  // Also waits a few seconds for that epoch.
  Task<Evidence> WaitForEvidence();
  // Adopts the needed records, unless that was done with the same evidence. Success with kGarbage
  // makes the container verified. It must not be compacted during the call.
  Task<Status> VerifyContainer(ContainerId container, Evidence evidence);
  // Lets later scans proceed without a GC epoch, which needs every shard.
  Task<> RecordEpochAfterLosses();
  // Brings the LossScanResult of each leaving replica up to date.
  Task<Status> ScanLeavingShards(Semaphore& compaction_mutex);
  uint64_t GetAdoptedCount() const { return adopted_count_; }

 private:
  // A loss in a metadata shard shows in a chunk shard only as a recount.
  struct DetectedLosses {
    uint64_t data_loss_count = 0;
    uint64_t recount_epoch = 0;
  };

  bool HasNewLoss(const ChunkShardStatistics& replica) const;
  std::vector<ContainerId> ListUnverifiedContainers() const;
  Task<Evidence> GetEvidence();
  Task<bool> HaveLeadersSwept(std::set<ShardId> shards, uint64_t epoch);
  // Returns the leader's data_loss_count for each leaving replica that needs a scan.
  Task<std::map<ShardId, uint64_t>> FetchUnscannedLossCounts();
  // Returns 0 if the replica has recorded none.
  Task<uint64_t> FindEpochAfterLoss(ShardId id, uint64_t loss_count);
  Task<Result<uint64_t>> AwaitFreshEpoch(std::set<ShardId> shards);
  // Returns an epoch that started after these losses, and so has restored the reference counts.
  Task<Result<uint64_t>> AwaitEpochAfterLosses(std::map<ShardId, uint64_t> loss_counts);
  // An empty `shards` selects all.
  Task<Status> AdoptRecords(ContainerId container, Evidence evidence, uint64_t required_epoch,
                            std::set<ShardId> shards = {});

  ChunkNodeContext& node_;
  ChunkShardRegistry& registry_;
  std::map<ContainerId, Evidence> unverified_;  // With the evidence of the last comparison.
  std::map<ShardId, DetectedLosses> detected_losses_;
  uint64_t required_epoch_ = UINT64_MAX;
  TimePoint next_request_time_;
  TimePoint next_rescan_time_;
  uint64_t adopted_count_ = 0;
  bool is_placement_confirmed_ = false;
};

}  // namespace hivefs
