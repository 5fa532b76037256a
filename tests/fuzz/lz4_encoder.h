#pragma once

#include <lz4.h>

#include "base/buffer.h"

namespace hivefs {

// Encodes as a host of level 0 does. The result is empty unless it is smaller than `bytes`.
inline Buffer EncodeLz4Block(const Buffer& bytes) {
  const MutableBuffer output(bytes.size());
  const int size = static_cast<int>(bytes.size());
  return output.Share(0, LZ4_compress_default(bytes.data(), output.data(), size, size - 1));
}

}  // namespace hivefs
