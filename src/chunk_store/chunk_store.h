#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/environment.h"
#include "io/temporary_space.h"
#include "node_status/node_status_cache.h"
#include "protocol/chunk_admin.h"
#include "raft/state_machine.h"
#include "rpc/shard_router.h"

namespace hivefs {

class ContainerTable;

struct ChunkStoreOptions {
  NodeId node;
  std::vector<std::string>
      directories;  // One for each disk, for containers only. Created if absent.
  std::map<size_t, Status> directory_errors;  // By index: the disks that start as failed.
  std::string index_directory;               // For the runs of the chunk tables. Created if absent.
  std::string spill_directory;               // For SpillFile. It must exist.
  uint64_t index_memory_bytes = 192 * kMiB;  // Memtables and entry caches.
  uint64_t memory_bytes = 384 * kMiB;        // Upload credits, repair buffers and caches.
  uint64_t capacity_bytes = 0;               // Limits the containers; 0 leaves that to the disks.
  uint64_t repair_bytes_per_second = 512 * kMiB;
  uint64_t compaction_bytes_per_second = 512 * kMiB;
  Duration scrub_period = 14 * 24h;  // Every held chunk is verified once in this time.
};

// The chunk storage of one node: the containers that its chunk shard replicas share, and the
// node-level requests of protocol/chunk_admin.h. Use it on the main loop. It outlives its shards.
class ChunkStore {
 public:
  // Recovers the containers. It owns the keys of `store` that start with 'C'. The arguments outlive
  // the result.
  static Task<Result<std::unique_ptr<ChunkStore>>> Open(Environment& environment,
                                                        KeyValueStore& store, ShardRouter& router,
                                                        NodeStatusCache& node_statuses,
                                                        ChunkStoreOptions options);
  virtual ~ChunkStore() = default;

  // The StateMachineFactory of a chunk shard that `map` has. Call it on the replica's loop.
  virtual std::unique_ptr<StateMachine> CreateShard(Replica& replica,
                                                    std::shared_ptr<const ShardMap> map) = 0;
  // The RaftLocalRowFilter of a chunk shard.
  static bool InheritsLocalRow(const ShardInfo& child, std::string_view key);
  // Call it once, after opening every chunk shard that has stored state on this node.
  virtual void StartCompaction() = 0;
  // Does the work of SettleChunksRequest. Requires StartCompaction. While a shard is being removed
  // or split, no container can be removed, and the reply has an error.
  virtual Task<SettleChunksReply> Settle(bool scrubs) = 0;
  // The open shards are those of a map that the control group has confirmed. From then on, bytes
  // that belong to no created shard are garbage.
  virtual void ConfirmPlacement() = 0;
  // Call it after RaftHost::RemoveGroup, or once all children of `shard` are open. The bytes that
  // no other shard uses become garbage.
  virtual void ForgetShard(ShardId shard) = 0;

  // Starts to use `directory`, which has no container, as the next disk of GetContainerTable.
  virtual void AddDisk(std::string directory, DiskSpace space) = 0;
  virtual ContainerTable& GetContainerTable() = 0;
  // The budget of the first disk, which the node's other components share.
  virtual std::shared_ptr<TemporarySpace> GetTemporarySpace() = 0;

  // See SyncNodeRequest::upload_probe_round.
  virtual void SetUploadProbeRound(uint64_t round) = 0;
  // See SyncNodeRequest::upload_cost_per_second.
  virtual void SetUploadRate(std::optional<uint64_t> cost_per_second) = 0;
  // See MemberDelays.
  virtual std::vector<NodeId> ListDelayingMembers() const = 0;
  // The chunk bytes that this process has appended to its containers, and sent to readers.
  virtual std::pair<uint64_t, uint64_t> CountTransferredBytes() = 0;
  virtual Task<ChunkNodeStatistics> GetStatistics() = 0;
};

}  // namespace hivefs
