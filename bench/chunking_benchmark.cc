// Measures boundary scanning, hashing and compression on one core.
// Usage: chunking_benchmark [FILE]; without FILE it uses 512 MiB of random bytes.

#include <blake3.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <functional>
#include <random>

#include "chunking/boundary_finder.h"
#include "chunking/compression.h"
#include "chunking/gear_hash.h"
#include "chunking/hash.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

std::string GenerateInput() {
  std::string bytes(512 * kMiB, '\0');
  std::mt19937_64 random(std::random_device{}());
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
  return bytes;
}

void PrintRate(std::string_view name, size_t byte_count, const std::function<void()>& function) {
  std::array<double, 5> rates{};
  for (double& rate : rates) {
    const std::clock_t start = std::clock();
    function();
    const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    rate = static_cast<double>(byte_count) / seconds / 1e9;
  }
  std::ranges::sort(rates);
  fmt::print("{:<32}{:7.2f} GB/s ({:.2f} to {:.2f})\n", name, rates[2], rates[0], rates[4]);
}

void HashWithLibrary(const Buffer& bytes) {
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  ChunkHash hash;
  blake3_hasher_finalize(&hasher, hash.bytes.data(), hash.bytes.size());
}

void RunBenchmark(const Buffer& input) {
  const SplitOptions options{.is_final = true};
  BufferList chunks;
  for (const StreamPiece& piece : SplitStream({input}, options)) {
    if (!piece.IsHole()) chunks.push_back(piece.data.front());
  }
  const size_t chunk_bytes = GetTotalSize(chunks);
  const auto scan_all = [&](VectorInstructions limit) {
    std::string_view bytes = input.view();
    while (const auto match = FindGearMatch(bytes, 1, limit)) bytes.remove_prefix(*match);
  };
  PrintRate("gear hash, scalar", input.size(), [&] { scan_all(VectorInstructions::kNone); });
  PrintRate("gear hash, up to AVX2", input.size(), [&] { scan_all(VectorInstructions::kAvx2); });
  PrintRate("gear hash", input.size(), [&] { scan_all(VectorInstructions::kAvx512); });
  PrintRate("boundaries", input.size(), [finder = BoundaryFinder({input}, options)] {
    for (uint64_t offset = 0; offset < finder.size();) {
      offset = finder.FindBoundary(offset).value_or(BoundaryFinder::Boundary{finder.size()}).offset;
    }
  });
  PrintRate("hash, library hasher", chunk_bytes,
            [&] { std::ranges::for_each(chunks, HashWithLibrary); });
  PrintRate("hash", chunk_bytes, [&] {
    for (const Buffer& chunk : chunks) ComputeChunkHash(chunk.view());
  });
  PrintRate("boundaries and hash", input.size(), [&] { SplitStream({input}, options); });
  size_t compressed_bytes = 0;
  PrintRate("compression", chunk_bytes, [&] {
    compressed_bytes = 0;
    for (const Buffer& chunk : chunks) compressed_bytes += CompressChunk(chunk).bytes.size();
  });
  fmt::print("{} chunks, {} bytes, {} bytes compressed\n", chunks.size(), chunk_bytes,
             compressed_bytes);
}

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) {
  auto input = argc > 1 ? hivefs::ReadFileContents(argv[1]) : hivefs::GenerateInput();
  if (!input.ok()) {
    fmt::print(stderr, "{}\n", input.status().message());
    return 1;
  }
  hivefs::RunBenchmark(hivefs::Buffer::FromString(*std::move(input)));
}
