#pragma once

// The mount's notifications. Each function takes a whole message, and returns an errno, or 0.

#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

Task<int> HandleNotification(Kernel& kernel, std::string message);
// Aborts if `message` could wait for a lock, which on the mount's main loop would be a deadlock.
int HandleNonBlockingNotification(Kernel& kernel, std::string_view message);

}  // namespace hivefs::kernel_model
