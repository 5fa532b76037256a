#include "base/checksum.h"

#include <isa-l/crc.h>

#include <utility>

#include "base/check.h"

namespace hivefs {

uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous) {
  HIVEFS_CHECK(std::in_range<int>(bytes.size()));
  // ISA-L only reads the bytes, although its parameter is not const.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace hivefs
