#pragma once

#include "admin/pool_status.h"

namespace hivefs {

// Derives the warnings from the other fields of `status`, the most severe first.
std::vector<PoolWarning> ListPoolWarnings(const PoolStatus& status);
std::string FormatWarnings(const std::vector<PoolWarning>& warnings);

}  // namespace hivefs
