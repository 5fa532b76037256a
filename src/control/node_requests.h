#pragma once

// Requests to a node itself (ShardId 0). They need no quorum.

#include <optional>
#include <vector>

#include "control/placement.h"
#include "node_status/node_space.h"
#include "protocol/chunk_admin.h"
#include "protocol/control.h"
#include "protocol/control_host_status.h"
#include "raft/raft_host.h"

namespace hivefs {

struct NodeReport {
  NodeId node;
  std::string program_version;
  uint64_t uptime_ms = 0;
  uint64_t map_version = 0;                 // The local replicas follow this version.
  std::vector<ShardId> changing_shards;     // This node is changing their membership.
  std::vector<RaftReplicaStatus> replicas;  // In shard order, and sampled before `chunks`.
  RaftHostStatistics raft;
  ChunkNodeStatistics chunks;
  uint64_t repair_bytes_per_second = 0;  // Over the last few seconds.
  std::vector<std::string> relayed_peers;
  // kUnchecked while the node knows of a loss that the control group has not recorded.
  AcceptedLossState accepted_loss = AcceptedLossState::kNone;
  // The map omits these replicas, but no leader has confirmed that they are obsolete.
  Extension<std::vector<ShardId>> retained_shards;  // Absent if there is none.
  // The shards that await BootstrapRequest: the node is their only voter, and has no trace of them.
  Extension<uint64_t> unbootstrapped_shard_count;
  Extension<NodeId> hosts_last_node_id;  // See RpcGrowthCheck::heard_id.
  Extension<bool> has_changed_disks;     // Present for a while after a `hivefs disk` command.
  // See GetSplitDigest. A node's map keeps its splits, so it can have more than others of its
  // version.
  Extension<uint64_t> split_digest;

  // These return nullptr if the node has no such replica.
  const RaftReplicaStatus* FindReplica(ShardId shard) const;
  const ChunkShardStatistics* FindChunkShard(ShardId shard) const;
  uint64_t SumChunkShards(uint64_t ChunkShardStatistics::* field) const;
  uint64_t CountLeaderships() const;
  bool IsFirstDiskLow() const { return chunks.is_first_disk_low || chunks.is_first_disk_full; }
  bool IsNearlyFull() const { return hivefs::IsNearlyFull(GetChunkSpace(chunks)); }
};

// The reports of the nodes that answered.
using NodeReports = std::map<NodeId, NodeReport>;

// True if appends keep failing on all disks of `node`.
bool IsUnwritable(const NodeReports& reports, NodeId node);
// Returns the report of the node that leads `shard` in the highest term, or nullptr.
const NodeReport* FindLeaderReport(const NodeReports& reports, ShardId shard);
// False if the node of `report` should hold all chunks of `shard`, and does not yet.
bool HasCompleteReplica(const ShardMap& map, const ShardInfo& shard, const NodeReport& report);
// If a voter of `shard` has unrepairable chunks, returns a leaving node without accepts_data_loss,
// and otherwise 0. The move must not finish: a verdict does not prove that the disks of that node
// have no intact copy, and the node would delete it. The same holds for a node that cannot finish
// the scan of LossScanResult.
NodeId FindNodeBlockingMove(const ShardMap& map, const ShardInfo& shard,
                            const NodeReports& reports);
// True if `shard` has lost entries, and a running node that leaves it has no current
// LossScanResult.
bool AwaitsLossScan(const ShardMap& map, const ShardInfo& shard, const NodeReports& reports);
// Returns the voters of `replica` that are nodes of `map`, but to which it gives no such replica.
std::vector<NodeId> ListUnassignedVoters(const ShardMap& map, const RaftReplicaStatus& replica);
// True if the final membership of a leader consists of `voters`, in any order.
bool HasMembership(const RaftReplicaStatus& replica, const std::vector<NodeId>& voters);

struct GetNodeReportRequest {
  static constexpr Method kMethod{"node.GetReport", kAllRoles};
  using Reply = NodeReport;
};

// The control leader's periodic poll. Only a map that it confirms may change a Raft membership.
struct SyncNodeRequest {
  static constexpr Method kMethod{"node.Sync"};
  using Reply = NodeReport;

  uint64_t map_version = 0;
  std::optional<ShardMap> map;  // Omitted if the node is known to have it.
  // A GC epoch has finished, which needs every shard. Only nodes of release 0.3.0 read it.
  Extension<bool> are_shards_founded;
  // When it changes, all nodes measure the latency of their uploads together. See UploadWindow.
  Extension<uint64_t> upload_probe_round;
  // Present while some node owes over half of the copies that it may: the GetUploadCost that the
  // receiver may commit in a second, or UINT64_MAX for no limit. See CopyDebts.
  Extension<uint64_t> upload_cost_per_second;
};

struct MoveLeaderRequest {
  static constexpr Method kMethod{"node.MoveLeader"};
  using Reply = EmptyReply;

  ShardId shard;
  NodeId target;
};

struct ConfirmDiskReply {
  uint64_t replica_count = 0;  // Those that were waiting.
  // The names of the nodes for which skipped replicas still wait.
  Extension<std::vector<std::string>> silent_successors;
  // The names of the running nodes whose response other skipped replicas lack.
  Extension<std::vector<std::string>> awaited_live_nodes;
};

// See RaftHost::ConfirmDisk.
struct ConfirmDiskRequest {
  static constexpr Method kMethod{"node.ConfirmDisk", kAdminRoles};
  using Reply = ConfirmDiskReply;

  bool accept_data_loss = false;
  NodeId node;                                   // If it is set, another node refuses the request.
  Extension<std::vector<NodeId>> running_nodes;  // Those that the caller has reached.
};

// States that the pool is new, so that the node may create the shards of which it is the only
// voter. They are durable at the reply. Only for a node that reports unbootstrapped_shard_count.
struct BootstrapRequest {
  static constexpr Method kMethod{"node.Bootstrap", kAdminRoles};
  using Reply = EmptyReply;
};

// Returns the unused disk space of the Raft log and the key-value store.
struct CompactNodeRequest {
  static constexpr Method kMethod{"node.Compact", kAdminRoles};
  using Reply = EmptyReply;
};

struct QueryHostsReply {
  std::map<JournalId, HostStatus> statuses;
  // The mounts that have not answered in time, although their connection works.
  Extension<std::vector<JournalId>> late_journals;
};

// Relays GetHostStatusRequest, because only nodes can call hosts.
struct QueryHostsRequest {
  static constexpr Method kMethod{"node.QueryHosts", kAdminRoles};
  using Reply = QueryHostsReply;

  std::vector<JournalId> journals;
};

// Counts the shards that move no replica, and have fewer voters than `map` gives them.
uint64_t CountGrowingShards(const ShardMap& map, const NodeReports& reports);
// True while a replica has not been counted since its split.
bool HasEstimatedStatistics(const NodeReports& reports);
SpaceBudget CreateSpaceBudget(const NodeReports& reports);
// No node counts as dead, no move as blocked, and no shard as too large.
PlacementConditions GetReportedConditions(const ShardMap& map, const NodeReports& reports);

}  // namespace hivefs
