#pragma once

#include <fmt/format.h>

#include <string>

#include "base/ids.h"

namespace hivefs {

// Both pools start the names of a mirror's copies with this, so a source can have several mirrors.
inline std::string GetMirrorPrefix(PoolId mirror_pool) {
  return fmt::format("mirror-{:016x}-", mirror_pool);
}

}  // namespace hivefs
