#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/push/pending_chunk.h"

namespace hivefs {

// The chunks that occur several times in the Prepares to one metadata shard. While an occurrence is
// stored and keeps its Prepare, later ones share that Prepare and need no Offer. So a hot chunk
// does not load its shard's leader (journal/decisions/162-hot-chunks.md).
class RepeatedChunks {
 public:
  // `chunks` were in one Prepare.
  void AddChunks(const PendingChunkList& chunks, TimePoint now);
  // Returns true if an earlier occurrence has made `chunk` stored.
  bool ConfirmChunk(const std::shared_ptr<PendingChunk>& chunk, TimePoint now);

 private:
  absl::flat_hash_map<ChunkHash, std::weak_ptr<PendingChunk>> latest_occurrences_;
  TimePoint expiry_time_;
};

}  // namespace hivefs
