#pragma once

#include "node/reconciler.h"

namespace hivefs {

// Serves the node requests of protocol/upgrade.h on the main loop. `components` outlives the
// result.
std::vector<std::unique_ptr<HandlerRegistration>> ServeLevelRequests(NodeComponents& components);

}  // namespace hivefs
