#include "base/checksum.h"

namespace hivefs {

// Replaces the real checksum, which would reject nearly every mutated input. The last byte is
// still read, so that AddressSanitizer checks the range.
uint32_t ComputeCrc32c(std::string_view bytes, uint32_t /*previous*/) {
  [[maybe_unused]] const volatile char last_byte = bytes.empty() ? '\0' : bytes.back();
  return 0;
}

}  // namespace hivefs
