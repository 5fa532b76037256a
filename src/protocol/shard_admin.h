#pragma once

#include "protocol/shard_map.h"

namespace hivefs {

// To the control leader. Commits a map in which the chunk shard `shard` is split, and has no effect
// if it already is. The nodes clone their replicas once they have that map.
struct SplitShardRequest {
  static constexpr Method kMethod{
      .name = "control.SplitShard", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ShardMap;

  ShardId shard;
};

}  // namespace hivefs
