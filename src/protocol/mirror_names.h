#pragma once

#include <fmt/format.h>

#include <string>

#include "base/ids.h"
#include "base/status.h"

namespace hivefs {

// Both pools start the names of a mirror's copies with this, so a source can have several mirrors.
inline std::string GetMirrorPrefix(PoolId mirror_pool) {
  return fmt::format("mirror-{:016x}-", mirror_pool);
}

inline Status MakeLastCopyError(std::string_view snapshot_name) {
  return MakeError(ErrorCode::kFailedPrecondition,
                   "snapshot {} is held by this mirror as its last complete copy, which `hivefs "
                   "mirror promote` needs; a later `hivefs mirror run` replaces it",
                   snapshot_name);
}

}  // namespace hivefs
