#pragma once

#include "fault/settings_file.h"
#include "io/network.h"

namespace hivefs {

// Returns `network` with the LinkFaults of `settings` applied to its streams.
std::unique_ptr<Network> CreateFaultyNetwork(std::unique_ptr<Network> network,
                                             FaultSettingsFile& settings);

}  // namespace hivefs
