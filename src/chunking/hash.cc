#include "chunking/hash.h"

#include <blake3.h>

namespace hivefs {

ChunkHash ComputeChunkHash(std::string_view bytes) {
  return ComputeChunkHash(BufferList{Buffer(nullptr, bytes)});
}

ChunkHash ComputeChunkHash(const BufferList& segments) {
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  for (const Buffer& segment : segments) {
    blake3_hasher_update(&hasher, segment.data(), segment.size());
  }
  ChunkHash hash;
  blake3_hasher_finalize(&hasher, hash.bytes.data(), hash.bytes.size());
  return hash;
}

}  // namespace hivefs
