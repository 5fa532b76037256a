#pragma once

#include <set>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "chunk_store/chunk_store.h"
#include "node/data_directories.h"
#include "node/node.h"
#include "node/restore_detector.h"
#include "node/revocation_record.h"
#include "raft/raft_host.h"

namespace hivefs {

// The parts of one node, in the order of their creation.
struct NodeComponents {
  Environment& environment;
  NodeOptions options;
  DataDirectories directories;
  RestoreDetector restore_detector{environment.GetDisk(), options};
  RevocationRecord revocations{environment.GetDisk(), options};
  std::unique_ptr<RpcEndpoint> endpoint;
  std::unique_ptr<ShardRouter> router;
  std::unique_ptr<NodeStatusCache> node_statuses;
  std::unique_ptr<KeyValueStore> store;
  std::unique_ptr<ChunkStore> chunk_store;
  std::unique_ptr<RaftHost> raft;
};

// Makes this node's replicas, and the memberships of the groups that it leads, follow the shard
// map.
class Reconciler {
 public:
  Reconciler(NodeComponents& components, uint64_t saved_map_version)
      : components_(components), saved_map_version_(saved_map_version) {}

  // Opens the replicas of the router's map, and follows later maps in the background.
  Task<Status> Start();
  // The control leader has stated that the router's map is current. `replicas` is a fresh sample.
  void ConfirmShardMap(const std::vector<RaftReplicaStatus>& replicas);
  // A sole voter with empty disks cannot tell a new pool from the loss of its replicas, so it opens
  // them only after one of these calls. BootstrapShards creates them, and returns once they are
  // durable. OpenLostShards opens them as damaged, and returns once it has applied the map.
  Task<> BootstrapShards();
  Task<> OpenLostShards();

  uint64_t unbootstrapped_shard_count() const { return unbootstrapped_shard_count_; }
  // 0 while some replicas await a confirmation to be opened or removed.
  uint64_t applied_map_version() const {
    return has_deferred_replicas_ ? 0 : applied_map_->version;
  }
  const std::set<ShardId>& changing_shards() const { return changing_shards_; }
  // See NodeReport::retained_shards.
  const std::set<ShardId>& retained_shards() const { return retained_shards_; }

 private:
  Task<> FollowShardMap();
  bool IsShardMapApplied() const;
  Task<Status> WaitUntilShardMapIsApplied();
  Task<Result<SettleChunksReply>> SettleChunks(bool scrubs);
  Task<> ExchangeShardMapWithPeer();
  Task<Status> PersistShardMap(std::shared_ptr<const ShardMap> map);
  Task<Status> ApplyShardMap();
  Task<Status> RemoveObsoleteReplicas(std::vector<ShardId> shards);
  // Clones each stored replica of which `map` has descendants.
  Task<Status> SplitReplicas(std::shared_ptr<const ShardMap> map);
  Task<Status> OpenReplica(const std::shared_ptr<const ShardMap>& map, const ShardInfo& shard);
  StateMachineFactory MakeChunkShardFactory(std::shared_ptr<const ShardMap> map) const;
  std::vector<NodeId> GetInitialVoters(const ShardInfo& shard) const;
  bool AwaitsBootstrap(const ShardInfo& shard) const;
  Task<> ChangeMembership(ShardInfo shard);

  NodeComponents& components_;
  uint64_t saved_map_version_;
  std::shared_ptr<const ShardMap> applied_map_;
  uint64_t confirmed_map_version_ = 0;
  bool has_deferred_replicas_ = false;
  bool is_compaction_started_ = false;
  bool may_open_new_sole_voters_ = components_.directories.has_held_replicas();
  uint64_t unbootstrapped_shard_count_ = 0;
  std::set<ShardId> changing_shards_;
  std::set<ShardId> retained_shards_;
  Notifier apply_requested_;
  Notifier map_applied_;
  Notifier apply_attempt_finished_;
  std::unique_ptr<HandlerRegistration> settle_handler_;
  TaskScope tasks_;
};

}  // namespace hivefs
