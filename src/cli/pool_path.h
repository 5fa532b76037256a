#pragma once

#include <string>

#include "rpc/shard_router.h"

namespace hivefs {

// Converts a path inside a local mount to one from the pool's root, and returns any other path
// unchanged. The mount may be a bind mount of a subdirectory, and must belong to the pool of
// `router`.
Task<Result<std::string>> ResolvePoolPath(ShardRouter& router, std::string path);

}  // namespace hivefs
