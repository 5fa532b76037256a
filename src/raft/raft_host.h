#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/environment.h"
#include "io/temporary_space.h"
#include "raft/replica_clone.h"
#include "raft/replica_status.h"
#include "raft/state_machine.h"
#include "rpc/shard_router.h"

namespace hivefs {

struct RaftHostOptions {
  NodeId node;
  std::string log_directory;    // Created if absent.
  std::string spill_directory;  // Exists.
  // A number completes it to the directory of SetAsideRaftReplica.
  std::string abandoned_directory_prefix;
  // Limits spill files, staged snapshots and the growth of the log, unless it is null.
  std::shared_ptr<TemporarySpace> temporary_space;
  // The node has run before. A group of which it is an initial voter, and which the store lacks,
  // has then lost this replica, and is not bootstrapped again.
  bool has_held_replicas = false;
  // The disk is known to be a restored copy. If false, it may still be one.
  bool has_restored_disk = false;
  // A shard map has listed this node, so one with a lower ShardMap::last_node_id is outdated.
  NodeId last_node_id;
  uint64_t segment_bytes = 4 * kMiB;
  // The log size at which the key-value store is flushed and the segments are recycled.
  uint64_t checkpoint_bytes = 32 * kMiB;
  // Memory, over all groups, for applied entries that a lagging follower needs. A follower that is
  // further behind receives a snapshot.
  uint64_t retained_entry_bytes = 64 * kMiB;
  // Beyond `retained_entry_bytes`, a responsive follower that needs more entries of one group than
  // this receives them through a file in `spill_directory`, as after a snapshot.
  uint64_t max_group_entry_bytes = 128 * kMiB;
  // Memory for all entries of all groups. Beyond it, a leader keeps an equal share of it in applied
  // entries, and a follower with a backlog of committed entries refuses further ones.
  uint64_t catch_up_entry_bytes = 512 * kMiB;
  // Memory, over all groups, for received attachments that are not yet durable.
  uint64_t received_attachment_bytes = 256 * kMiB;
  // Memory, over all groups, for applied changes that the key-value store does not have yet.
  uint64_t write_buffer_bytes = 64 * kMiB;
  uint64_t snapshot_page_bytes = kMiB;
  // In a larger pool, a node exchanges heartbeats only with the peers that it depends on.
  size_t max_full_mesh_node_count = 32;
};

// Counters since the start of the process, except log_disk_bytes.
struct RaftHostStatistics {
  uint64_t election_count = 0;  // Elections won, leadership transfers included.
  uint64_t applied_entry_count = 0;
  uint64_t installed_snapshot_count = 0;
  uint64_t omitted_attachment_count = 0;  // Entries that arrived without their attachment.
  uint64_t log_sync_count = 0;
  uint64_t log_written_bytes = 0;
  uint64_t log_disk_bytes = 0;
  uint64_t checkpoint_count = 0;
};

// Runs on the replica's loop.
using StateMachineFactory = std::function<std::unique_ptr<StateMachine>(Replica& replica)>;

struct RaftGroupSplit {
  ShardId parent;
  std::vector<ShardId> children;          // Descendants of any depth that together cover `parent`.
  RaftLocalRowFilter inherits_local_row;  // Without it, each child gets all rows.
  StateMachineFactory factory;
};

// The nodes that are known to run, each with its open replicas if it has reported them.
using RaftRunningNodes = std::map<NodeId, std::optional<std::vector<ShardId>>>;

struct RaftConfirmation {
  uint64_t replica_count = 0;           // The replicas that have stopped waiting.
  std::set<NodeId> awaited_live_nodes;  // Those for whose response other replicas still wait.
};

// All Raft replicas of one node, with their shared log and heartbeats. Use it on the main loop.
//
// A member is identified by its NodeId alone. An empty, damaged or restored disk needs no
// membership change: every opened replica first recovers (docs/development/consensus.md). So a new
// group elects its first leader once all of its initial voters have opened it.
class RaftHost {
 public:
  // Recovers the log, and starts no group. The host owns the keys of `store` that start with 'R'.
  // Peer addresses come from the router's current shard map. The arguments outlive the result.
  static Task<Result<std::unique_ptr<RaftHost>>> Open(Environment& environment,
                                                      KeyValueStore& store, ShardRouter& router,
                                                      RaftHostOptions options);
  // Requires that Stop has finished, or that no other loop is running.
  virtual ~RaftHost() = default;

  // Destroys every replica and its state machine on its own loop. No other call may be running.
  virtual Task<> Stop() = 0;

  // The groups with state on this node, open or not, in order.
  virtual std::vector<ShardId> ListStoredGroups() const = 0;
  virtual bool IsGroupOpen(ShardId shard) const = 0;
  // True if this node stores or has removed a replica of a descendant of `shard`.
  virtual bool IsGroupSplit(ShardId shard) const = 0;

  // Starts the replica of `shard` on one of the environment's loops, from its stored state if any.
  // Otherwise `initial_voters` is the group's first membership, the same on all of those nodes and
  // with the preferred leader first; or it is empty, and the replica joins an existing group whose
  // leader has or will have this node as a member. Fails with kAlreadyExists if it is open, and
  // with kFailedPrecondition if it is split or an ancestor is stored.
  virtual Task<Status> OpenGroup(ShardId shard, std::vector<NodeId> initial_voters,
                                 StateMachineFactory factory) = 0;
  // Durably replaces each parent, which must be stored, by clones of it. The children of an open
  // parent are opened, and need no recovery if the parent had finished its own.
  virtual Task<Status> SplitGroups(std::vector<RaftGroupSplit> splits) = 0;
  // The operator has stated that this node's earlier replicas are lost. Later calls of OpenGroup
  // act as with `has_held_replicas`.
  virtual void RecordLostReplicas() = 0;
  // Succeeds if a leader of `shard` confirms that this node is no voter, and that its log has every
  // entry that the stored replica has committed, or that the operator has accepted their loss. An
  // open replica whose log has forked from the leader's stops, and one whose loss is accepted is
  // set aside. A round trip is added to `deadline`.
  virtual Task<Status> CheckReplicaObsolete(ShardId shard, TimePoint deadline) = 0;
  // Stops the replica if it is open, and deletes both of its stores. Call it only after a
  // membership without this node is final (RaftReplicaStatus).
  virtual Task<Status> RemoveGroup(ShardId shard) = 0;

  // On the leader: moves to the given membership one node at a time, and returns once that is
  // final. A new voter first catches up as a learner. An outgoing voter is removed last, or
  // first if it is silent. If this node is outgoing, it transfers leadership at that step and fails
  // with kNotLeader. Idempotent: repeat it on the leader after kNotLeader or kTimeout. A newer call
  // ends a running one with kConflict.
  virtual Task<Status> ChangeMembership(ShardId shard, std::vector<NodeId> voters,
                                        std::vector<NodeId> learners, TimePoint deadline) = 0;
  // On the leader. Fails with kUnavailable unless `target` is a responsive voter that takes over
  // within a second.
  virtual Task<Status> TransferLeadership(ShardId shard, NodeId target) = 0;
  // Before a planned stop: transfers every leadership that another voter can take.
  virtual Task<> TransferAllLeaderships() = 0;

  // The operator asserts that this node's disk is no restored copy, so the open replicas stop
  // waiting for voters that are neither in `running_nodes` nor send heartbeats. If one is known to
  // have started from an empty or damaged disk, or has forked and would be discarded, fails with
  // kFailedPrecondition unless `accept_data_loss` is set. With that, it skips each replica that has
  // a silent successor.
  virtual Task<Result<RaftConfirmation>> ConfirmDisk(bool accept_data_loss,
                                                     RaftRunningNodes running_nodes) = 0;
  // RaftRecovery::ListSilentSuccessors, over all open replicas.
  virtual Task<std::set<NodeId>> ListSilentSuccessors() = 0;

  // Flushes the key-value store and shrinks the log to its minimum size.
  virtual Task<Status> CompactLog() = 0;

  // The open replicas, in shard order.
  virtual Task<std::vector<RaftReplicaStatus>> GetReplicaStatuses() = 0;
  // Fails with kNotFound unless the group is open.
  virtual Task<Result<RaftReplicaStatus>> GetReplicaStatus(ShardId shard) = 0;
  // How long this running process has received no heartbeat from `node`, or zero if it expects
  // none.
  virtual Duration GetSilenceDuration(NodeId node) const = 0;
  // See RaftPeerDelays.
  virtual std::set<NodeId> ListRecentlyLatePeers() const = 0;
  virtual RaftHostStatistics GetStatistics() const = 0;
};

}  // namespace hivefs
