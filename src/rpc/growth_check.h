#pragma once

#include "base/ids.h"
#include "base/status.h"
#include "io/network.h"
#include "rpc/hello.h"

namespace hivefs {

// Keeps hosts from using a node that was restored from before the pool grew
// (docs/development/consensus.md#what-hosts-remember). It compares ShardMap::last_node_id, which
// only a restore lowers, and which an accepted loss raises above that of each abandoned history.
class RpcGrowthCheck {
 public:
  // The process has adopted a map.
  void RecordMap(NodeId last_node_id, bool has_sole_control_voter);
  // The process is a host, and has seen `last_node_id` before its start.
  void RequireLastNodeId(NodeId last_node_id);
  void RecordPeer(const Identity& peer, const Hello& hello);
  // Fails with kUnavailable if this host must not use `peer`, or this node must not serve it.
  Status CheckPeer(const Identity& peer, const Hello& hello) const;

  // True on a node that no peer could correct, once a host has proven that its map is outdated.
  bool RefusesHosts() const { return has_sole_control_voter_ && heard_id_ > known_id_; }
  NodeId known_id() const { return known_id_; }
  // The highest value in the hello of a host that may write.
  NodeId heard_id() const { return heard_id_; }

 private:
  bool is_host_ = false;
  bool has_sole_control_voter_ = false;
  NodeId known_id_;
  NodeId heard_id_;
};

}  // namespace hivefs
