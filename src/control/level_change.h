#pragma once

#include "control/control_state.h"

namespace hivefs {

// On the control leader: handles RaiseLevelsRequest.
Task<Result<ShardMap>> RaiseMapLevels(ShardRouter& router, ControlState& state,
                                      FeatureLevels levels);

}  // namespace hivefs
