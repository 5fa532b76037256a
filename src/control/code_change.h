#pragma once

#include "control/node_requests.h"

namespace hivefs {

// Applies a SetErasureCodeRequest to `map`, to which `reports` are the answers. The holders of each
// chunk shard get its first positions, which is where GetChunkLayout expects their copies.
Status SetErasureCode(ErasureCode code, const NodeReports& reports, ShardMap& map);

}  // namespace hivefs
