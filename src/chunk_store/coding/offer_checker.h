#pragma once

#include <vector>

#include "chunk_store/coding/member_monitor.h"
#include "chunk_store/holder_monitor.h"

namespace hivefs {

// Decides whether a host may drop its copy of an indexed chunk. That needs one record more than a
// read does, or else records that have just been read.
class OfferChecker {
 public:
  OfferChecker(ChunkShardContext& shard, MemberMonitor& members)
      : shard_(shard), members_(members) {}

  // Replaces each kStored or kRepairing of `answers`, which so far describe the leader's own
  // record.
  Task<> CheckIndexedChunks(const std::vector<ChunkHash>& hashes,
                            std::vector<OfferAnswer>& answers);

 private:
  // Turns kRepairing into kStored if the members confirm `spare_count` records more than a read
  // needs. With no spare, they read their records first.
  Task<> ConfirmChunks(const std::vector<ChunkHash>& hashes, uint32_t spare_count,
                       uint32_t asked_positions, std::vector<OfferAnswer>& answers);

  ChunkShardContext& shard_;
  MemberMonitor& members_;
  HolderMonitor holders_{shard_};
};

}  // namespace hivefs
