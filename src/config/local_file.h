#pragma once

// Blocking access to small files, for commands. Node and host code uses io/disk.h instead.

#include <string>

#include "base/status.h"

namespace hivefs {

// Returns a normalized path with no trailing slash.
std::string GetAbsolutePath(const std::string& path);
bool PathExists(const std::string& path);
// Refuses a file of more than 16 MiB.
Result<std::string> ReadLocalFile(const std::string& path);
// Replaces `path` atomically and durably by a file of mode 0600, and creates missing directories.
Status WriteLocalFile(const std::string& path, std::string_view content);

}  // namespace hivefs
