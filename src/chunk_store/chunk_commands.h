#pragma once

// The Raft commands of a chunk shard: docs/development/formats/chunk-index.md.

#include <optional>
#include <variant>
#include <vector>

#include "protocol/chunk.h"
#include "protocol/references.h"
#include "protocol/shard_split.h"

namespace hivefs {

struct StoredChunkHeader {
  ChunkDescriptor descriptor;
  Compression compression{};
  uint32_t checksum = 0;          // The CRC32C of the stored bytes.
  Extension<ChunkLayout> layout;  // Only in an IndexRecordsCommand.
};

// Indexes or revives verified chunks. The attachment has one segment for each.
struct StoreChunksCommand {
  std::vector<StoredChunkHeader> chunks;
};

struct ReviveChunksCommand {
  std::vector<ChunkHash> hashes;
};

// One page of the merged deltas of `epoch`. It applies only if `after_hash` is the watermark.
struct DeliverDeltasCommand {
  uint64_t epoch = 0;
  std::optional<ChunkHash> after_hash;
  std::optional<ChunkHash> last_hash;  // The new watermark; absent on the last page.
  std::vector<ReferenceDelta> deltas;
};

// Sweeps about `max_count` candidates. It applies only while `epoch` is delivered and not swept.
struct SweepChunksCommand {
  uint64_t epoch = 0;
  uint32_t max_count = 0;
  // New chunks from this batch on wait for the next epoch, which probably counts their Prepares.
  uint64_t upload_end = UINT64_MAX;
  // Sorted. Every chunk of these batches has had a delta, so they are dropped without lookups.
  std::vector<uint64_t> counted_batches;
};

// For a shard that has lost earlier epochs with its only disk: makes `epoch` the next to deliver.
// Its deltas are then the differences from a full recount.
struct StartRecountCommand {
  uint64_t epoch = 0;
};

// For an erasure-coded shard. Indexes or revives chunks whose records the members have synced and
// staged under `batch_id`, and replaces their layouts. It has no attachment.
struct IndexRecordsCommand {
  uint64_t batch_id = 0;
  uint64_t fence = 0;          // No later entry has a lower `batch_id`.
  bool is_conversion = false;  // It only replaces the layouts of chunks that are still stored.
  StoreChunksCommand store;
};

// The first command of a child's leader: hides the entries outside `range`, the range of `shard`.
struct NarrowRangeCommand {
  ShardId shard;
  PrefixRange range;
};

struct ChunkTotals {
  uint64_t chunk_count = 0;
  uint64_t distinct_bytes = 0;
  uint64_t condemned_count = 0;
  uint64_t condemned_bytes = 0;
  std::optional<uint64_t> unconverted_count;  // Present if the summary has a CodingSummary.
};

// Subtracts the hidden entries from the totals. It applies once after the NarrowRangeCommand of
// `shard`, and not if the shard has become erasure-coded since the count.
struct CorrectTotalsCommand {
  ShardId shard;
  ChunkTotals hidden;
};

using ChunkCommand = std::variant<StoreChunksCommand, ReviveChunksCommand, DeliverDeltasCommand,
                                  SweepChunksCommand, StartRecountCommand, IndexRecordsCommand,
                                  NarrowRangeCommand, CorrectTotalsCommand>;

}  // namespace hivefs
