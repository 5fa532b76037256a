#pragma once

#include <cstddef>
#include <cstdint>

namespace hivefs {

// Computes the BLAKE3 chaining values of up to 16 consecutive non-root leaves that have `size`
// bytes in all. Each of the 16 `leaves` points to 1,024 bytes; a partial leaf is padded with zeros.
// Writes 16 x 32 bytes to `output`. Returns false, with no effect, if the processor lacks AVX-512.
bool HashLeavesAvx512(const uint8_t* const* leaves, size_t size, uint32_t first_index,
                      uint8_t* output);

}  // namespace hivefs
