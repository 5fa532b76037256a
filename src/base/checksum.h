#pragma once

#include <cstdint>
#include <string_view>

namespace hivefs {

// Returns the CRC32C of `bytes`, which are under 2 GiB. To continue a checksum, pass the result
// for the preceding bytes as `previous`.
uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous = 0);

}  // namespace hivefs
