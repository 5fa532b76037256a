#pragma once

#include <vector>

#include "chunk_store/shard_context.h"

namespace hivefs {

struct RecordQuorum {
  ChunkHash hash;
  uint32_t record_count = 0;
};

// Returns for each of `quorums` whether that many of `asked_positions` confirm a durable record of
// the chunk. Each confirms only the record that is assigned to it under this node's shard map, so
// no fragment counts twice. See also ConfirmCopiesRequest::verifies_copies.
Task<std::vector<bool>> ConfirmRecords(ChunkShardContext& shard, std::vector<RecordQuorum> quorums,
                                       bool verifies_records,
                                       uint32_t asked_positions = UINT32_MAX);

}  // namespace hivefs
