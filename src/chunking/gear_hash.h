#pragma once

// The rolling hash that selects chunk boundaries (docs/development/formats/chunking.md).

#include <cstdint>
#include <optional>
#include <string_view>

namespace hivefs {

// The hash at an offset depends on exactly this many preceding bytes.
inline constexpr size_t kGearWindowSize = 32;

enum class VectorInstructions : uint8_t { kNone, kAvx2, kAvx512 };

// Returns the end offset of the first window inside `bytes` whose hash is below `threshold`. It
// uses the processor's best instructions up to `limit`, which do not change the result.
std::optional<size_t> FindGearMatch(std::string_view bytes, uint32_t threshold,
                                    VectorInstructions limit = VectorInstructions::kAvx512);

}  // namespace hivefs
