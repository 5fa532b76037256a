#pragma once

// The requests of a rolling upgrade (docs/development/formats/evolution.md). All are idempotent.

#include "protocol/shard_map.h"

namespace hivefs {

struct NodeLevelsReply {
  NodeId node;
  FeatureLevel supported_level = kLevel0;
  FeatureLevel stamped_level = kLevel0;  // A program of a lower level refuses the node's disks.
  FeatureLevels enforced_levels;         // Those of the node's shard map.
  std::map<JournalId, FeatureLevel> mount_levels;  // From the hellos of the connected mounts.
};

struct GetNodeLevelsRequest {
  static constexpr Method kMethod{
      .name = "node.GetLevels", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = NodeLevelsReply;
};

// Returns once `node` can no longer be started with a program below `level`.
struct StampLevelRequest {
  static constexpr Method kMethod{.name = "node.StampLevel", .min_level = kLevel1};
  using Reply = EmptyReply;

  NodeId node;
  FeatureLevel level = kLevel0;
};

// Returns once no restart of the node applies an entry again that it has applied so far.
struct CheckpointRequest {
  static constexpr Method kMethod{
      .name = "node.Checkpoint", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = EmptyReply;
};

// To the control leader, which stamps all nodes before it raises the node level. The caller checks
// the hosts. No level is lowered.
struct RaiseLevelsRequest {
  static constexpr Method kMethod{
      .name = "control.RaiseLevels", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ShardMap;

  FeatureLevels levels;
};

// To a metadata leader, which logs the levels of its shard map by itself.
struct GetLoggedLevelsRequest {
  static constexpr Method kMethod{
      .name = "metadata.GetLevels", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = FeatureLevels;
};

}  // namespace hivefs
