#pragma once

// Splits a byte stream into hashed chunks and holes (docs/development/formats/chunking.md).
//
// The functions keep no state. The input starts at a boundary. The result covers the prefix whose
// boundaries no later byte can change; the caller passes the remainder again, followed by more
// bytes. The remainder is shorter than max_size + min_hole_size. The chunks do not depend on how
// the stream is divided into calls or segments; only a hole may be reported in several parts.

#include <vector>

#include "async/task.h"
#include "base/buffer.h"
#include "base/ids.h"
#include "chunking/parameters.h"
#include "io/environment.h"

namespace hivefs {

// A chunk, or a run of zeros.
struct StreamPiece {
  uint64_t offset = 0;  // From the start of the input.
  uint64_t length = 0;
  BufferList data;  // Slices of the input; empty for a hole.
  ChunkHash hash;

  bool IsHole() const { return data.empty(); }
  uint64_t GetEnd() const { return offset + length; }
};

struct SplitOptions {
  ChunkingParameters parameters;
  // The piece before the input is a hole, which leading zeros extend.
  bool follows_hole = false;
  // The stream ends with the input, so the pieces cover all of it.
  bool is_final = false;
  // SplitStreamOnWorkers uses more workers, which repeat more of the scan.
  bool minimizes_latency = false;
};

// Returns consecutive pieces from offset 0. Thread-safe and CPU-bound.
std::vector<StreamPiece> SplitStream(const BufferList& input, const SplitOptions& options);

// The same result. A large input is scanned and hashed on several workers, about 2 MiB each, and an
// input of a few KiB on the calling loop.
Task<std::vector<StreamPiece>> SplitStreamOnWorkers(Environment& environment, BufferList input,
                                                    SplitOptions options);

}  // namespace hivefs
