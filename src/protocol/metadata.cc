#include "protocol/metadata.h"

#include <blake3.h>

#include "base/key.h"

namespace hivefs {

uint64_t GetEntryCookie(std::string_view name) {
  constexpr uint64_t kMinCookie = 3;
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  blake3_hasher_update(&hasher, name.data(), name.size());
  std::array<char, sizeof(uint64_t)> digest{};
  blake3_hasher_finalize(&hasher, reinterpret_cast<uint8_t*>(digest.data()), digest.size());
  return std::max(ParseKeyPart<uint64_t>({digest.data(), digest.size()}, 0) >> 1, kMinCookie);
}

}  // namespace hivefs
