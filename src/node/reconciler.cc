#include "node/reconciler.h"

#include <spdlog/spdlog.h>

#include "control/control_shard.h"
#include "control/node_requests.h"
#include "metadata/metadata_shard.h"
#include "node/data_loss_reporter.h"
#include "protocol/shard_map_validation.h"
#include "protocol/shard_split.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// A node that the control leader has not polled for this long asks its peers for the map.
constexpr Duration kPeerFetchInterval = 1s;
constexpr Duration kObsolescenceCheckTimeout = 1s;
// Suffices for the control leader to confirm a map, or to assign a retained replica again.
constexpr Duration kDeferredMapTimeout = 10s;
constexpr Duration kDeferredMapPollInterval = 100ms;

void LogBootstrapWait(const ShardMap& map, NodeId node, uint64_t shard_count) {
  if (shard_count == 0) return;
  spdlog::warn(
      "this node is the only voter of {} shards, and has no replica of them. If the pool is new, "
      "run `hivefs bootstrap`. Otherwise mount this node's disks and restart it, or give up their "
      "data with `hivefs node confirm-disk {} --accept-data-loss`",
      shard_count, map.GetNodeName(node));
}

}  // namespace

Task<Status> Reconciler::Start() {
  HIVEFS_CO_TRY(co_await ApplyShardMap());
  tasks_.Spawn(FollowShardMap());
  co_return Status();
}

void Reconciler::ConfirmShardMap(const std::vector<RaftReplicaStatus>& replicas) {
  confirmed_map_version_ = components_.router->GetShardMap()->version;
  apply_requested_.NotifyAll();
  if (applied_map_ != components_.router->GetShardMap()) return;
  if (!has_deferred_replicas_) components_.chunk_store->ConfirmPlacement();
  for (const RaftReplicaStatus& replica : replicas) {
    const ShardInfo* shard = applied_map_->FindShard(replica.shard);
    if (replica.role != RaftRole::kLeader || shard == nullptr) continue;
    // Such a voter must first become a leaving node, which keeps its chunks until they are copied.
    if (!ListUnassignedVoters(*applied_map_, replica).empty()) continue;
    if (!HasMembership(replica, shard->nodes) && changing_shards_.insert(shard->id).second) {
      tasks_.Spawn(ChangeMembership(*shard));
    }
  }
}

Task<> Reconciler::BootstrapShards() {
  if (unbootstrapped_shard_count_ != 0) spdlog::info("bootstrapping the shards of a new pool");
  if (unbootstrapped_shard_count_ == 0 && !may_open_new_sole_voters_) co_return;
  may_open_new_sole_voters_ = true;
  apply_requested_.NotifyAll();
  while (!components_.directories.has_held_replicas()) co_await map_applied_.Wait();
}

Task<> Reconciler::OpenLostShards() {
  if (unbootstrapped_shard_count_ == 0) co_return;
  components_.raft->RecordLostReplicas();
  may_open_new_sole_voters_ = true;
  apply_requested_.NotifyAll();
  while (unbootstrapped_shard_count_ != 0) co_await map_applied_.Wait();
}

Task<> Reconciler::FollowShardMap() {
  for (std::shared_ptr<const ShardMap> attempted_map = applied_map_;;) {
    // A split that has arrived during the last attempt pauses its range until the next one.
    const bool has_new_split = components_.router->GetShardMap()->chunk_shards.size() !=
                               attempted_map->chunk_shards.size();
    if (!has_new_split && !co_await AwaitFor(kPeerFetchInterval, apply_requested_.Wait())) {
      co_await ExchangeShardMapWithPeer();
    }
    attempted_map = components_.router->GetShardMap();
    if (IsShardMapApplied()) continue;
    const Status outcome = co_await ApplyShardMap();
    if (!outcome.ok()) spdlog::error("cannot apply the shard map: {}", outcome.message());
    apply_attempt_finished_.NotifyAll();
  }
}

bool Reconciler::IsShardMapApplied() const {
  return applied_map_ == components_.router->GetShardMap() && !has_deferred_replicas_;
}

// The timeout is checked only between attempts, so it does not limit a slow removal or split.
Task<Status> Reconciler::WaitUntilShardMapIsApplied() {
  const TimePoint deadline = GetTime() + kDeferredMapTimeout;
  while (!IsShardMapApplied()) {
    if (GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout,
                          "it cannot apply shard map version {}; see the node's log",
                          components_.router->GetShardMap()->version);
    }
    apply_requested_.NotifyAll();
    co_await apply_attempt_finished_.Wait();
    if (!IsShardMapApplied()) co_await SleepFor(kDeferredMapPollInterval);
  }
  co_return Status();
}

// The control leader calls a map settled before the nodes have removed or split their replicas.
Task<Result<SettleChunksReply>> Reconciler::SettleChunks(bool scrubs) {
  while (true) {
    const Status map_status = co_await WaitUntilShardMapIsApplied();
    const std::vector<ShardId> shards = components_.raft->ListStoredGroups();
    SettleChunksReply reply = co_await components_.chunk_store->Settle(scrubs);
    if (!map_status.ok()) {
      if (reply.error.empty()) reply.error = map_status.message();
      co_return reply;
    }
    // A node that missed the control leader's poll can receive the map during the call.
    if (!(co_await WaitUntilShardMapIsApplied()).ok() ||
        shards == components_.raft->ListStoredGroups()) {
      co_return reply;
    }
  }
}

// A wiped or restored node may be a voter that the control group itself is waiting for. Its map
// may list none of the other voters, so it cannot ask them.
Task<> Reconciler::ExchangeShardMapWithPeer() {
  const auto known_map = components_.router->GetShardMap();
  const NodeInfo& peer = known_map->nodes[GenerateRandom() % known_map->nodes.size()];
  Result<ShardMap> map = co_await CallNode(*components_.endpoint, peer, GetShardMapRequest{},
                                           GetTime() + kPeerFetchInterval);
  if (!map.ok()) co_return;
  if (IsForkedShardMap(*known_map, *map) &&
      !co_await FetchNewestShardMap(*components_.router, kPeerFetchInterval)) {
    // This history's control group may have no majority. Once the peer has adopted the map, the
    // replicas compare their histories.
    spdlog::warn("{} has the shard map of a history that lacks later nodes", peer.name);
    ShardMap raised_map = *known_map;
    raised_map.version = GetSupersedingVersion(*known_map, *map);
    if (components_.router->GetShardMap() == known_map)
      components_.router->UpdateShardMap(std::move(raised_map));
    co_return;
  }
  if (map->version < known_map->version)
    components_.endpoint->Send(peer.address, ShardId{}, SyncNodeRequest{.map = *known_map});
  components_.router->UpdateShardMap(*std::move(map));
}

Task<Status> Reconciler::PersistShardMap(std::shared_ptr<const ShardMap> map) {
  // This precedes SaveShardMap, which fails while the first disk is detached.
  if (map != applied_map_) co_await components_.revocations.SaveRevocations(map);
  if (map->version > saved_map_version_) {
    HIVEFS_CO_TRY(co_await components_.directories.SaveShardMap(*map));
    saved_map_version_ = map->version;
  }
  // Not ShardMap::last_node_id, which an accepted loss raises without adding a node.
  const NodeId highest_node_id = std::ranges::max_element(map->nodes, {}, &NodeInfo::id)->id;
  co_await components_.restore_detector.RecordLastNodeId(highest_node_id);
  co_return Status();
}

Task<Status> Reconciler::ApplyShardMap() {
  const std::shared_ptr<const ShardMap> map = components_.router->GetShardMap();
  const uint64_t confirmed_version = confirmed_map_version_;
  const NodeId node = components_.options.id;
  RaftHost& raft = *components_.raft;
  HIVEFS_CO_TRY(co_await PersistShardMap(map));
  // Splits are permanent, so they need no confirmation of the map.
  HIVEFS_CO_TRY(co_await SplitReplicas(map));

  // An unconfirmed map may be older than the stored replicas, so it removes none. Nor does it start
  // a sole voter, which no peer could tell that the shard has moved. Ids are never reused, so a map
  // that has issued this node's id and lacks it needs no confirmation.
  const bool is_removed = map->FindNode(node) == nullptr && node <= map->last_node_id;
  const bool is_confirmed = is_removed || confirmed_version == map->version;
  const std::vector<ShardId> stored_shards = raft.ListStoredGroups();
  bool has_deferred_replicas = false;
  uint64_t unbootstrapped_shard_count = 0;
  std::vector<ShardId> unassigned_shards;
  std::vector<ShardId> unmapped_shards;
  for (const ShardInfo* shard : map->ListShards()) {
    // The map is older than the store. The control leader adds the split of a reported child.
    if (raft.IsGroupSplit(shard->id)) {
      unmapped_shards.push_back(GetChildShards(shard->id).front());
      continue;
    }
    const bool is_assigned = shard->HasReplicaOn(node);
    const bool has_replica =
        raft.IsGroupOpen(shard->id) || std::ranges::binary_search(stored_shards, shard->id);
    if (!is_assigned && !has_replica) continue;
    if (!has_replica && AwaitsBootstrap(*shard)) {
      ++unbootstrapped_shard_count;
      continue;
    }
    // A sole voter of the control group asks the other nodes of the map instead. If there are none,
    // it starts with the second call, so that nodes which joined after a backup can be heard first.
    const bool is_sole_voter = shard->id == kControlShard ? map->nodes.size() == 1 && !applied_map_
                                                          : shard->nodes.size() == 1;
    const bool is_current = is_confirmed && map == components_.router->GetShardMap();
    if (!is_current && (!is_assigned || is_sole_voter)) {
      has_deferred_replicas = true;
    } else if (!is_assigned) {
      unassigned_shards.push_back(shard->id);
    } else if (!raft.IsGroupOpen(shard->id)) {
      HIVEFS_CO_TRY(co_await OpenReplica(map, *shard));
    }
  }
  HIVEFS_CO_TRY(co_await RemoveObsoleteReplicas(std::move(unassigned_shards)));
  retained_shards_.insert(unmapped_shards.begin(), unmapped_shards.end());
  has_deferred_replicas |= !retained_shards_.empty() || unbootstrapped_shard_count != 0;
  if (std::exchange(unbootstrapped_shard_count_, unbootstrapped_shard_count) == 0)
    LogBootstrapWait(*map, node, unbootstrapped_shard_count);
  if (!has_deferred_replicas && !is_compaction_started_) {
    // A replica that is absent at a later start counts as lost, so new ones become durable first.
    if (!components_.directories.has_held_replicas()) HIVEFS_CO_TRY(co_await raft.CompactLog());
    HIVEFS_CO_TRY(co_await components_.directories.SaveDiskRecord());
    is_compaction_started_ = true;
    components_.chunk_store->StartCompaction();
    settle_handler_ = components_.endpoint->Serve<SettleChunksRequest>(
        ShardId{}, [this](const Identity& /*caller*/, SettleChunksRequest request) {
          return SettleChunks(request.scrubs);
        });
    tasks_.Spawn(components_.restore_detector.AdvanceGenerations(raft));
  }
  if (is_removed && (!applied_map_ || applied_map_->FindNode(node) != nullptr))
    spdlog::warn("this node has been removed from the pool, and can be stopped");
  if (is_removed && !has_deferred_replicas) components_.chunk_store->ConfirmPlacement();
  has_deferred_replicas_ = has_deferred_replicas;
  applied_map_ = map;
  map_applied_.NotifyAll();
  co_return Status();
}

// Even a confirmed map may come from a history that a restore has abandoned, so only the leader of
// a shard can tell that a replica is no longer needed.
Task<Status> Reconciler::RemoveObsoleteReplicas(std::vector<ShardId> shards) {
  RaftHost& raft = *components_.raft;
  std::vector<Task<Status>> checks;
  checks.reserve(shards.size());
  for (const ShardId shard : shards)
    checks.push_back(raft.CheckReplicaObsolete(shard, GetTime() + kObsolescenceCheckTimeout));
  const std::vector<Status> outcomes = co_await AwaitAll(std::move(checks));
  const std::set<ShardId> logged_shards = std::exchange(retained_shards_, {});
  for (size_t index = 0; index < shards.size(); ++index) {
    const ShardId shard = shards[index];
    const std::shared_ptr<const ShardMap> map = components_.router->GetShardMap();
    const ShardInfo* info = map->FindShard(shard);
    if (outcomes[index].ok() && info != nullptr && !info->HasReplicaOn(components_.options.id)) {
      HIVEFS_CO_TRY(co_await raft.RemoveGroup(shard));
      if (map->IsChunkShard(shard)) components_.chunk_store->ForgetShard(shard);
      spdlog::info("removed the replica of shard {}", shard);
      continue;
    }
    // Also if it is assigned again: compaction must not start until the replica is open.
    retained_shards_.insert(shard);
    if (outcomes[index].ok() || logged_shards.contains(shard)) continue;
    spdlog::warn("keeping the replica of shard {}, which the shard map omits: {}", shard,
                 outcomes[index].message());
  }
  co_return Status();
}

Task<Status> Reconciler::SplitReplicas(std::shared_ptr<const ShardMap> map) {
  std::vector<RaftGroupSplit> splits;
  for (const ShardId shard : components_.raft->ListStoredGroups()) {
    if (!IsShardSplit(*map, shard)) continue;
    RaftGroupSplit& split = splits.emplace_back(shard);
    for (const ShardInfo& child : FindOverlappingShards(*map, shard))
      split.children.push_back(child.id);
    split.inherits_local_row = [map](ShardId child, std::string_view key) {
      return ChunkStore::InheritsLocalRow(*map->FindShard(child), key);
    };
    split.factory = MakeChunkShardFactory(map);
  }
  if (splits.empty()) co_return Status();
  const TimePoint start_time = GetTime();
  HIVEFS_CO_TRY(co_await components_.raft->SplitGroups(splits));
  for (const RaftGroupSplit& split : splits) {
    // Open children now keep the parent's runs and records. Closed ones imply that compaction has
    // not started, and claim the recovered records when they open.
    if (components_.raft->IsGroupOpen(split.children.front()))
      components_.chunk_store->ForgetShard(split.parent);
    spdlog::info("split the replica of shard {} into shards {} in {} ms", split.parent,
                 fmt::join(split.children, ", "), (GetTime() - start_time) / 1ms);
  }
  co_return Status();
}

StateMachineFactory Reconciler::MakeChunkShardFactory(std::shared_ptr<const ShardMap> map) const {
  return [&chunk_store = *components_.chunk_store, map = std::move(map)](Replica& replica) {
    return chunk_store.CreateShard(replica, map);
  };
}

Task<Status> Reconciler::OpenReplica(const std::shared_ptr<const ShardMap>& map,
                                     const ShardInfo& shard) {
  if (map->IsChunkShard(shard.id)) {
    return components_.raft->OpenGroup(shard.id, GetInitialVoters(shard),
                                       MakeChunkShardFactory(map));
  }
  const auto create_state_machine = [&parts = components_](Replica& replica) {
    if (replica.GetShardId() == kControlShard) {
      return CreateControlShard(parts.environment, *parts.router, replica, parts.options.control,
                                AuditDamage);
    }
    return CreateMetadataShard(parts.environment, *parts.router, *parts.node_statuses, replica,
                               parts.options.GetSpillDirectory(),
                               parts.chunk_store->GetTemporarySpace());
  };
  return components_.raft->OpenGroup(shard.id, GetInitialVoters(shard), create_state_machine);
}

// Empty unless the shard may never have run, in which case this node helps to bootstrap it.
std::vector<NodeId> Reconciler::GetInitialVoters(const ShardInfo& shard) const {
  const ShardMap& seed_map = components_.options.seed_map;
  if (seed_map.version != 1) return {};
  // A child continues the log of its original shard, which begins with these voters.
  const std::vector<NodeId>& voters = seed_map.FindShard(GetOriginalShard(shard.id))->nodes;
  const bool is_unmoved =
      shard.leaving_nodes.empty() && std::ranges::is_permutation(voters, shard.nodes);
  return is_unmoved ? voters : std::vector<NodeId>();
}

bool Reconciler::AwaitsBootstrap(const ShardInfo& shard) const {
  return !may_open_new_sole_voters_ && GetInitialVoters(shard).size() == 1;
}

Task<> Reconciler::ChangeMembership(ShardInfo shard) {
  // The next confirmation retries, with the map of that time.
  constexpr Duration kAttemptTimeout = 3s;
  const Status outcome = co_await components_.raft->ChangeMembership(shard.id, shard.nodes, {},
                                                                     GetTime() + kAttemptTimeout);
  if (!outcome.ok()) spdlog::debug("membership of shard {}: {}", shard.id, outcome.message());
  changing_shards_.erase(shard.id);
}

}  // namespace hivefs
