#pragma once

// Blocking path operations for commands.

#include <string>

#include "base/status.h"

namespace hivefs {

// Returns a normalized path with no trailing slash.
std::string GetAbsolutePath(const std::string& path);
std::string GetParentPath(const std::string& path);
bool PathExists(const std::string& path);
// Creates `path` and its missing ancestors.
Status CreateLocalDirectories(const std::string& path);

}  // namespace hivefs
