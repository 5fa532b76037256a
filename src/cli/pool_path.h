#pragma once

#include <string>

namespace hivefs {

// Removes the mount point from a path inside a local mount, and returns any other path unchanged.
std::string ConvertToPoolPath(const std::string& path);

}  // namespace hivefs
