#pragma once

#include "base/codec.h"
#include "base/ids.h"
#include "protocol/feature_level.h"

namespace hivefs {

// The payload of a hello frame. Later fields are extensions. A level 0 program ignores the payload
// and sends none, which counts as the default values.
struct Hello {
  FeatureLevel level = kLevel0;  // The highest that the sender supports.
  // The highest ShardMap::last_node_id that the sender knows
  // (docs/development/consensus.md#what-hosts-remember).
  Extension<NodeId> last_node_id;
};

}  // namespace hivefs
