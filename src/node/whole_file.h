#pragma once

#include <optional>
#include <string>

#include "io/disk.h"

namespace hivefs {

// Returns nullopt if the file is absent.
Task<Result<std::optional<Buffer>>> ReadWholeFile(Disk& disk, std::string path);

// Atomic and durable. `name` starts with a slash. Calls for one file must not overlap.
Task<Status> ReplaceWholeFile(Disk& disk, std::string directory, std::string name,
                              std::string content);

}  // namespace hivefs
