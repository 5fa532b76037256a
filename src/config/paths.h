#pragma once

// Blocking path operations for commands.

#include <string>

#include "base/status.h"

namespace hivefs {

// Returns a normalized path with no trailing slash.
std::string GetAbsolutePath(const std::string& path);
std::string GetParentPath(const std::string& path);
bool PathExists(const std::string& path);
// Returns the root of the mount on which `directory` is, or would be created. A bind mount may have
// the device number of its parent.
std::string FindMountPoint(const std::string& directory);
// Creates `path` and its missing ancestors.
Status CreateLocalDirectories(const std::string& path);

}  // namespace hivefs
