#pragma once

// Requests to the leader of the control group (kControlShard). All are idempotent.

#include "base/codec.h"
#include "protocol/shard_map.h"

namespace hivefs {

// Assigns the node's id. It receives replicas once it runs.
struct AddNodeRequest {
  static constexpr Method kMethod{"control.AddNode", kAdminRoles};
  using Reply = ShardMap;

  NodeInfo node;
};

// Starts moving the node's replicas to other nodes.
struct RemoveNodeRequest {
  static constexpr Method kMethod{"control.RemoveNode", kAdminRoles};
  using Reply = ShardMap;

  NodeId node;
  bool accepts_data_loss = false;  // See NodeInfo.
};

// Sets NodeInfo::is_stopping. The caller must already have stopped answering SyncNodeRequest,
// because the next answer ends the mark.
struct AnnounceStopRequest {
  static constexpr Method kMethod{"control.AnnounceStop"};
  using Reply = ShardMap;

  NodeId node;
};

// Invalidates the credentials whose Identity::issue_time precedes `time`.
// Returns when the reachable nodes refuse them.
struct RevokeCredentialsRequest {
  static constexpr Method kMethod{"control.RevokeCredentials", kAdminRoles};
  using Reply = ShardMap;

  std::string revocation_key;  // See Identity::GetRevocationKey.
  Timestamp time;
  // The leader raises `time` to the start of the name's next generation, or below node level 1 to
  // its own clock.
  Extension<bool> includes_present;
};

struct CheckPlacementReply {
  ShardMap map;
  // No replica is moving, except in `blocked_moves`, or would move if the silent nodes were dead.
  bool is_settled = false;
  // The moves that are complete but for a node that FindNodeBlockingMove returns.
  std::map<ShardId, NodeId> blocked_moves;
};

// Answers after the leader has polled all nodes anew and acted on their reports.
struct CheckPlacementRequest {
  static constexpr Method kMethod{"control.CheckPlacement", kAdminRoles};
  using Reply = CheckPlacementReply;
};

struct GcProgress {
  uint64_t started_epoch = 0;
  uint64_t finished_epoch = 0;
};

// What is known of an accepted data loss, or of the restore of a shard's majority.
enum class AcceptedLossState : uint8_t {
  kNone,
  kUnchecked,
  kDamaged,  // The last audit found missing chunks or namespace errors.
};

struct ControlStatus {
  GcProgress gc;
  std::string gc_error;                        // Why the running epoch is delayed, if it is.
  Extension<AcceptedLossState> accepted_loss;  // Absent for kNone.
  // All nodes have answered the leader's last poll, and it plans no move for this map version.
  Extension<uint64_t> settled_map_version;
};

struct GetControlStatusRequest {
  static constexpr Method kMethod{"control.GetStatus", kAllRoles};
  using Reply = ControlStatus;
};

// Re-chunks files, reaps orphans, and returns once two epochs that started afterwards have
// finished.
struct RunGcRequest {
  static constexpr Method kMethod{"control.RunGc", kAdminRoles};
  using Reply = GcProgress;
};

// Starts an epoch without waiting for it.
struct StartGcRequest {
  static constexpr Method kMethod{"control.StartGc", kAdminRoles};
  using Reply = GcProgress;

  bool is_deferred = false;  // The epoch starts only at the end of the current gc_interval.
};

// Returns once the control group has committed the fact that entries are lost. Its leader then
// audits the pool until no file is damaged.
struct RecordLossRequest {
  static constexpr Method kMethod{"control.RecordLoss"};
  using Reply = EmptyReply;

  // The operator has accepted the loss. The leader first raises the map's version above those of
  // the lost history, and has every chunk shard recount its references.
  bool is_accepted = false;
};

inline constexpr Duration kMaxGcHoldDuration = 60s;

struct HoldGcReply {
  uint64_t epoch = 0;  // Sealed, delivered and swept on every shard; the next has not started.
};

// Runs one fresh epoch, and keeps the next from starting until `duration_ms` after the reply. A
// repeat with the same `holder_id` renews the hold, or with duration 0 ends it. A change of leader
// ends it too, so a holder compares the epochs of its replies.
struct HoldGcRequest {
  static constexpr Method kMethod{"control.HoldGc", kAdminRoles};
  using Reply = HoldGcReply;

  uint64_t holder_id = 0;
  uint32_t duration_ms = 0;  // Clamped to kMaxGcHoldDuration.
};

}  // namespace hivefs
