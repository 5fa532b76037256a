#pragma once

// The rolling hash that selects chunk boundaries (docs/formats/chunking.md).

#include <cstdint>
#include <optional>
#include <string_view>

namespace hivefs {

// The hash at an offset depends on exactly this many preceding bytes.
inline constexpr size_t kGearWindowSize = 32;

// Returns the end offset of the first window inside `bytes` whose hash is below `threshold`.
std::optional<size_t> FindGearMatch(std::string_view bytes, uint32_t threshold);
// The same result without vector instructions.
std::optional<size_t> FindGearMatchScalar(std::string_view bytes, uint32_t threshold);

}  // namespace hivefs
