#pragma once

#include <functional>
#include <map>
#include <vector>

#include "node/node.h"
#include "protocol/chunk_admin.h"
#include "simulation/simulation_test.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/chunk_uploader.h"

namespace hivefs {

struct ChunkPoolOptions {
  uint32_t node_count = 3;
  uint32_t replica_count = 3;
  uint32_t chunk_shard_count = 1;
  uint32_t disk_count = 1;
  uint64_t capacity_bytes = 0;
  uint64_t memory_bytes = 64 * kMiB;
  Duration dead_node_timeout = 1h;
  std::optional<ErasureCode> erasure_code;
  std::optional<uint64_t> repair_bytes_per_second;
};

using TestChunks = std::vector<EncodedChunk>;

// Production nodes in the simulator. The test body is a client with a node credential, and starts
// every garbage collection epoch itself. Nodes are named by their index.
class ChunkPoolTest : public SimulationTest {
 protected:
  explicit ChunkPoolTest(uint64_t seed = 1) : SimulationTest(seed) {}

  void StartPool(const ChunkPoolOptions& options = {});
  void StartNode(size_t index);
  void RestartAllNodesAfterPowerCut();
  // These two concern the first chunk shard.
  size_t FindLeader();
  void MoveLeader(size_t index);
  ShardId GetShard() const { return map_.chunk_shards.front().id; }
  // Returns once the control group has committed the split, and updates `map_`.
  void SplitShard(ShardId shard);
  // Waits until the nodes have exactly the chunk shard replicas of the map, with exact counts.
  void WaitForSplits();

  TestChunks MakeChunks(size_t count, size_t size = 8 * kKiB);
  static EncodedChunk MakeChunk(std::string bytes);
  static std::vector<ChunkHash> GetHashes(const TestChunks& chunks);
  static std::vector<ChunkDescriptor> GetDescriptors(const TestChunks& chunks);
  static ChunkUploadBatch MakeBatch(const TestChunks& chunks);

  // Returns the prepare id.
  uint64_t ReferenceChunks(const TestChunks& chunks);
  void ReleaseReferences(uint64_t prepare_id);
  Status StoreChunks(const TestChunks& chunks);
  uint64_t ReferenceAndStore(const TestChunks& chunks);
  std::vector<OfferAnswer> OfferChunks(const TestChunks& chunks);
  ErrorCode GetReadError(const EncodedChunk& chunk);
  void ExpectReadable(const TestChunks& chunks);

  void SealEpoch();
  Task<Status> CollectSealedEpoch();
  void RunEpochs(int count);
  ChunkIndexEntry LookUpEntry(const EncodedChunk& chunk);

  // The requests of `method` that the nodes of all tests have answered so far.
  static uint64_t CountRequests(Method method);
  ChunkNodeStatistics GetNodeStatistics(size_t index);
  void SettleNodes(bool scrubs = false);
  std::optional<ChunkCopy> LocateCopy(size_t index, const EncodedChunk& chunk);
  void DamageCopy(size_t index, const EncodedChunk& chunk);
  // Like DamageCopy, but no time passes in which the scrub could repair another copy.
  void FlipBitOfCopy(size_t index, const EncodedChunk& chunk);
  // Expects that all are intact, and that the node has no repair queued.
  std::map<ChunkHash, ReplicaRecord> ListNodeRecords(size_t index);
  // Settles the nodes. Then the holders, and only they, must have one intact copy of each of
  // `chunks`, and no other chunk.
  void ExpectExactReplicas(const TestChunks& chunks);

  // Retries while the connection to a restarted node is being replaced.
  template <typename Request>
  auto CallNode(size_t index, ShardId shard, const Request& request) {
    for (int attempt = 1;; ++attempt) {
      auto reply = Await(endpoint_->Call(map_.nodes[index].address, shard, request));
      const ErrorCode code = reply.status().code();
      if (attempt == 200 || (code != ErrorCode::kUnavailable && code != ErrorCode::kOutcomeUnknown))
        return reply;
      simulator_.RunFor(100ms);
    }
  }

  ChunkPoolOptions options_;
  ShardMap seed_map_;
  ShardMap map_;
  std::vector<SimulatedProcess*> nodes_;
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::Create(environment_);
  std::unique_ptr<ShardRouter> router_;
  std::unique_ptr<ChunkUploader> uploader_;
  std::unique_ptr<ChunkFetcher> fetcher_;
  uint64_t prepare_count_ = 0;
  uint64_t last_prepare_epoch_ = 0;
  uint64_t epoch_ = 0;
};

}  // namespace hivefs
