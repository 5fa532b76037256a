#include "rpc/growth_check.h"

#include <spdlog/spdlog.h>

namespace hivefs {
namespace {

Status MakeOutdatedMapError(NodeId node_value, NodeId host_value) {
  return MakeError(
      ErrorCode::kUnavailable,
      "the node's last node id is {}, but a host has seen {}, so the node is behind or "
      "was restored from before the pool grew; start the later nodes, or give up their "
      "history with `hivefs node confirm-disk NAME --accept-data-loss`",
      node_value, host_value);
}

}  // namespace

void RpcGrowthCheck::RecordMap(NodeId last_node_id, bool has_sole_control_voter) {
  known_id_ = is_host_ ? std::max(known_id_, last_node_id) : last_node_id;
  has_sole_control_voter_ = has_sole_control_voter;
}

void RpcGrowthCheck::RequireLastNodeId(NodeId last_node_id) {
  is_host_ = true;
  known_id_ = std::max(known_id_, last_node_id);
}

void RpcGrowthCheck::RecordPeer(const Identity& peer, const Hello& hello) {
  // A read-only credential must not be able to stop a pool.
  if (peer.role != Role::kHost || hello.last_node_id.value_or(NodeId{}) <= heard_id_) return;
  heard_id_ = *hello.last_node_id;
  if (RefusesHosts())
    spdlog::warn("refusing all hosts: {}", MakeOutdatedMapError(known_id_, heard_id_).message());
}

Status RpcGrowthCheck::CheckPeer(const Identity& peer, const Hello& hello) const {
  if (peer.IsHost() && RefusesHosts()) return MakeOutdatedMapError(known_id_, heard_id_);
  if (is_host_ && hello.last_node_id.value_or(known_id_) < known_id_)
    return MakeOutdatedMapError(*hello.last_node_id, known_id_);
  return {};
}

}  // namespace hivefs
