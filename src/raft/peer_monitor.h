#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>

#include "async/task_scope.h"
#include "base/mutex.h"
#include "raft/core.h"
#include "raft/rpc.h"
#include "rpc/shard_router.h"

namespace hivefs {

// The failure detector of all groups of a node. Each heartbeat lists the groups that link its two
// nodes, so that an idle group needs no timer and no message. The public methods are thread-safe.
//
// Packet loss stalls single connections. So when a peer's heartbeat is overdue, the monitor asks
// the peer and other nodes for later ones. They know of none if the peer has failed, which is
// therefore detected no later (journal/decisions/160-elections-under-load.md).
//
// In a large pool, it monitors only the peers that are linked, silent or recently queried. Any
// other peer counts as alive (journal/decisions/1321-sparse-heartbeats.md).
class RaftPeerMonitor {
 public:
  // `on_change` runs on the constructing loop after GetPeerLink or IsPeerCongested has changed.
  RaftPeerMonitor(ShardRouter& router, NodeId self, size_t max_full_mesh_node_count,
                  std::function<void()> on_change);

  RaftPeerLink GetPeerLink(NodeId node, ShardId shard, uint64_t term);
  // True if heartbeats have had a long round trip to `node`, and a short one to most other peers.
  bool IsPeerCongested(NodeId node) const;
  Duration GetSilenceDuration(NodeId node) const;
  // The longest heartbeat round trip to the live peers among `nodes`, or zero if none is known.
  Duration GetMaxRoundTripTime(const std::vector<NodeId>& nodes) const;
  // The other nodes of `map` that have sent no heartbeat since this node began to monitor them, and
  // all nodes with a newer map. The call starts the monitoring of all nodes of `map`.
  std::vector<NodeId> ListUnverifiedNodes(const ShardMap& map);
  // Replaces the links that this node announces for `shard`.
  void SetLinks(ShardId shard, uint64_t term, const std::vector<NodeId>& nodes);

 private:
  struct Peer {
    // Counted in this node's own heartbeats, so that a pause of this process blames no peer.
    int64_t silent_interval_count = 0;
    uint64_t received_sequence = 0;
    // The number of later heartbeats that are known to have been sent.
    int64_t delayed_heartbeat_count = 0;
    int64_t congested_interval_count = 0;
    uint64_t round_trip_interval_count = 0;  // Huge until the peer has heard this process.
    std::optional<uint64_t> map_version;
    bool is_alive = false;
    bool is_monitored = true;
    // For how many more intervals a query keeps it monitored, and it expects heartbeats.
    int64_t query_interval_count = 0;
    int64_t request_interval_count = 0;
    RaftLinks received_links;
    absl::btree_map<ShardId, uint64_t> announced_links;
  };

  Task<> SendHeartbeats();
  // Starts the next interval for the node at `node_index` of `map`. Returns its heartbeat, if due.
  std::optional<RaftNodeHeartbeatRequest> MakeHeartbeat(const ShardMap& map, size_t node_index,
                                                        bool is_sparse);
  bool NeedsConnectionCheck(NodeId node) const;
  static void UpdateMonitoring(Peer& peer, bool is_sparse);
  void CountSilentInterval(const ShardMap& map, const NodeInfo& node);
  void CountCongestedIntervals();
  bool IsSparse(const ShardMap& map) const;
  std::vector<NodeInfo> SelectWitnesses(const ShardMap& map, NodeId suspect) const;
  Task<> AskForSequence(NodeInfo witness, NodeId node);
  uint64_t GetSequence(NodeId node) const;
  void MarkSilent(NodeId node);
  void ReceiveHeartbeat(RaftNodeHeartbeatRequest request);

  ShardRouter& router_;
  const NodeId self_;
  const size_t max_full_mesh_node_count_;
  const std::function<void()> on_change_;
  mutable Mutex mutex_;
  std::map<NodeId, Peer> peers_ ABSL_GUARDED_BY(mutex_);
  size_t alive_count_ ABSL_GUARDED_BY(mutex_) = 0;
  NodeId sole_peer_ ABSL_GUARDED_BY(mutex_);  // No other peer was alive at its last heartbeat.
  uint64_t sequence_;                         // Only the constructing loop accesses it.
  std::unique_ptr<HandlerRegistration> heartbeat_handler_;
  std::unique_ptr<HandlerRegistration> sequence_handler_;
  TaskScope scope_;
};

}  // namespace hivefs
