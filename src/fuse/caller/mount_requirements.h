#pragma once

#include "base/status.h"

namespace hivefs {

// A mount keeps the kernel's caches coherent by inspecting its callers in /proc, and by making
// system calls on its own nodes. Returns an error that names the first requirement for those that
// this process does not meet, and how to meet it.
Status CheckMountRequirements();

}  // namespace hivefs
