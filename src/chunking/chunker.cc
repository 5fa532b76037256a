#include "chunking/chunker.h"

#include <algorithm>
#include <iterator>
#include <memory>

#include "chunking/boundary_finder.h"
#include "chunking/hash.h"

namespace hivefs {
namespace {

// Below this size, waking a worker takes longer than the work.
constexpr uint64_t kMaxInlineBytes = 64 * kKiB;
constexpr uint64_t kWorkerRangeBytes = 2 * kMiB;
constexpr uint64_t kLowLatencyRangeBytes = 512 * kKiB;
// A scan from an arbitrary offset usually meets a true boundary within this many chunks.
constexpr uint64_t kConvergenceChunkCount = 5;

// Returns the decided pieces that start in [begin, end). `begin` is a boundary.
std::vector<StreamPiece> SplitRange(const BoundaryFinder& finder, uint64_t begin, uint64_t end) {
  std::vector<StreamPiece> pieces;
  while (begin < end) {
    const auto boundary = finder.FindBoundary(begin);
    if (!boundary) break;
    StreamPiece piece{.offset = begin, .length = boundary->offset - begin};
    if (!boundary->ends_hole) {
      piece.data = finder.SliceRange(begin, boundary->offset);
      piece.hash = ComputeChunkHash(piece.data);
    }
    pieces.push_back(std::move(piece));
    begin = boundary->offset;
  }
  return pieces;
}

// Returns the probable first boundary at or after `offset`, without a scan from the start. If all
// preceding chunks have the maximum size, as in a constant fill, the boundary depends on where that
// run starts. The result is then the end of the input, so that no range is hashed in vain.
uint64_t PredictBoundary(const BoundaryFinder& finder, uint64_t offset,
                         const ChunkingParameters& parameters) {
  uint64_t start = offset - std::min(offset, kConvergenceChunkCount * parameters.mean_size);
  bool is_predictable = start == 0;
  while (start < offset) {
    const auto boundary = finder.FindBoundary(start);
    if (!boundary) return finder.size();
    is_predictable |= boundary->offset - start != parameters.max_size;
    start = boundary->offset;
  }
  return is_predictable ? start : finder.size();
}

}  // namespace

std::vector<StreamPiece> SplitStream(const BufferList& input, const SplitOptions& options) {
  const BoundaryFinder finder(input, options);
  return SplitRange(finder, 0, finder.size());
}

Task<std::vector<StreamPiece>> SplitStreamOnWorkers(Environment& environment, BufferList input,
                                                    SplitOptions options) {
  const auto finder = std::make_shared<const BoundaryFinder>(std::move(input), options);
  if (finder->size() <= kMaxInlineBytes) co_return SplitRange(*finder, 0, finder->size());

  const uint64_t range_bytes =
      options.minimizes_latency ? kLowLatencyRangeBytes : kWorkerRangeBytes;
  const uint64_t range_count = std::max<uint64_t>(1, finder->size() / range_bytes);
  const auto get_range_start = [&](uint64_t index) { return finder->size() * index / range_count; };
  std::vector<Future<std::vector<StreamPiece>>> predictions;
  predictions.reserve(range_count);
  for (uint64_t index = 0; index < range_count; ++index) {
    predictions.push_back(environment.RunOnWorker([finder, begin = get_range_start(index),
                                                   end = get_range_start(index + 1),
                                                   parameters = options.parameters] {
      return SplitRange(*finder, PredictBoundary(*finder, begin, parameters), end);
    }));
  }

  std::vector<StreamPiece> pieces;
  for (uint64_t index = 0; index < range_count; ++index) {
    const uint64_t begin = pieces.empty() ? 0 : pieces.back().GetEnd();
    const uint64_t end = get_range_start(index + 1);
    if (begin >= end) continue;
    std::vector<StreamPiece> range = co_await predictions[index];
    if (index > 0 && (range.empty() || range.front().offset != begin)) {
      range = co_await environment.RunOnWorker(
          [finder, begin, end] { return SplitRange(*finder, begin, end); });
    }
    std::ranges::move(range, std::back_inserter(pieces));
  }
  co_return pieces;
}

}  // namespace hivefs
